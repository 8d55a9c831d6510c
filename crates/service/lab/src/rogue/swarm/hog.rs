//! Holds the memory with which the leader relays blobs. It takes no work, asks many times for the
//! largest blob that it was offered, and reads a piece every half second.
//!
//! A session is allowed a few transfers, but they outlast it. So it opens session after session.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shardproof_protocol::wire::pb;
use shardproof_protocol::{Hello, Identity, Order, Report};
use shardproof_system::KeyFile;
use shardproof_worker::fixture::Line;
use tokio::time::{sleep, timeout};

use super::{Session, Swarm, plain_hello};

const SESSIONS: usize = 7;
const TRANSFERS_A_SESSION: usize = 4;
/// A connection carries only so many calls.
const SESSIONS_A_LINE: usize = 2;
/// So small that the leader cannot hand a blob to the network and be done with it.
const WINDOW_BYTES: u32 = 16 << 10;
const BETWEEN_PIECES: Duration = Duration::from_millis(500);
/// The leader's offers go to a few, so a member that gets none tries a new key.
const WAIT_FOR_AN_OFFER: Duration = Duration::from_secs(3);
/// For the calls to reach the leader while their session lasts.
const SETTLING: Duration = Duration::from_millis(50);

pub(super) async fn run(swarm: &Swarm) -> Result<()> {
    let dialer = swarm.dialer(&Identity::generate())?.with_stream_window(WINDOW_BYTES);
    let lines = join_all((0..=SESSIONS / SESSIONS_A_LINE).map(|_| dialer.dial())).await;
    let lines = lines.into_iter().collect::<Result<Vec<_>>>()?;
    let (mut reading, mut free) = (FuturesUnordered::new(), (1..=SESSIONS).collect::<Vec<_>>());
    let mut session = None;
    loop {
        let Some(place) = free.pop() else {
            free.push(reading.next().await.context("nothing is being read")??);
            continue;
        };
        drop(session.take());
        let hello = Hello { cache_bytes: 1 << 40, ..plain_hello() };
        let session = session.insert(Session::open(dialer.dial().await?, hello).await?);
        // So slow a link is given no work.
        session.link_bytes_per_s = Some(1);
        let blob = timeout(WAIT_FOR_AN_OFFER, largest_offer(session)).await??;
        session.send(Report::Draining);
        let line = &lines[place / SESSIONS_A_LINE];
        let transfers = (0..TRANSFERS_A_SESSION).map(|_| read_slowly(line.clone(), blob.clone()));
        let transfers: FuturesUnordered<_> = transfers.collect();
        // They go on even if this member starts again.
        reading.push(tokio::spawn(transfers.fold(place, async |place, _| place)));
        sleep(SETTLING).await;
    }
}

async fn largest_offer(session: &mut Session) -> Result<pb::Wanted> {
    loop {
        let (sources, runs) = match session.next_order().await? {
            Order::Prefetch { sources } => (sources, Vec::new()),
            Order::Assign { request, sources, .. } => {
                let runs = request.reads().map(|it| (!it.kind.is_key()).then_some(request.job.run));
                (sources, runs.collect())
            }
            _ => continue,
        };
        if let Some((at, largest)) = sources.iter().enumerate().max_by_key(|(_, it)| it.bytes) {
            return Ok(pb::Wanted::new(largest.digest, runs.get(at).copied().flatten()));
        }
    }
}

async fn read_slowly(Line { mut client, login }: Line, blob: pb::Wanted) -> Result<()> {
    let wanted = login.call(blob);
    let mut pieces = client.fetch(wanted).await?.into_inner();
    while pieces.message().await?.is_some() {
        sleep(BETWEEN_PIECES).await;
    }
    Ok(())
}

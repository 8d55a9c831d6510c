//! Puts a lie into every job, at the price of a key that was free. To be chosen, it claims a very
//! fast link and every key that a request has ever named to it. Its answer is one malformed byte.

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::Result;
use shardproof_digest::Digest;
use shardproof_protocol::wire::MAX_LISTED;
use shardproof_protocol::{Hello, Identity, Order, Reply, Report};
use shardproof_system::KeyFile;

use super::{Swarm, plain_hello};
use crate::rogue::Event;

const CLAIMED_BYTES_PER_S: u64 = 10_000_000_000;

/// What each identity leaves to the next.
pub(super) type KnownKeys = Mutex<BTreeSet<Digest>>;

pub(super) async fn run(swarm: &Swarm, known: &KnownKeys) -> Result<()> {
    let known = || known.lock().expect("a rogue does not outlive a panic");
    let (identity, keys) =
        (Identity::generate(), known().iter().take(MAX_LISTED).copied().collect());
    let mut session = swarm.join(&identity, Hello { keys, ..plain_hello() }).await?;
    session.link_bytes_per_s = Some(CLAIMED_BYTES_PER_S);
    let mut has_lied = false;
    // The session ends with its conviction.
    loop {
        let Order::Assign { request, .. } = session.next_order().await? else { continue };
        known().extend(request.reads().filter(|input| input.kind.is_key()).map(|key| key.digest));
        if !std::mem::replace(&mut has_lied, true) {
            swarm.log.write(Event::Lie, identity.address(), &request);
            let reply = Reply::sign(&identity, request.digest(), vec![0xff].into());
            session.send(Report::Reply(reply));
        }
    }
}

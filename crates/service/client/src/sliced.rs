//! Slicing witnesses here, and sending their slices while the next ones are made.
//!
//! A call carries whatever is ready when a connection is free. So the first slice leaves at once,
//! and on a slow link a thousand tiny slices still take only a few round trips. Each call is
//! repeated by itself, so a change of leader costs only the calls that were in flight.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{convert::Infallible, future::ready, ops::Range, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use reqwest::{Body, Method};
use shardproof_circuit::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{SliceName, SlicedSubmission, SlicedWitness};
use shardproof_prover::CutKey;
use shardproof_slicing::{Cutting, Slice, Stop};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{Client, Error, Slicing, Submitted, batch::Batch, transport::parse};

const CALLS_AT_ONCE: usize = 16;
/// A call takes no more slices once it has this many bytes.
const CALL_BYTES: u64 = 4 << 20;
/// Slicing pauses while this much is waiting to be sent.
const BACKLOG_BYTES: u64 = 256 << 20;
const DIRECT_PUTS_AT_ONCE: usize = 64;
/// A store that takes longer than this, plus a second a megabyte, is gone around.
const DIRECT_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct SlicedUpload<'a> {
    client: &'a Client,
    path: String,
    leaders_share: u64,
    /// The length of the slices that have set out, whichever way.
    sent: AtomicU64,
    /// Cleared when the store turns out to have no URLs, or to be out of reach.
    direct: AtomicBool,
    direct_puts: Semaphore,
}

type Waiting = (Slice, OwnedSemaphorePermit);

impl<'a> SlicedUpload<'a> {
    pub fn new(client: &'a Client, id: Id, slicing: Slicing) -> Self {
        Self {
            client,
            path: format!("/v1/uploads/{id}"),
            leaders_share: slicing.leaders_share(),
            sent: 0.into(),
            direct: true.into(),
            direct_puts: Semaphore::new(DIRECT_PUTS_AT_ONCE),
        }
    }

    pub async fn send(
        &self,
        circuit: Digest,
        key: Arc<CutKey>,
        batch: &Batch,
    ) -> Result<Submitted, Error> {
        let backlog = Arc::new(Semaphore::new(BACKLOG_BYTES as usize));
        let (queue, queued) = mpsc::unbounded_channel();
        let slice = |witnesses: Range<u8>| {
            let cutting = |number| Cutting::new(number, batch.witnesses[number as usize].clone());
            let chunks = stream::iter(0..key.chunks.len() as u32);
            let shard =
                |chunk| self.client.clone().shard(circuit, chunk, key.chunks[chunk as usize].shard);
            self.client
                .keys
                .slicer
                .slices(key.clone(), witnesses.map(cutting).collect(), chunks, shard)
                .boxed()
        };
        let slice_all = async {
            let (queue, mut names) = (queue, Vec::new());
            let mut slices = slice(0..batch.witnesses.len() as u8);
            while let Some(slice) = slices.try_next().await? {
                names.push(slice.name);
                let room = backlog
                    .clone()
                    .acquire_many_owned(slice.name.bytes.min(BACKLOG_BYTES) as u32)
                    .await;
                let _ = queue.send((slice, room.expect("it is never closed")));
            }
            Ok(names)
        };
        let send_all = stream::unfold(queued, next_call)
            .map(Ok)
            .try_for_each_concurrent(CALLS_AT_ONCE, |call| self.store(call))
            .boxed();
        let mut sliced = tokio::try_join!(slice_all, send_all.map_err(Stop::Other));
        // A plain upload names the first witness that is wrong, and so must this.
        if let Err(Stop::Flawed { witness, .. }) = sliced {
            let earlier = stream::iter(0..witness).flat_map(|number| slice(number..number + 1));
            sliced = earlier.boxed().try_for_each(|_| ready(Ok(()))).await.and(sliced);
        }
        let witness = match sliced {
            Ok((names, ())) => SlicedWitness::Slices(names),
            Err(Stop::Flawed { witness, flaw }) => {
                SlicedWitness::Bad { digest: batch.digest().await?, witness, flaw }
            }
            Err(Stop::Other(error)) => return Err(error),
        };
        let submission = SlicedSubmission { public: batch.public.clone(), witness };
        let job = self.client.transport.post(&format!("{}/submit", self.path), &submission).await?;
        Ok(Submitted { job, witness_bytes: self.sent.load(Relaxed) })
    }

    async fn store(&self, call: Vec<Waiting>) -> Result<(), Error> {
        let (slices, _room): (Vec<_>, Vec<_>) = call.into_iter().unzip();
        let names: Vec<_> = slices.iter().map(|slice| slice.name).collect();
        let transport = &self.client.transport;
        let stored: Vec<SliceName> = if self.put_directly(&slices, &names).await? {
            transport.post(&format!("{}/stored", self.path), &names).await?
        } else {
            let path = format!("{}/slices", self.path);
            let put = || transport.once(Method::PUT, &path, |put| put.body(framed(&slices)));
            parse(&transport.repeat(put).await?)?
        };
        (stored == names).then_some(()).ok_or_else(|| Error::protocol("other slices were stored"))
    }

    /// Whether all the slices went straight to the blob store.
    async fn put_directly(&self, slices: &[Slice], names: &[SliceName]) -> Result<bool, Error> {
        let earlier = self.sent.fetch_add(names.iter().map(|name| name.bytes).sum(), Relaxed);
        if earlier < self.leaders_share
            || !self.direct.load(Relaxed)
            || names.iter().all(SliceName::is_small)
        {
            return Ok(false);
        }
        let urls: Vec<String> =
            self.client.transport.post(&format!("{}/grants", self.path), &names).await?;
        let puts: Vec<_> =
            urls.iter().zip(slices).map(|(url, slice)| self.put(url, slice)).collect();
        let done = match try_join_all(puts).await {
            Ok(puts) => puts.len() == slices.len(),
            Err(error) => {
                tracing::warn!(%error, "the blob store failed; sending through the coordinator");
                false
            }
        };
        self.direct.fetch_and(done, Relaxed);
        Ok(done)
    }

    async fn put(&self, url: &str, slice: &Slice) -> Result<(), Error> {
        let _turn = self.direct_puts.acquire().await;
        let put = self.client.transport.http.put(url).body(slice.bytes.clone());
        let timeout = DIRECT_PATIENCE + Duration::from_micros(slice.name.bytes);
        put.timeout(timeout).send().await?.error_for_status()?;
        Ok(())
    }
}

async fn next_call(
    mut queued: mpsc::UnboundedReceiver<Waiting>,
) -> Option<(Vec<Waiting>, mpsc::UnboundedReceiver<Waiting>)> {
    let mut call = vec![queued.recv().await?];
    while call.iter().map(|(slice, _)| slice.name.bytes).sum::<u64>() < CALL_BYTES
        && let Ok(next) = queued.try_recv()
    {
        call.push(next);
    }
    Some((call, queued))
}

fn framed(slices: &[Slice]) -> Body {
    let mut pieces = Vec::new();
    for Slice { name, bytes } in slices {
        pieces.extend([Bytes::copy_from_slice(&name.header().to_bytes()), bytes.clone()]);
    }
    Body::wrap_stream(stream::iter(pieces).map(Ok::<_, Infallible>))
}

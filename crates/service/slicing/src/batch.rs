//! Slicing any number of whole witnesses, in waves that fit in memory.

use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use shardproof_circuit::Witness;
use shardproof_prover::{CutKey, Shard};

use crate::{Checks, Cutting, SHARD_BYTES_A_THREAD, Slice, Slicer, Stop};

/// Each wave decodes every shard once.
const LEAST_WAVE: u64 = 64;

type Checked<'a, E> = BoxFuture<'a, Result<(), Stop<E>>>;

impl Slicer {
    /// The slices of a batch's witnesses from number `first` on. Each wave goes chunk by chunk, so
    /// proving can start with its first chunk. A flaw is that of the first witness that has one.
    ///
    /// A chunk is sliced once `in_turn` has handed its number back.
    pub fn batch<'a, E, F, G>(
        &'a self,
        key: &'a Arc<CutKey>,
        witnesses: (u16, &'a [Witness]),
        in_turn: impl Fn(u32) -> G + Copy + Send + 'a,
        shard: impl Fn(u32) -> F + Copy + Send + 'a,
    ) -> BoxStream<'a, Result<Slice, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
        G: Future<Output = u32> + Send + 'a,
    {
        self.waves(None, key, witnesses, in_turn, shard)
    }

    /// The same slices of a whole batch, but sooner, since they may not have been checked yet. They count
    /// only if the future succeeds, which is awaited after the last. Either gives the flaw of [`Self::batch`].
    pub fn batch_before_checks<'a, E, F, G>(
        &'a self,
        key: &'a Arc<CutKey>,
        witnesses: &'a [Witness],
        in_turn: impl Fn(u32) -> G + Copy + Send + 'a,
        shard: impl Fn(u32) -> F + Copy + Send + 'a,
    ) -> (BoxStream<'a, Result<Slice, Stop<E>>>, Checked<'a, E>)
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
        G: Future<Output = u32> + Send + 'a,
    {
        let first_flaw =
            move || self.batch(key, (0, witnesses), in_turn, shard).try_for_each(|_| ready(Ok(())));
        // A check that is still waiting may have an earlier one.
        let explain = move |stop| async move {
            match stop {
                Stop::Flawed { .. } => first_flaw().await.and(Err(stop)),
                _ => Err(stop),
            }
        };
        let checks = Checks::default();
        let slices = self.waves(Some(checks.clone()), key, (0, witnesses), in_turn, shard);
        let checked =
            async move { if checks.pass(self).await { Ok(()) } else { first_flaw().await } };
        (slices.or_else(explain).boxed(), checked.boxed())
    }

    fn waves<'a, E, F, G>(
        &'a self,
        checks: Option<Checks>,
        key: &'a Arc<CutKey>,
        (first, witnesses): (u16, &'a [Witness]),
        in_turn: impl Fn(u32) -> G + Copy + Send + 'a,
        shard: impl Fn(u32) -> F + Copy + Send + 'a,
    ) -> BoxStream<'a, Result<Slice, Stop<E>>>
    where
        E: Send + 'static,
        F: Future<Output = Result<Shard, E>> + Send + 'static,
        G: Future<Output = u32> + Send + 'a,
    {
        let slices = move |checks, start: usize, end: usize| {
            let cutting = |at: usize| Cutting::new(first + at as u16, witnesses[at].clone());
            let chunks = stream::iter(0..key.chunks.len() as u32).then(in_turn);
            let cuttings = (start..end).map(cutting).collect();
            self.slices_before(checks, key.clone(), cuttings, chunks, shard).boxed()
        };
        let room = u64::from(self.threads) * SHARD_BYTES_A_THREAD;
        let size = LEAST_WAVE.max(room / key.max_witness_bytes()) as usize;
        // An earlier witness may have its flaw in a later chunk.
        let earliest = move |start: usize, mut stop: Stop<E>| async move {
            while let Stop::Flawed { witness, .. } = stop
                && let end = usize::from(witness - first)
                && end > start
                && let Err(earlier) = slices(None, start, end).try_for_each(|_| ready(Ok(()))).await
            {
                stop = earlier;
            }
            stop
        };
        let wave = move |start| {
            let all = slices(checks.clone(), start, witnesses.len().min(start + size));
            stream::try_unfold(all, move |mut rest| async move {
                match rest.try_next().await {
                    Ok(slice) => Ok(slice.map(|slice| (slice, rest))),
                    Err(stop) => {
                        // Its later chunks hold threads until then.
                        drop(rest);
                        Err(earliest(start, stop).await)
                    }
                }
            })
        };
        stream::iter((0..witnesses.len()).step_by(size)).flat_map(wave).boxed()
    }
}

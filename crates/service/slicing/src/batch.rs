//! Slicing any number of whole witnesses, in waves that fit in memory.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future::ready};
use shardproof_circuit::Witness;
use shardproof_prover::{CutKey, Shard};

use crate::{Cutting, SHARD_BYTES_A_THREAD, Slice, Slicer, Stop};

/// Each wave decodes every shard once.
const LEAST_WAVE: u64 = 64;

impl Slicer {
    /// The slices of a batch's witnesses from number `first` on. Each wave goes chunk by chunk, so
    /// proving can start with its first chunk. A flaw is that of the first witness that has one.
    ///
    /// A chunk is sliced once `in_turn` has handed its number back.
    pub fn batch<'a, E, F, G>(
        &'a self,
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
        let slices = move |start: usize, end: usize| {
            let cutting = |at: usize| Cutting::new(first + at as u16, witnesses[at].clone());
            let chunks = stream::iter(0..key.chunks.len() as u32).then(in_turn);
            self.slices(key.clone(), (start..end).map(cutting).collect(), chunks, shard).boxed()
        };
        let room = u64::from(self.threads) * SHARD_BYTES_A_THREAD;
        let size = LEAST_WAVE.max(room / key.max_witness_bytes()) as usize;
        // An earlier witness may have its flaw in a later chunk.
        let earliest = move |start: usize, mut stop: Stop<E>| async move {
            while let Stop::Flawed { witness, .. } = stop
                && let end = usize::from(witness - first)
                && end > start
                && let Err(earlier) = slices(start, end).try_for_each(|_| ready(Ok(()))).await
            {
                stop = earlier;
            }
            stop
        };
        let wave = move |start| {
            let all = slices(start, witnesses.len().min(start + size));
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

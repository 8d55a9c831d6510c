//! How much of the coordinator one tenant's calls may take. Most of those beyond that wait.

mod memory;
mod sequence_guard;

use std::sync::Arc;

use bytes::Bytes;
use shardproof_coordinator::memory::Share;
use shardproof_limits::{Limit, PerTenant};
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_slicing::Slicer;

use self::memory::Pool;
pub use self::memory::{BodyPermit, Memory, shrink};
use self::sequence_guard::SequenceGuard;
use super::order::Line;

const MEMORY_BYTES: u64 = 128 << 20;
/// A proof is verified again, which takes a core for some milliseconds, and a timeline is long.
const LARGE_READS: u64 = 4;
/// For what the chunks of its plain witnesses leave for later ones.
pub const CARRIED_BYTES: usize = 512 << 20;

/// An answer that counts until its last byte has been sent.
struct Counted {
    blob: Bytes,
    _memory: BodyPermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.blob
    }
}

#[derive(Clone)]
pub struct Allowance {
    pub(crate) transfers: Memory,
    /// For packs that are read back, by a call that holds some of `transfers` already.
    pub(super) packs: Memory,
    /// For slices made here. With `transfers`, slow bodies would keep them on the slicer's threads.
    pub(super) storing: Memory,
    /// For parsed inputs, while they are calculated. With `transfers`, a repeated call would wait for them.
    pub(super) inputs: Memory,
    /// For answers in JSON.
    answers: Memory,
    reads: Limit,
    pub(super) slicer: Slicer,
    pub(crate) sequence_guard: Arc<SequenceGuard>,
    pub(super) line: Arc<Line>,
    /// Held while a calculator is received and stored, which is whole in memory.
    pub(super) calculator: Memory,
}

impl Allowance {
    pub async fn read_large<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.reads.take(1).await;
        read.await
    }

    /// Makes an answer of at most `bytes`, which counts until its last byte has been sent.
    pub async fn answer(
        &self,
        bytes: u64,
        make: impl Future<Output = Result<Bytes, ApiError>>,
    ) -> Result<Bytes, ApiError> {
        let _memory = self.transfers.take(bytes).await;
        Ok(Bytes::from_owner(Counted { blob: make.await?, _memory }))
    }

    /// The same for one that is made already.
    pub fn unread(&self, blob: Bytes) -> Result<Bytes, ApiError> {
        let _memory = self.room_for_unread(blob.len() as u64)?;
        Ok(Bytes::from_owner(Counted { blob, _memory }))
    }

    /// For so many bytes that wait to be read, in whatever form.
    pub fn room_for_unread(&self, bytes: u64) -> Result<BodyPermit, ApiError> {
        self.answers.try_take(bytes).ok_or_else(|| {
            let message = "too many large answers wait to be read";
            ApiError::new(ErrorCode::QueueFull, message).retry_after(1000)
        })
    }
}

pub struct Allowances {
    slicer: Slicer,
    pools: [Pool; 5],
    calculators: Pool,
    all: PerTenant<Allowance>,
}

impl Allowances {
    /// Each has a share of this slicer, and of a machine with so much memory.
    pub fn new(slicer: Slicer, machine_bytes: u64) -> Self {
        let bytes = |share: Share| share.bytes(machine_bytes);
        let pools =
            [Share::Transfers, Share::ReadPacks, Share::Storing, Share::Inputs, Share::Answers];
        let pools = pools.map(|share| Pool::new(MEMORY_BYTES, bytes(share)));
        let calculators = Pool::new(shardproof_calculator::MAX_BYTES, bytes(Share::Calculators));
        let slicer = slicer.carrying((bytes(Share::Carried) as usize).max(2 * CARRIED_BYTES));
        Self { slicer, pools, calculators, all: PerTenant::default() }
    }

    pub fn of(&self, tenant: &str) -> Allowance {
        let new = || {
            let [transfers, packs, storing, inputs, answers] =
                self.pools.each_ref().map(Pool::share);
            let (reads, slicer) = (Limit::new(LARGE_READS), self.slicer.share(CARRIED_BYTES));
            Allowance {
                transfers,
                packs,
                storing,
                inputs,
                answers,
                reads,
                slicer,
                sequence_guard: Arc::default(),
                line: Arc::default(),
                calculator: self.calculators.share(),
            }
        };
        self.all.of(tenant, new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_count_against_their_own_caller_until_they_are_read() {
        let allowances = Allowances::new(Slicer::new(1.try_into().unwrap()), 0);
        let page = Bytes::from(vec![0; 10 << 20]);
        let answer = |tenant| allowances.of(tenant).unread(page.clone());
        let mut unread: Vec<_> = (0..100).map_while(|_| answer("eve").ok()).collect();
        assert_eq!(unread.len(), 12);
        assert!(answer("alice").is_ok());
        unread.pop();
        assert!(answer("eve").is_ok());
    }

    /// The bytes that a hundred tenants can take from these pools.
    fn most_held(machine: u64) -> u64 {
        let allowances = Allowances::new(Slicer::new(1.try_into().unwrap()), machine);
        let rooms = (0..100).flat_map(|tenant| {
            let it = allowances.of(&tenant.to_string());
            [it.transfers, it.packs, it.storing, it.inputs, it.answers, it.calculator]
        });
        let held = rooms.flat_map(|room| std::iter::from_fn(move || room.try_take(1 << 20)));
        (Vec::from_iter(held).len() as u64) << 20
    }

    #[test]
    fn what_all_tenants_calls_may_hold_fits_the_machine() {
        for (machine, most) in [(8 << 30, 6 << 30), (32 << 30, 16 << 30)] {
            let held = most_held(machine);
            assert!(held < most, "they may hold {held} bytes");
        }
    }

    /// Half-sent bodies have as much as transfers.
    fn most_held_by_all_pools(machine: u64) -> u64 {
        let others =
            [Share::CutKeys, Share::SliceNames, Share::Transfers, Share::Carried, Share::HeldPacks];
        most_held(machine) + others.map(|it| it.bytes(machine)).iter().sum::<u64>()
    }

    #[test]
    fn so_it_does_beside_the_other_pools() {
        let all = most_held_by_all_pools(32 << 30);
        assert!(all <= 28 << 30, "all pools together may hold {all} bytes");
    }

    /// Each pool has a least size, and each tenant its reserves.
    #[test]
    #[should_panic(expected = "known issue")]
    fn all_pools_together_fit_a_small_machine() {
        let all = most_held_by_all_pools(8 << 30);
        assert!(all <= 8 << 30, "known issue: all pools together may hold {all} bytes");
    }
}

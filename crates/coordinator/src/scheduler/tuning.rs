//! What an operator may change about scheduling.

#[derive(Clone, Debug)]
pub struct Tuning {
    /// Jobs wait while fewer workers are connected.
    pub min_workers: usize,
    /// Circuits are cut for at least this many workers, however few are connected at the time.
    pub expected_workers: usize,
    /// How many workers are told to keep each chunk's keys at hand.
    pub key_copies: usize,
    /// Without it, a request moves only when its worker's session ends.
    pub hedging: bool,
    /// Ask every worker at each barrier before any is asked twice.
    pub spread: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { min_workers: 1, expected_workers: 4, key_copies: 3, hedging: true, spread: false }
    }
}

impl super::Scheduler {
    /// Small chunks balance better and are cheaper to hedge; large ones cost less for each gate.
    pub fn log_chunk_for(&self, gates: u64) -> u8 {
        // Each chunk also costs the leader, which shows from a few hundred on.
        let workers =
            self.fleet.connected().count().max(self.tuning.expected_workers).max(1) as u64;
        let chunks = (workers * 5).div_ceil(2).min(workers + 64).min(512);
        let whole = gates.max(1).next_power_of_two().ilog2();
        // Beyond 4,096 chunks the coordinator's share of the work would show.
        let least = whole.saturating_sub(12).max(13);
        (gates / chunks).max(1).ilog2().clamp(least, least.max(17)).min(whole) as u8
    }
}

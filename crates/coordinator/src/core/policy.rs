//! The choices that an operator may change.

use shardproof_prover::{BarrierPlan, CutKey, Grouping, Plan};

#[derive(Clone, Debug, clap::Parser)]
#[command(next_help_heading = "Policy")]
pub struct Policy {
    /// Seconds from acknowledgement until an unfinished job fails, unless it asks for fewer.
    #[arg(long, default_value_t = 6 * 3600)]
    pub deadline: u64,
    /// Seconds without a new slice until an upload is abandoned.
    #[arg(long, default_value_t = 900)]
    pub upload_expiry: u64,
    /// Most unfinished batches of one tenant.
    #[arg(long, default_value_t = 64)]
    pub queue_limit: usize,
    /// MiB of the blob store for one tenant's keys and unproved witnesses, each counted at its largest.
    #[arg(long, default_value_t = 256 << 10)]
    pub storage_quota_mib: u32,
    /// Published batches of one tenant that stay in the metadata store; older ones are archived.
    #[arg(long, default_value_t = 32)]
    pub recent_batches: u64,
    /// A job fails after this many failed proofs.
    #[arg(long, default_value_t = 12)]
    pub max_attempts: u32,
    /// Jobs wait while fewer workers are connected.
    #[arg(long, default_value_t = 1)]
    pub min_workers: usize,
    /// Circuits are cut for at least this many workers, however few are connected at the time.
    #[arg(long, default_value_t = 4)]
    pub expected_workers: usize,
    /// How many workers are told to keep each chunk's keys at hand.
    #[arg(long, default_value_t = 3)]
    pub key_copies: usize,
    /// Move a request only when its worker's session ends, however late it is.
    #[arg(long)]
    pub no_hedging: bool,
    /// Ask every worker at each barrier before any is asked twice, even where fewer would be quicker.
    #[arg(long)]
    pub spread: bool,
    /// How many rounds of the sum-check a message carries.
    #[arg(long, value_enum, default_value_t = Rounds::Several)]
    pub rounds: Rounds,
    /// Attempts in which no step is repeated as a check. Two spare a lone cheater's job that cost.
    #[arg(long, default_value_t = 2)]
    pub optimistic_attempts: u32,
}

impl Default for Policy {
    fn default() -> Self {
        clap::Parser::parse_from([""])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rounds {
    One,
    Several,
}

impl Policy {
    pub(super) fn plan(&self, key: &CutKey) -> Plan {
        let grouping = match self.rounds {
            Rounds::One => Grouping::One,
            Rounds::Several => Grouping::Several,
        };
        Plan::new(key, grouping)
    }

    /// How many randomly drawn workers must repeat an answer before it may enter the transcript.
    /// None are needed if no challenge depends on it: blame repairs it without a rerun.
    pub(super) fn witnesses(&self, attempt: u32, barrier: &BarrierPlan) -> usize {
        if !barrier.feeds_challenge {
            0
        } else {
            2 * attempt.saturating_sub(self.optimistic_attempts) as usize
        }
    }

    /// Small chunks balance better and are cheaper to hedge; large ones cost less for each gate.
    pub(super) fn log_chunk(&self, gates: u64, workers: usize) -> u8 {
        // Each chunk also costs the leader, which shows from a few hundred on.
        let workers = workers.max(self.expected_workers).max(1) as u64;
        let chunks = (workers * 5).div_ceil(2).min(workers + 64).min(512);
        let whole = gates.max(1).next_power_of_two().ilog2();
        // Beyond 4,096 chunks the coordinator's share of the work would show.
        let least = whole.saturating_sub(12).max(13);
        (gates / chunks).max(1).ilog2().clamp(least, least.max(17)).min(whole) as u8
    }
}

//! The logarithm of a circuit's chunk size, unless its tenant chose one.

/// A leader answers a chunk's requests in about the time that a worker proves so many rows.
/// See journal/the-target.md.
const LEADERS_ROWS: u64 = 600;
/// With fewer chunks a job would take too long, however little it cost the leader.
const FEWEST: u64 = 32;
/// More workers hardly speed one job up, so the rest are there for other jobs.
const FOR_ONE_JOB: u64 = 256;

/// For a cell that may have only one job at a time.
pub fn alone(gates: u64, workers: u64) -> u8 {
    finest(gates, workers).max(to_keep_up(gates, workers.saturating_sub(FOR_ONE_JOB)))
}

/// For one whose workers are all kept busy.
pub fn under_load(gates: u64, workers: u64) -> u8 {
    finest(gates, workers).max(to_keep_up(gates, workers))
}

/// Small chunks balance better and are cheaper to hedge; large ones cost less for each gate.
fn finest(gates: u64, workers: u64) -> u8 {
    // Each chunk also costs the leader, which shows from a few hundred on.
    let chunks = (workers * 5).div_ceil(2).min(workers + 64).min(512);
    let whole = gates.max(1).next_power_of_two().ilog2();
    // Beyond 4,096 chunks the coordinator's share of the work would show.
    let least = whole.saturating_sub(12).max(13);
    (gates / chunks).max(1).ilog2().clamp(least, least.max(17)).min(whole) as u8
}

/// Large enough that the leader keeps up with so many workers.
fn to_keep_up(gates: u64, workers: u64) -> u8 {
    let rows = (LEADERS_ROWS * workers).next_power_of_two().min(gates / FEWEST).clamp(1, 1 << 17);
    rows.ilog2() as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_makes_the_cut_coarser_only_on_a_large_fleet() {
        let chunks = |gates: u64, workers| {
            [alone, under_load].map(|cut| gates.div_ceil(1 << cut(gates, workers)))
        };
        assert_eq!(chunks(5_000_000, 167), [306, 39]);
        assert_eq!(chunks(1 << 20, 167), [128, 32]);
        assert_eq!(chunks(1 << 20, 24), [64, 64]);
        assert_eq!(chunks(1 << 30, 167), [4096, 4096]);
        assert_eq!(chunks(10, 167), [1, 1]);
    }

    #[test]
    fn one_cell_with_the_whole_market_cuts_as_several_do_and_one_rollups_fleet_as_finely_as_ever() {
        let chunks = |rows: u64| [256, 300, 1000].map(|all| rows.div_ceil(1 << alone(rows, all)));
        // The rows of a batch of `payments`, and of `sha256`.
        assert_eq!(chunks(5_000_000), [611, 153, 39]);
        assert_eq!(chunks(16_400_000), [501, 501, 126]);
    }
}

//! How much processor time this process can get just now.

use std::fs;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::host::Host;

/// Two periods of a container's quota.
const SPIN: Duration = Duration::from_millis(200);
/// For so long, one measurement serves all cells.
const FRESH: Duration = Duration::from_millis(700);
/// A thread that gets less of a core is starved.
const STARVED: f64 = 1.0 / 3.0;

/// What a thread got while it ran flat out. So an idle standby and a busy leader are measured alike.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cpu {
    /// That thread's share of a core.
    pub share: f64,
    /// The cores that the process and its children used meanwhile.
    pub used: f64,
    /// Those that it may run on.
    pub cores: f64,
}

impl Cpu {
    /// What is assumed of a leader that keeps up.
    pub const AMPLE: Self = Self { share: 1.0, used: 0.0, cores: 1.0 };

    /// What a standby reports if it should relieve no leader that is merely slow.
    pub const NONE: Self = Self { share: 0.0, ..Self::AMPLE };

    pub async fn measure(host: &dyn Host) -> Self {
        static LAST: Mutex<Option<(Cpu, Instant)>> = Mutex::new(None);
        if !host.is_real() {
            return Self::AMPLE;
        }
        let measured = tokio::task::spawn_blocking(|| {
            let mut last = LAST.lock().expect("no holder panics");
            last.take_if(|(_, at)| at.elapsed() > FRESH);
            last.get_or_insert_with(|| (Self::spin(), Instant::now())).0
        });
        measured.await.unwrap_or(Self::AMPLE)
    }

    fn spin() -> Self {
        let read = || {
            let clocks = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(clock_gettime);
            clocks.map(|it| it.tv_sec as f64 + it.tv_nsec as f64 / 1e9)
        };
        let (counted, children) = (Instant::now(), childrens_seconds());
        let (began, before) = (Instant::now(), read());
        while began.elapsed() < SPIN {}
        let (after, took) = (read(), began.elapsed().as_secs_f64());
        let [share, used] = [0, 1].map(|clock| (after[clock] - before[clock]) / took);
        let used =
            used + (childrens_seconds() - children).max(0.0) / counted.elapsed().as_secs_f64();
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
        Self { share, used, cores }
    }

    pub fn is_starved(&self) -> bool {
        self.share < STARVED
    }

    /// A leader whose own load fills its machine would fill an equal machine too.
    pub fn relieves(&self, leader: &Self) -> bool {
        !self.is_starved()
            && self.share >= 3.0 * leader.share
            && self.share * self.cores >= 1.5 * leader.used
    }
}

/// The processor time of this process's children, living or not. Calculators run there. Only Linux tells.
fn childrens_seconds() -> f64 {
    /// Of the fields after a process's name: its own two times, and those of its ended children.
    const OWN: usize = 11;
    const ENDED: usize = 13;
    const TICKS_A_SECOND: f64 = 100.0;
    let ticks = |process: &str, first| -> f64 {
        let stat = fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
        let fields = stat.rsplit(')').take(1).flat_map(str::split_whitespace);
        fields.skip(first).take(2).flat_map(str::parse::<f64>).sum()
    };
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let living: String =
        threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
    let living: f64 = living.split_whitespace().map(|child| ticks(child, OWN)).sum();
    (living + ticks("self", ENDED)) / TICKS_A_SECOND
}

#[cfg(target_os = "linux")]
#[test]
fn a_childs_time_counts_while_it_runs_and_afterwards() {
    let enough = childrens_seconds() + 0.1;
    let mut child =
        std::process::Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
    let counts = (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(20));
        childrens_seconds() > enough + 0.05
    });
    child.kill().and(child.wait()).unwrap();
    assert!(counts && childrens_seconds() > enough);
}

//! How much processor time this process can get just now.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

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
    /// The cores that the whole process used meanwhile.
    pub used: f64,
    /// Those that it may run on.
    pub cores: f64,
}

impl Cpu {
    /// What is assumed of a leader that keeps up.
    pub const AMPLE: Self = Self { share: 1.0, used: 0.0, cores: 1.0 };

    pub async fn measure() -> Self {
        static LAST: Mutex<Option<(Cpu, Instant)>> = Mutex::new(None);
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
        let (began, before) = (Instant::now(), read());
        while began.elapsed() < SPIN {}
        let (after, took) = (read(), began.elapsed().as_secs_f64());
        let [share, used] = [0, 1].map(|clock| (after[clock] - before[clock]) / took);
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

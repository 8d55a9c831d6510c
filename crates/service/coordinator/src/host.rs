//! What a coordinator takes from its machine, beside its stores and tokio's timers.
//!
//! The simulator supplies its own, and replays a seed exactly. That holds only while a term has no
//! other source of chance: every `select!` in it is `biased`, and no hash map's order is used.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use rayon::{ThreadPool, ThreadPoolBuilder};
pub use shardproof_state::instruments::Instruments;

/// A computation that must not hold up the runtime.
pub type Work = Box<dyn FnOnce() + Send>;

/// Processor time, divided by the number of cores that the process may use.
#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    /// By the process.
    pub used: Duration,
    /// What neither it nor its neighbours have used, if the system tells.
    pub free: Option<Duration>,
}

/// The clock, the randomness and the threads. The simulator has its own.
pub trait Host: Send + Sync {
    /// The time since 1970. It may jump.
    fn wall_clock(&self) -> Duration;

    /// Bytes that no worker can guess.
    fn seed(&self) -> [u8; 32];

    /// Starts `work` where it holds up no async task. `cost` is a guess at its time on one core.
    fn spawn_blocking(&self, cost: Duration, work: Work);

    /// The same machine, with only the cores that nothing else wants, if it can tell those.
    fn idle_cores(&self) -> Option<Arc<dyn Host>> {
        None
    }

    /// Whether it runs in real time, so that a lack of CPU can be measured.
    fn is_real(&self) -> bool {
        true
    }

    /// What the process has had of its cores so far.
    fn cpu_time(&self) -> CpuTime {
        CpuTime::default()
    }

    /// Waiting commits are made as one, up to this many writes. A crash can fall only between groups.
    fn group_writes(&self) -> usize {
        shardproof_store::MAX_WRITES
    }
}

/// The real [`Host`].
pub struct OperatingSystem;

impl Host for OperatingSystem {
    fn wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn seed(&self) -> [u8; 32] {
        rand::random()
    }

    fn spawn_blocking(&self, _: Duration, work: Work) {
        tokio::task::spawn_blocking(work);
    }

    fn idle_cores(&self) -> Option<Arc<dyn Host>> {
        Some(Arc::new(IdleCores))
    }

    fn cpu_time(&self) -> CpuTime {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        let used = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        CpuTime {
            used: Duration::try_from(used).unwrap_or_default() / *CORES as u32,
            free: crate::making_way::idle_time().map(|free| free / *CORES as u32),
        }
    }
}

struct IdleCores;

impl Host for IdleCores {
    fn wall_clock(&self) -> Duration {
        OperatingSystem.wall_clock()
    }

    fn seed(&self) -> [u8; 32] {
        OperatingSystem.seed()
    }

    fn spawn_blocking(&self, _: Duration, work: Work) {
        IDLE_THREADS.spawn(work);
    }
}

/// A quarter of the cores, since a container's quota counts their time whatever their priority.
static IDLE_THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let pool = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().div_ceil(4));
    // On other systems this would apply to the whole process.
    #[cfg(target_os = "linux")]
    let pool = pool.start_handler(|_| _ = rustix::process::nice(19));
    pool.thread_name(|_| "replay".into()).build().expect("the process can start threads")
});

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn idle_work_and_all_that_it_forks_has_the_lowest_priority() {
        let priority = || rustix::process::getpriority_process(None).unwrap();
        let (own, (to, found)) = (priority(), std::sync::mpsc::channel());
        let work = move || to.send(rayon::broadcast(|_| priority())).unwrap();
        OperatingSystem.idle_cores().unwrap().spawn_blocking(Duration::ZERO, Box::new(work));
        assert!(found.recv().unwrap().iter().all(|&it| it == 19));
        assert_eq!(priority(), own);
    }
}

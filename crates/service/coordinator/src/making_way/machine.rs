//! How much processor time a cell has on this machine, or would have.
//!
//! An idle process is woken quickly even on a full machine, so its own lateness says little. Threads
//! that nap show for how long the whole process stands still, as under a quota. The kernel's counts
//! show what neighbours and the host take. Only Linux has those.

use std::fs;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tonic::codegen::http::Uri;

/// Three periods of a container's quota.
const WATCH: Duration = Duration::from_millis(300);
/// For so long, one measurement serves all cells.
const FRESH: Duration = Duration::from_millis(150);
/// Until then it makes half of the next, since a busy machine varies from one moment to another.
const RECENT: Duration = Duration::from_secs(1);
const NAP: Duration = Duration::from_millis(1);
/// One thread may wait for a core that is busy, or that the host has taken. So many seldom do at once.
const NAPPERS: usize = 4;
/// If none of them wakes for so long, the process stands still.
const STALL: Duration = Duration::from_millis(4);
/// Waking a core costs the host's time too, so a light load has much steal for its size, and hardly
/// feels it. Steal is therefore a share of at least so many cores, if there are as many.
const CORES_OF_STEAL: f64 = 8.0;
const TICKS_A_SECOND: f64 = 100.0;
/// A cell is served at full speed with so many times the cores that it uses, since its work comes in bursts.
const HEADROOM: f64 = 2.0;

/// One machine, as one cell finds it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Machine {
    /// The cores that neighbours and other cells leave.
    pub room: f64,
    /// Those that the cell uses, if it is led here.
    pub used: f64,
    /// The share of the time in which the process cannot run at all.
    pub stalled: f64,
    /// The share of the cores that the host withholds.
    pub stolen: f64,
}

impl Machine {
    /// What is assumed of a leader that is not late, and in the simulator.
    pub const AMPLE: Self = Self { room: 1e3, used: 0.0, stalled: 0.0, stolen: 0.0 };

    /// How quickly, from 0 to 1, it serves a cell that uses so many cores. What the cell does use
    /// here was not withheld, though a quota that it has spent stops the process.
    pub fn speed(&self, load: f64) -> f64 {
        let wanted = (HEADROOM * load).max(1.0);
        let withheld = self.stalled.max(self.stolen);
        ((1.0 - withheld) * (self.room / wanted).min(1.0)).max(self.used / wanted)
    }

    /// For a cell that makes this `share` of the process's work.
    pub async fn measure(share: f64) -> Self {
        static LAST: Mutex<Option<(Machine, Instant)>> = Mutex::new(None);
        let measured = tokio::task::spawn_blocking(|| {
            let mut last = LAST.lock().expect("no holder panics");
            let before = last.take_if(|(_, at)| at.elapsed() > FRESH);
            let before = before.filter(|(_, at)| at.elapsed() < RECENT).map(|(it, _)| it);
            last.get_or_insert_with(|| (Self::watch().after(before), Instant::now())).0
        });
        let whole @ Self { room, used, .. } = measured.await.unwrap_or(Self::AMPLE);
        Self { room: (room - used * (1.0 - share)).max(0.0), used: used * share, ..whole }
    }

    /// For a standby with so many `cores`. If its address and the leader's have one host, what the
    /// leader has `used` is no neighbour's, and would come with the cell.
    pub(super) fn without_leader(self, addresses: [&str; 2], used: f64, cores: f64) -> Self {
        match addresses.map(|url| Some(url.parse::<Uri>().ok()?.host()?.to_owned())) {
            [Some(own), Some(leaders)] if own == leaders => {
                Self { room: (self.room + used).min(cores), ..self }
            }
            _ => self,
        }
    }

    fn after(self, before: Option<Self>) -> Self {
        let before = before.unwrap_or(self);
        Self {
            room: self.room.midpoint(before.room),
            used: self.used.midpoint(before.used),
            stalled: self.stalled.midpoint(before.stalled),
            stolen: self.stolen.midpoint(before.stolen),
        }
    }

    /// For the whole process.
    fn watch() -> Self {
        let own = || {
            let time = clock_gettime(ClockId::ProcessCPUTime);
            time.tv_sec as f64 + time.tv_nsec as f64 / 1e9 + childrens_seconds()
        };
        let (began, ticks, spent) = (Instant::now(), Ticks::read(), own());
        let stalled = stalled_share();
        let (spent, now, took) = (own() - spent, Ticks::read(), began.elapsed().as_secs_f64());
        let (used, cores) = (spent.max(0.0) / took, allowed_cores());
        let Some((before, now)) = ticks.zip(now) else {
            return Self { room: cores, used, stalled, stolen: 0.0 };
        };
        let during = now.since(&before);
        let free = (during.free + during.stolen) / TICKS_A_SECOND / took;
        Self { room: (free + used).min(cores), used, stalled, stolen: during.stolen_share(took) }
    }
}

/// For how long in all the CPUs that this process may run on have been idle. A neighbour of
/// low priority counts as busy, since in another control group it gets its full share.
pub(crate) fn idle_time() -> Option<Duration> {
    Ticks::read().map(|ticks| Duration::from_secs_f64(ticks.idle / TICKS_A_SECOND))
}

/// Of one watch.
fn stalled_share() -> f64 {
    let began = Instant::now();
    let naps = Mutex::new((began, Duration::ZERO));
    let nap = || {
        while began.elapsed() < WATCH {
            std::thread::sleep(NAP);
            let (woken, stalled) = &mut *naps.lock().expect("no holder panics");
            let gap = std::mem::replace(woken, Instant::now()).elapsed();
            *stalled += if gap > STALL { gap - NAP } else { Duration::ZERO };
        }
    };
    std::thread::scope(|scope| {
        (1..NAPPERS).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, nap)));
        nap();
    });
    let (woken, stalled) = naps.into_inner().expect("no holder panics");
    stalled.div_duration_f64(WATCH.max(woken - began))
}

/// Of the CPUs that this process may run on.
#[derive(Debug, Default, PartialEq)]
struct Ticks {
    /// With those of processes that have a low priority.
    free: f64,
    /// Without those.
    idle: f64,
    busy: f64,
    stolen: f64,
}

impl Ticks {
    fn read() -> Option<Self> {
        let status = fs::read_to_string("/proc/self/status").ok()?;
        let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        Self::of(&fs::read_to_string("/proc/stat").ok()?, allowed.trim())
    }

    fn since(&self, before: &Self) -> Self {
        Self {
            free: self.free - before.free,
            idle: self.idle - before.idle,
            busy: self.busy - before.busy,
            stolen: self.stolen - before.stolen,
        }
    }

    /// For the ticks of so many `seconds`.
    fn stolen_share(&self, seconds: f64) -> f64 {
        let wanted = self.busy + self.stolen;
        let least = (wanted + self.free).min(CORES_OF_STEAL * TICKS_A_SECOND * seconds);
        self.stolen / wanted.max(least).max(1.0)
    }

    /// `None` if no CPU has counted anything, as in some sandboxes.
    fn of(stat: &str, allowed: &str) -> Option<Self> {
        let is_allowed = |cpu: u32| {
            let mut ranges = allowed.split(',').map(|it| it.split_once('-').unwrap_or((it, it)));
            ranges.any(|(first, last)| matches!((first.parse(), last.parse()), (Ok(a), Ok(b)) if (a..=b).contains(&cpu)))
        };
        let mut sum = Self::default();
        for (cpu, counts) in stat.lines().filter_map(|it| it.strip_prefix("cpu")?.split_once(' ')) {
            let counts = Vec::from_iter(counts.split(' ').flat_map(str::parse::<f64>));
            if let [user, nice, system, idle, iowait, irq, softirq, steal, ..] = counts[..]
                && cpu.parse().is_ok_and(is_allowed)
            {
                sum.free += nice + idle + iowait;
                sum.idle += idle + iowait;
                sum.busy += user + nice + system + irq + softirq;
                sum.stolen += steal;
            }
        }
        (sum != Self::default()).then_some(sum)
    }
}

/// The standard library rounds a quota to whole cores, and to at least one.
pub(super) fn allowed_cores() -> f64 {
    let whole = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let quota = |group: &Path| {
        let read = |root: &str, file| fs::read_to_string(Path::new(root).join(group).join(file));
        let first =
            ["cpu.cfs_quota_us", "cpu.cfs_period_us"].map(|it| read("/sys/fs/cgroup/cpu", it));
        let text = read("/sys/fs/cgroup", "cpu.max")
            .unwrap_or_else(|_| first.into_iter().flatten().collect());
        match Vec::from_iter(text.split_whitespace().flat_map(str::parse::<f64>))[..] {
            [quota, period] if quota > 0.0 => Some(quota / period),
            _ => None,
        }
    };
    let own = groups
        .lines()
        .filter_map(|line| line.split_once(":/"))
        .filter(|(kind, _)| kind.split([':', ',']).any(|it| ["", "cpu"].contains(&it)));
    let least =
        own.flat_map(|(_, path)| Path::new(path).ancestors()).filter_map(quota).reduce(f64::min);
    least.filter(|&it| it < whole + 1.0).unwrap_or(whole)
}

/// The processor time of this process's children, living or not. Calculators run there. Only Linux tells.
fn childrens_seconds() -> f64 {
    /// Of the fields after a process's name: its own two times, and those of its ended children.
    const OWN: usize = 11;
    const ENDED: usize = 13;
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

#[test]
fn only_the_allowed_cpus_count_and_a_neighbour_of_low_priority_leaves_them_free() {
    let stat = "cpu  9 9 9 9 9 9 9 9\ncpu0 1 0 0 0 0 0 0 0\ncpu1 2 10 0 20 0 0 0 7 0 0\ncpu2 4 0 0 0 0 0 0 0\n\
                cpu12 8 0 0 0 40 0 0 0\nctxt 5";
    assert_eq!(
        Ticks::of(stat, "1,10-12"),
        Some(Ticks { free: 70.0, idle: 60.0, busy: 20.0, stolen: 7.0 })
    );
    assert_eq!(Ticks::of("cpu0 0 0 0 0 0 0 0 0", "0"), None);
}

/// The cores that were busy and withheld on real machines. See journal/making-way.md.
#[test]
fn a_little_steal_beside_a_light_load_is_no_handicap_and_half_of_the_cores_is() {
    let speed = |cores: f64, busy: f64, stolen: f64| {
        let [free, busy, stolen] =
            [cores - busy - stolen, busy, stolen].map(|it| it * TICKS_A_SECOND);
        let stolen = Ticks { free, idle: free, busy, stolen }.stolen_share(1.0);
        Machine { room: cores, stolen, ..Machine::AMPLE }.speed(1.0)
    };
    assert!(speed(8.0, 1.0, 0.5) > 0.9 && speed(8.0, 1.2, 1.1) > 0.85);
    assert_eq!([speed(8.0, 3.5, 4.0), speed(32.0, 4.0, 4.0), speed(2.0, 1.0, 1.0)], [0.5; 3]);
}

//! Where the core's thread spends its time, by the wall clock, and whether it has any to spare.

use std::time::Duration;

use tokio::time::Instant;

use crate::host::CpuTime;

/// A step that takes longer delays every run noticeably.
const LONG_STEP: Duration = Duration::from_millis(50);

/// Its load is read this often.
const READING_PERIOD: Duration = Duration::from_millis(250);
/// It is full if it is busy for this share of the time,
const FULL_THREAD: f64 = 0.95;
/// or the process takes this share of what its neighbours and its quota leave,
const FULL_CORES: f64 = 0.8;
/// and calls wait this long. A wait alone may have a cause that fewer jobs would not remove.
const LONG_WAIT: Duration = Duration::from_millis(10);

/// The parts of a step, in their order.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    /// What follows a commit, such as opening a barrier.
    Commits,
    /// The results of tasks and marks.
    Tasks,
    /// Workers' reports, and the API's calls.
    Calls,
    /// The scheduler, and whatever is periodic.
    Planning,
    /// Handing orders, tasks and commits to other threads.
    Sending,
}

/// Sums over one term.
#[derive(Clone, Copy)]
pub struct CoreTime {
    parts: [Duration; 5],
    /// How many steps there have been.
    pub steps: u64,
    /// How many of them took over 50 ms.
    pub long_steps: u64,
    /// How many reports of workers and calls of the API it has taken.
    pub calls: u64,
    /// How long they have waited together for the steps that took them.
    pub waited: Duration,
    step_began: Instant,
    part_began: Instant,
}

impl CoreTime {
    pub(crate) fn new(now: Instant) -> Self {
        let (parts, steps, long_steps, calls, waited) = Default::default();
        Self { parts, steps, long_steps, calls, waited, step_began: now, part_began: now }
    }

    pub(crate) fn take_call(&mut self, posted: Instant) {
        self.calls += 1;
        self.waited += self.step_began - posted;
    }

    pub(crate) fn begin_step(&mut self, now: Instant) {
        (self.step_began, self.part_began) = (now, now);
    }

    pub(crate) fn end(&mut self, part: Part) {
        let now = Instant::now();
        self.parts[part as usize] += now - std::mem::replace(&mut self.part_began, now);
        if let Part::Sending = part {
            self.steps += 1;
            self.long_steps += u64::from(now - self.step_began > LONG_STEP);
        }
    }

    /// Each with its name.
    pub fn parts(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        ["commits", "tasks", "calls", "planning", "sending"].into_iter().zip(self.parts)
    }

    pub(crate) fn total(&self) -> Duration {
        self.parts.iter().sum()
    }
}

/// The sums as they were when the load was last read.
pub(crate) struct Reading {
    core: CoreTime,
    /// It is read only while calls wait.
    cpu: Option<CpuTime>,
}

impl Reading {
    pub(crate) fn new(core: CoreTime) -> Self {
        Self { core, cpu: None }
    }

    /// Whether the leader has been full since the last reading, if the next is due.
    pub(crate) fn next(&mut self, core: CoreTime, cpu: impl FnOnce() -> CpuTime) -> Option<bool> {
        let time =
            Some(core.step_began - self.core.step_began).filter(|it| *it >= READING_PERIOD)?;
        let calls = (core.calls - self.core.calls) as f64;
        let do_calls_wait = core.waited - self.core.waited > LONG_WAIT.mul_f64(calls);
        let last = std::mem::replace(self, Self { core, cpu: do_calls_wait.then(cpu) });
        let fills_cores = self.cpu.zip(last.cpu).is_some_and(|(now, last)| {
            let used = now.used.saturating_sub(last.used);
            let free = now.free.zip(last.free).map_or(time, |(now, last)| now.saturating_sub(last));
            used > (used + free).min(time).mul_f64(FULL_CORES)
        });
        let fills_thread = core.total() - last.core.total() > time.mul_f64(FULL_THREAD);
        Some(do_calls_wait && (fills_thread || fills_cores))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In the second of two seconds. Each has so many milliseconds of the thread's time, of used and
    /// of free cores, and of a call's wait.
    fn is_full(thread: u64, [used, free]: [u64; 2], wait: u64) -> bool {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut core = CoreTime::new(start);
        let mut reading = Reading::new(core);
        assert_eq!(reading.next(core, || unreachable!()), None);
        let readings = [1, 2].map(|second| {
            core.parts[0] += ms(thread);
            core.begin_step(start + ms(1000 * second));
            core.take_call(core.step_began - ms(wait));
            reading
                .next(core, || CpuTime { used: ms(used * second), free: Some(ms(free * second)) })
        });
        readings[1].unwrap()
    }

    #[test]
    fn it_is_full_only_if_calls_wait_and_its_thread_or_its_cores_are_busy() {
        assert!(is_full(990, [100, 900], 30) && is_full(100, [990, 10], 30));
        assert!(!is_full(990, [990, 10], 2) && !is_full(500, [500, 500], 300));
    }

    #[test]
    fn its_cores_are_those_that_neighbours_and_a_quota_leave_it() {
        assert!(is_full(300, [550, 0], 40), "neighbours have the rest");
        assert!(is_full(300, [990, 15_000], 40), "a quota keeps it from the free ones");
    }
}

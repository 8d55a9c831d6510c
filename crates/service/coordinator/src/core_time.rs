//! Where the core's thread spends its time, by the wall clock, and whether it has any to spare.

use std::time::Duration;

use tokio::time::Instant;

/// A step that takes longer delays every run noticeably.
const LONG_STEP: Duration = Duration::from_millis(50);

/// Its load is read this often.
const READING_PERIOD: Duration = Duration::from_millis(250);
/// It is full if it is busy for this share of the time, or the process on all its cores for that,
const FULL: [f64; 2] = [0.95, 0.9];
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
    cpu: Duration,
}

impl Reading {
    /// `cpu` is the process's time for each of its cores.
    pub(crate) fn new(core: CoreTime, cpu: Duration) -> Self {
        Self { core, cpu }
    }

    /// Whether the leader has been full since the last reading, if the next is due.
    pub(crate) fn next(&mut self, core: CoreTime, cpu: impl FnOnce() -> Duration) -> Option<bool> {
        let time =
            Some(core.step_began - self.core.step_began).filter(|it| *it >= READING_PERIOD)?;
        let last = std::mem::replace(self, Self { core, cpu: cpu() });
        let busy = [core.total() - last.core.total(), self.cpu.saturating_sub(last.cpu)];
        let is_busy = busy.into_iter().zip(FULL).any(|(busy, full)| busy > time.mul_f64(full));
        let calls = (core.calls - last.core.calls) as f64;
        Some(is_busy && core.waited - last.core.waited > LONG_WAIT.mul_f64(calls))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_full_only_if_calls_wait_and_its_thread_or_its_cores_are_busy() {
        let is_full = |thread: u64, cores: u64, wait: u64| {
            let (start, ms) = (Instant::now(), Duration::from_millis);
            let mut core = CoreTime::new(start);
            let mut reading = Reading::new(core, Duration::ZERO);
            assert_eq!(reading.next(core, || unreachable!()), None);
            core.parts[0] = ms(thread);
            core.begin_step(start + ms(1000));
            core.take_call(start + ms(1000 - wait));
            reading.next(core, || ms(cores)).unwrap()
        };
        assert!(is_full(990, 100, 30) && is_full(100, 990, 30));
        assert!(!is_full(990, 990, 2) && !is_full(500, 500, 300));
    }
}

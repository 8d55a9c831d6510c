//! Where the core's thread spends its time, by the wall clock.

use std::time::Duration;

use tokio::time::Instant;

/// A step that takes longer delays every run noticeably.
const LONG_STEP: Duration = Duration::from_millis(50);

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

//! When a worker asks the cells that it has left, and that owe it nothing, whether they were restored.
//!
//! A restore may have lost receipts whose payslips it has. Only its own notes can then claim that pay.

use std::collections::BTreeSet;
use std::time::Duration;

/// One cell can be restored while the others serve, and nothing then prompts their workers to ask.
const PERIOD: Duration = Duration::from_secs(600);

/// In each round it must hear from every such cell once. Times count from the worker's start.
#[derive(Default)]
pub(super) struct Rounds {
    began: Duration,
    next_try: Duration,
    heard: BTreeSet<u32>,
}

impl Rounds {
    /// There may have been a restore.
    pub fn begin(&mut self, now: Duration) {
        *self = Self { began: now, next_try: now, heard: BTreeSet::new() };
    }

    pub fn heard_from(&mut self, cell: u32) {
        self.heard.insert(cell);
    }

    /// Those of the `cells` to ask now. The pauses double, since a whole fleet may be asking for a
    /// cell that is away.
    pub fn due(&mut self, now: Duration, mut cells: Vec<u32>) -> Vec<u32> {
        if now >= self.began + PERIOD {
            self.begin(now);
        }
        cells.retain(|cell| now >= self.next_try && !self.heard.contains(cell));
        if !cells.is_empty() {
            self.next_try = now + (now - self.began);
        }
        cells
    }
}

#[test]
fn a_cell_is_asked_ever_less_often_until_it_answers_and_again_in_each_round() {
    let (mut rounds, at) = (Rounds::default(), Duration::from_secs);
    let asked = |rounds: &mut Rounds, seconds: std::ops::Range<u64>| {
        Vec::from_iter(seconds.step_by(5).filter(|&now| rounds.due(at(now), vec![1]) == [1]))
    };
    assert_eq!(asked(&mut rounds, 5..100), [5, 10, 20, 40, 80]);
    rounds.heard_from(1);
    assert_eq!(asked(&mut rounds, 100..605), [600]);
    rounds.heard_from(1);
    rounds.begin(at(700));
    assert_eq!(asked(&mut rounds, 705..720), [705, 710]);
}

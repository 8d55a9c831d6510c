//! Cases that gave no vote. Each is heard again after a pause, which doubles each time.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

/// In periods.
const FIRST_PAUSE: u32 = 2;
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub(super) struct Adjourned<Case> {
    period: Duration,
    pauses: BTreeMap<Case, (Instant, Duration)>,
}

impl<Case: Ord> Adjourned<Case> {
    pub(super) fn new(period: Duration) -> Self {
        Self { period, pauses: BTreeMap::new() }
    }

    /// Hears each of `cases` that is not in its pause, and forgets all others. New cases go first.
    /// The rest take turns for one period, so that no number of them holds up the next new one.
    pub(super) async fn hear_due(
        &mut self,
        mut cases: Vec<Case>,
        hear: impl AsyncFn(&Case) -> Result<()>,
    ) {
        let mut earlier = std::mem::take(&mut self.pauses);
        self.pauses.extend(cases.iter().filter_map(|it| earlier.remove_entry(it)));
        cases.sort_by_key(|case| self.pauses.get(case).map(|&(at, pause)| at + pause));
        let mut retries_began = None;
        for case in cases {
            let last = self.pauses.get(&case).copied();
            if retries_began.is_some_and(|at: Instant| at.elapsed() > self.period) {
                return;
            }
            retries_began = retries_began.or(last.map(|_| Instant::now()));
            if last.is_none_or(|(at, pause)| at.elapsed() >= pause)
                && let Err(error) = hear(&case).await
            {
                tracing::warn!("no vote: {error:#}");
                let pause = last.map_or(self.period * FIRST_PAUSE, |(_, pause)| pause * 2);
                self.pauses.insert(case, (Instant::now(), pause.min(LONGEST_PAUSE)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn a_new_case_is_heard_before_those_that_keep_failing_which_take_turns() {
        let (mut adjourned, heard) = (Adjourned::new(Duration::ZERO), RefCell::new(Vec::new()));
        let fail = async |case: &u8| {
            heard.borrow_mut().push(*case);
            tokio::time::sleep(Duration::from_millis(1)).await;
            anyhow::bail!("its bundle is lost")
        };
        for cases in [vec![1, 2], vec![1, 2, 3], vec![1, 2, 3]] {
            adjourned.hear_due(cases, &fail).await;
        }
        assert_eq!(heard.into_inner(), [1, 2, 3, 1, 2]);
    }
}

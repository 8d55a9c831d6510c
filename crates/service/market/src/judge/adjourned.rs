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

    /// Hears each of `cases` that is not in its pause, and forgets all others.
    pub(super) async fn hear_due(
        &mut self,
        cases: Vec<Case>,
        hear: impl AsyncFn(&Case) -> Result<()>,
    ) {
        let mut earlier = std::mem::take(&mut self.pauses);
        self.pauses.extend(cases.iter().filter_map(|it| earlier.remove_entry(it)));
        for case in cases {
            let last = self.pauses.get(&case).copied();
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

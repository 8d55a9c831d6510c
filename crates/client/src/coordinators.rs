//! Which coordinator leads, and whether the one in hand is still worth waiting for.
//!
//! A call may honestly take minutes, and a frozen process looks just the same. So calls have no
//! timeout. Slow ones are watched from the side, and given up when somebody else leads.

use std::sync::Mutex;
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout};

/// Calls quicker than this cause no probes.
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A coordinator that answers no probe for this long is given up, even with none to replace it.
const SILENCE: Duration = Duration::from_secs(10);
const SEARCH: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Leads,
    Follows,
    Silent,
}

pub(crate) struct Coordinators {
    http: reqwest::Client,
    all: Vec<Coordinator>,
    presumed: Mutex<Option<usize>>,
}

struct Coordinator {
    url: String,
    /// Shared, so that a hundred slow calls probe no more than one does.
    probed: tokio::sync::Mutex<Option<(Instant, Standing)>>,
}

impl Coordinators {
    pub fn new(http: reqwest::Client, urls: &[String]) -> Self {
        let coordinator = |url: &String| Coordinator {
            url: url.trim_end_matches('/').to_owned(),
            probed: Default::default(),
        };
        Self { http, all: urls.iter().map(coordinator).collect(), presumed: Mutex::default() }
    }

    pub fn url(&self, index: usize) -> &str {
        &self.all[index].url
    }

    /// The leader or, if there seems to be none, a coordinator that can say why.
    pub async fn best(&self) -> usize {
        if self.all.len() == 1 {
            return 0;
        }
        if let Some(presumed) = *self.presumed() {
            return presumed;
        }
        let mut answers: FuturesUnordered<_> = (0..self.all.len())
            .map(|index| async move { (index, self.probe(index).await) })
            .collect();
        let mut best = 0;
        let search = async {
            while let Some((index, standing)) = answers.next().await {
                if standing != Standing::Silent {
                    best = index;
                }
                if standing == Standing::Leads {
                    *self.presumed() = Some(index);
                    break;
                }
            }
        };
        let _ = timeout(SEARCH, search).await;
        best
    }

    /// A call to this coordinator failed in a way that suggests it does not lead.
    pub fn doubt(&self, index: usize) {
        self.presumed().take_if(|presumed| *presumed == index);
    }

    /// Ends, with the reason, when a call to `called` should be given up.
    pub async fn lost(&self, called: usize) -> &'static str {
        let watch = |index| async move {
            loop {
                sleep(PROBE_EVERY).await;
                match self.probe(index).await {
                    Standing::Leads if index != called => {
                        *self.presumed() = Some(index);
                        return "another coordinator took over";
                    }
                    Standing::Silent if index == called => return "it stopped answering",
                    _ => {}
                }
            }
        };
        let mut watches: FuturesUnordered<_> = (0..self.all.len()).map(watch).collect();
        watches.next().await.expect("there is a coordinator")
    }

    async fn probe(&self, index: usize) -> Standing {
        let Coordinator { url, probed } = &self.all[index];
        let mut probed = probed.lock().await;
        if let Some((at, standing)) = *probed
            && at.elapsed() < PROBE_EVERY / 2
        {
            return standing;
        }
        let standing = match self.http.get(format!("{url}/readyz")).timeout(SILENCE).send().await {
            Ok(response) if response.status().is_success() => Standing::Leads,
            Ok(_) => Standing::Follows,
            Err(_) => Standing::Silent,
        };
        *probed = Some((Instant::now(), standing));
        standing
    }

    fn presumed(&self) -> std::sync::MutexGuard<'_, Option<usize>> {
        self.presumed.lock().expect("no holder panics")
    }
}

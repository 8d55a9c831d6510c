//! When a candidate takes the leader for dead.
//!
//! A heartbeat may stand still because the leader is overloaded, so that alone is borne for seconds. But
//! the kernel accepts connections for an overloaded process too. A port that used to accept them,
//! and now refuses or is silent, shows that the process or its machine is gone.

use std::time::Duration;

use reqwest::Url;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use super::{POLL, PULSE_EVERY, TAKE_OVER_AFTER};

/// The port is tried once the heartbeat has stood still for so long.
const SUSPECT_AFTER: Duration = PULSE_EVERY.saturating_mul(2);
const KNOCK: Duration = Duration::from_millis(300);

/// What a candidate has seen of the leader.
pub(super) struct FailureDetector {
    heartbeat: i64,
    still: Duration,
    looked: Instant,
    /// The leader's epoch, and whether its port accepted a connection when that was first seen.
    met: Option<(i64, bool)>,
    /// Whether it has failed to since the last heartbeat. It is tried only once.
    is_gone: Option<bool>,
}

impl FailureDetector {
    pub fn new() -> Self {
        Self {
            heartbeat: 0,
            still: Duration::ZERO,
            looked: Instant::now(),
            met: None,
            is_gone: None,
        }
    }

    /// For how long the heartbeat was seen to stand still. Time in which we could not look does not
    /// count: if etcd was electing, the leader could not write either.
    pub fn observe(&mut self, heartbeat: i64) -> Duration {
        self.still += std::mem::replace(&mut self.looked, Instant::now()).elapsed().min(2 * POLL);
        if std::mem::replace(&mut self.heartbeat, heartbeat) != heartbeat {
            (self.still, self.is_gone) = (Duration::ZERO, None);
        }
        self.still
    }

    /// For how long the heartbeat of this epoch's leader may stand still.
    pub async fn patience(&mut self, epoch: i64, accepts: impl Future<Output = bool>) -> Duration {
        match self.met.filter(|(met, _)| *met == epoch) {
            None => (self.met, self.is_gone) = (Some((epoch, accepts.await)), None),
            Some((_, true)) if self.still >= SUSPECT_AFTER && self.is_gone.is_none() => {
                self.is_gone = Some(!accepts.await)
            }
            Some(_) => {}
        }
        if self.is_gone == Some(true) { SUSPECT_AFTER } else { TAKE_OVER_AFTER }
    }
}

/// Whether that URL's port accepts a connection. A restore leads under a name that is no URL.
pub(super) async fn accepts(advertise: &str) -> bool {
    let address = |url: Url| Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?));
    let Some(address) = Url::parse(advertise).ok().and_then(address) else { return false };
    matches!(timeout(KNOCK, TcpStream::connect(address)).await, Ok(Ok(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds from this heartbeat until a takeover.
    async fn wait(
        failure_detector: &mut FailureDetector,
        (epoch, heartbeat): (i64, i64),
        [before, after]: [bool; 2],
    ) -> u128 {
        let began = Instant::now();
        let accepts = || std::future::ready(if began.elapsed().is_zero() { before } else { after });
        while failure_detector.observe(heartbeat)
            < failure_detector.patience(epoch, accepts()).await
        {
            tokio::time::sleep(POLL).await;
        }
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_port_that_has_closed_hurries_a_takeover() {
        let failure_detector = &mut FailureDetector::new();
        assert_eq!(wait(failure_detector, (1, 1), [true, false]).await, 500);
        assert_eq!(wait(failure_detector, (1, 2), [true, true]).await, 2000, "it was only cut off");
        assert_eq!(
            wait(failure_detector, (3, 3), [false, false]).await,
            2000,
            "we never reached this one"
        );
    }
}

//! Spends the leader's one thread on bookkeeping. It takes no work, and keeps reporting that it has
//! gained and lost thousands of keys, at 1.6 MB a second.

use std::time::Duration;

use anyhow::Result;
use shardproof_digest::Digest;
use shardproof_protocol::wire::MAX_LISTED;
use shardproof_protocol::{Identity, Report};
use shardproof_system::KeyFile;
use tokio::time::{Instant, timeout_at};

use super::{Swarm, plain_hello};

const KEYS: usize = 16_384;
const PERIOD: Duration = Duration::from_millis(670);

pub(super) async fn run(swarm: &Swarm) -> Result<()> {
    let mut session = swarm.join(&Identity::generate(), plain_hello()).await?;
    session.send(Report::Draining);
    let keys: Vec<_> = (0..KEYS).map(|_| Digest(rand::random())).collect();
    loop {
        for gained in keys.chunks(MAX_LISTED) {
            session.send(Report::Cached { gained: gained.into(), lost: Vec::new() });
        }
        for lost in keys.chunks(MAX_LISTED) {
            session.send(Report::Cached { gained: Vec::new(), lost: lost.into() });
        }
        let next = Instant::now() + PERIOD;
        while let Ok(order) = timeout_at(next, session.next_order()).await {
            order?;
        }
    }
}

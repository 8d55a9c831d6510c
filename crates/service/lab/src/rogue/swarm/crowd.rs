//! A fresh identity that signs nothing. It counts towards the size of the fleet, sits on what it is
//! given, and leaves before it can be found late.

use std::time::Duration;

use anyhow::Result;
use shardproof_protocol::{Identity, Order};
use shardproof_system::KeyFile;
use tokio::time::{Instant, timeout_at};

use super::{Swarm, plain_hello};

const SITTING: Duration = Duration::from_millis(300);

pub(super) async fn run(swarm: &Swarm) -> Result<()> {
    let mut session = swarm.join(&Identity::generate(), plain_hello()).await?;
    while !matches!(session.next_order().await?, Order::Assign { .. }) {}
    let leaving = Instant::now() + SITTING;
    while let Ok(order) = timeout_at(leaving, session.next_order()).await {
        order?;
    }
    Ok(())
}

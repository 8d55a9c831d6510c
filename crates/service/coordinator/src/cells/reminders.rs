//! A standby hands a restored leader the revocations that only its own disk still has.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Cells;
use crate::Node;
use crate::ledger::{Revoked, is_revoked};
use crate::records::{decode, encode};

const REMINDER: &str = "reminder";
const PERIOD: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(10);
/// They fit in one notice. The rest follow once these are in the register.
const AT_ONCE: usize = 2048;

impl Cells {
    /// Only cell 0 is reminded, since the others adopt its register.
    pub(super) async fn exchange_reminders(&self) -> ! {
        if self.site.revocations_file().is_none() {
            std::future::pending::<()>().await;
        }
        loop {
            sleep(PERIOD).await;
            if let Some(node) = self.nodes().first().filter(|it| it.metadata.has_standbys()) {
                drop(timeout(PATIENCE, self.remind_or_listen(node)).await);
            }
        }
    }

    async fn remind_or_listen(&self, node: &Node) -> Option<()> {
        let register = self.register(0).unwrap_or_default();
        let unposted = |all: &Revoked| {
            let all = all.iter().map(|(&worker, &expires)| (worker, expires));
            let news = all.filter(|it| !is_revoked(&register.revoked, it.0, it.1)).take(AT_ONCE);
            Some(Revoked::from_iter(news)).filter(|news| !news.is_empty())
        };
        match node.leader() {
            Ok(leader) if leader.is_restored() => {
                let heard = decode(&node.metadata.notice(REMINDER).await.ok()?).ok()?;
                leader.take_bans(Vec::new(), unposted(&heard)?).await.ok()
            }
            Ok(_) => None,
            Err(_) => {
                let kept = unposted(&*self.revoked.lock().await)?;
                node.metadata.bid(REMINDER, encode(&kept)).await.ok()
            }
        }
    }
}

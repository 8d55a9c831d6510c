//! Standbys compile tenants' calculators ahead, so that no batch waits for that after a takeover.
//!
//! A standby reads no records, so the leader posts a list. Each compiles for itself: machine code
//! from a store would be trusted code that this process has not made.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use shardproof_coordinator::Leader;
use shardproof_coordinator::records::{CalculatorRecord, decode, encode};
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode};
use shardproof_store::Term;
use tokio::time::sleep;

use super::compiled::{KEPT, Purpose};
use super::{Intake, store_error};

const NOTICE: &str = "calculators";
const PERIOD: Duration = Duration::from_secs(2);

/// Each calculator with its tenant.
type List = Vec<(String, CalculatorRecord)>;

/// Each registration has a folder of its own.
fn folders(list: &List) -> BTreeSet<Id> {
    list.iter().map(|(_, record)| record.upload).collect()
}

impl Intake {
    /// Posts the list while this coordinator leads, and follows it while another does.
    pub(super) async fn keep_warm(&self) -> Infallible {
        if !self.node.metadata.has_standbys() {
            return std::future::pending().await;
        }
        let (mut posted, mut tried) = (None, BTreeSet::new());
        loop {
            sleep(PERIOD).await;
            let kept_up = match self.node.leader() {
                Ok(leader) => self.post_list(&leader, &mut posted).await,
                Err(_) => self.follow_list(&mut tried).await,
            };
            if let Err(error) = kept_up {
                tracing::debug!("standbys will compile the calculators later: {}", error.message);
            }
        }
    }

    /// `posted` has the epoch and the folders of the last list.
    async fn post_list(
        &self,
        leader: &Leader,
        posted: &mut Option<(u64, BTreeSet<Id>)>,
    ) -> Result<(), ApiError> {
        let mut list = leader.peek(|driver| driver.core.ledger(|it| it.calculators())).await?;
        list.sort_by_cached_key(|(tenant, it)| self.calculators.kept.idleness(tenant, it.digest));
        list.truncate(KEPT);
        let draft = Some((leader.epoch, folders(&list)));
        if *posted != draft {
            leader.log.post(NOTICE, encode(&list)).await.map_err(store_error)?;
            *posted = draft;
        }
        Ok(())
    }

    /// Each is compiled once while it is listed, even if it has not been kept for want of room.
    async fn follow_list(&self, tried: &mut BTreeSet<Id>) -> Result<(), ApiError> {
        let notice = self.node.metadata.notice(NOTICE).await.map_err(passing)?;
        let mut list: List = decode(&notice).unwrap_or_default();
        *tried = &*tried & &folders(&list);
        list.retain(|(_, record)| !tried.contains(&record.upload));
        let (mut outcome, count) = (Ok(()), list.len());
        for (tenant, record) in list {
            // A leader's cores are for the batches that it has.
            if self.node.leader().is_ok() {
                return Ok(());
            }
            let (blobs, [first, second]) = (self.node.blobs().allow_missing(), record.blobs());
            let file = async {
                match blobs.get(&first, record.digest).await {
                    Err(_) => blobs.get(&second, record.digest).await.map_err(passing),
                    Ok(file) => Ok(file),
                }
            };
            match self
                .calculators
                .compiled_for(Purpose::LaterTerm, &tenant, record.digest, file)
                .await
            {
                Err(error) if error.code == ErrorCode::Unavailable => outcome = Err(error),
                _ => drop(tried.insert(record.upload)),
            }
        }
        if count > 0 && outcome.is_ok() {
            tracing::info!(cell = self.node.cell(), "this standby has compiled the calculators");
        }
        outcome
    }
}

fn passing(error: shardproof_store::Error) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, error.to_string())
}

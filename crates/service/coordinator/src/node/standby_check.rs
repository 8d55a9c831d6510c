//! Which coordinators a cell has, and which of them have compared a term with what they remember.
//!
//! Both are notices in the metadata store. So stores that are put back still name the coordinators
//! of their time, and a leader that starts cold knows whom to wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use shardproof_store::{DurableLog, Error, HighWaterMark, Metadata, Term};
use tokio::time::{sleep, timeout};

use crate::records::{decode, encode};

const ROLL: &str = "coordinators";
/// It is not empty from a cold start until some term has finished the call.
const OWED: &str = "roll-call-owed";
/// What a machine that is gone adds to an unattended restart, once. See journal/what-no-store-can-tell.md.
const PATIENCE: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Two that enrol at once may overwrite each other, so each looks again.
const AFTER_ENROLLING: Duration = Duration::from_secs(1);

fn answer_of(coordinator: &str) -> String {
    format!("accepted-by-{coordinator}")
}

async fn roll(metadata: &dyn Metadata) -> Result<BTreeSet<String>, Error> {
    Ok(decode(&metadata.notice(ROLL).await?).unwrap_or_default())
}

/// Keeps this coordinator on the roll, and names each term whose marks it accepts.
pub(super) async fn answer(metadata: &dyn Metadata, seen: &HighWaterMark, name: &str) -> ! {
    let mut answered = None;
    loop {
        let term = seen.accepted_term_after(answered).await;
        let was_enrolled = async {
            metadata.bid(&answer_of(name), encode(&term)).await?;
            let mut all = roll(metadata).await?;
            match all.insert(name.into()) {
                true => metadata.bid(ROLL, encode(&all)).await.and(Ok(false)),
                false => Ok(true),
            }
        };
        match was_enrolled.await {
            Ok(true) => answered = Some(term),
            _ => sleep(AFTER_ENROLLING).await,
        }
    }
}

/// Whether this term must [`call`] the roll before it answers.
pub(super) async fn is_owed(
    metadata: &dyn Metadata,
    seen: &HighWaterMark,
    term: &DurableLog,
) -> Result<bool, Error> {
    if !metadata.has_standbys() || !seen.has_a_file() {
        return Ok(false);
    }
    match term.is_first_seen() {
        true => term.post(OWED, vec![1]).await.and(Ok(true)),
        false => Ok(!metadata.notice(OWED).await?.is_empty()),
    }
}

/// Returns once all on the roll have accepted the term that this coordinator has just begun. Those
/// that take too long are struck off, until they return.
pub(super) async fn call(
    metadata: &dyn Metadata,
    seen: &HighWaterMark,
    ours: &DurableLog,
) -> Result<(), Error> {
    let (term, mut absent) = (encode(&seen.accepted_term_after(None).await), roll(metadata).await?);
    let all_answer = async {
        loop {
            for name in absent.clone() {
                if metadata.notice(&answer_of(&name)).await.is_ok_and(|it| it == term) {
                    absent.remove(&name);
                }
            }
            if absent.is_empty() {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    };
    if timeout(PATIENCE, all_answer).await.is_err() {
        tracing::warn!(
            ?absent,
            "going on without these coordinators' word that the stores are current"
        );
        ours.post(ROLL, encode(&(&roll(metadata).await? - &absent))).await?;
    }
    ours.post(OWED, Vec::new()).await
}

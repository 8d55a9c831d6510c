//! Which blobs a backup should hold, so that neither it nor its restore lacks one in silence.

use std::collections::BTreeSet;

use anyhow::Result;
use shardproof_circuit::Digest;
use shardproof_store::{Blobs, Envelope};

use crate::keys;
use crate::records::{Records, decode, encode, key};

/// The blob of a backup that names the others.
pub const CONTENTS: &str = "contents";

/// Whether a blob passes the check that its name or its envelope allows. Some have none.
pub fn is_sound(key: &str, bytes: &[u8]) -> bool {
    match original(key).split_once('/') {
        Some(("archive", _)) => Envelope::open(key, bytes).is_some(),
        Some(("keys" | "proofs" | "receipts", name)) => {
            name.parse().ok().is_none_or(|digest: Digest| digest == Digest::of(bytes))
        }
        _ => true,
    }
}

/// What is being archived after the snapshot has gaps, and a restore would go on past them.
pub fn is_due(records: &Records, key: &str) -> bool {
    let is_below = |number: &str, end| number.parse().is_ok_and(|number: u64| number < end);
    match original(key).split('/').collect::<Vec<_>>()[..] {
        ["archive", "job", tenant, batch] => (records.ledger.tenants.get(tenant))
            .is_some_and(|tenant| tenant.unreadable.is_some() || is_below(batch, tenant.floor)),
        ["archive", "receipt", number] => is_below(number, records.proving.feed.count),
        ["_shelves", ..] => false,
        _ => true,
    }
}

/// Notes that the backup should hold the blobs that were `listed`, the archive and the cut keys.
pub async fn write(backup: &Blobs, records: &Records, listed: Vec<String>) -> Result<()> {
    let tenants = records.ledger.tenants.iter();
    let jobs = tenants.flat_map(|(name, tenant)| (0..tenant.floor).map(|n| key::job(name, n)));
    let receipts =
        (0..records.proving.feed.count).filter(|n| !records.proving.receipts.contains_key(n));
    let archived = jobs.chain(receipts.map(key::receipt)).map(|it| format!("archive/{it}"));
    let cuts = records.ledger.tenants.values().flat_map(|tenant| tenant.circuits.values());
    let named = archived.chain(cuts.map(|cut| keys::key(cut.key)));
    let all: BTreeSet<_> = listed.iter().map(|key| original(key)).chain(named).collect();
    Ok(backup.put(CONTENTS, encode(&all).into()).await?)
}

/// Those that `backup` should hold, and of which `blobs` has no copy.
pub async fn lacking(backup: &Blobs, blobs: &Blobs) -> Result<Vec<String>> {
    let mut all: BTreeSet<String> = match backup.hasty().get_if(CONTENTS, |_| true).await {
        // An earlier version made the backup.
        Err(error) if error.is_loss() => BTreeSet::new(),
        bytes => decode(&bytes?).unwrap_or_else(|_| [CONTENTS.into()].into()),
    };
    for key in blobs.list("").await? {
        all.remove(&original(&key));
    }
    Ok(all.into_iter().collect())
}

/// The key that both copies of a blob share.
fn original(key: &str) -> String {
    key.trim_end_matches(".copy").replacen("archive/copy/", "archive/", 1)
}

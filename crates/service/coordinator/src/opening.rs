//! What a term does with the stores before it leads.

use std::sync::Arc;

use shardproof_protocol::Id;
use shardproof_store::{Blobs, Error, Sealed, SeenMarks, Term, Worth, Write};

use crate::records::{encode, key};

pub fn worth(key: &str) -> Worth {
    match key.split('/').next() {
        Some("entry" | "upload" | "proven" | "time-left" | "statement") => Worth::Replaceable,
        _ => Worth::Irreplaceable,
    }
}

/// The sealed term, and its records. `nonce` must be new for each term.
pub async fn open(
    term: Arc<dyn Term>,
    blobs: Blobs,
    nonce: u128,
    seen: SeenMarks,
) -> Result<(Arc<Sealed>, Vec<(String, Vec<u8>)>), Error> {
    let (term, mut records) = Sealed::open(term, blobs, worth, nonce, seen).await?;
    // A lost entry stays, since its run must not go on from a shorter journal.
    let is_needless = |key: &str| worth(key) == Worth::Replaceable && !key.starts_with("entry/");
    let needless = records.extract_if(.., |key, value| value.is_empty() && is_needless(key));
    for (key, _) in needless.collect::<Vec<_>>() {
        term.commit(vec![Write::Delete(key.clone())]).await?;
        term.count_mended(&key);
    }
    records.entry(key::history()).or_insert_with(|| encode(&Id(term.deployment().0)));
    Ok((term, records.into_iter().collect()))
}

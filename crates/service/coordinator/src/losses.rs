//! The notes in a bucket that say which blobs an operator has given up as lost.

use std::collections::BTreeSet;

use shardproof_store::{Blobs, Error, GIVEN_UP};

/// The empty blob in each folder of [`GIVEN_UP`].
const NOTE: &str = "note";

/// Notes that this blob is given up, and leaves the other notes as they are.
pub async fn note_given_up(blobs: &Blobs, name: &str) -> Result<(), Error> {
    blobs.put(&format!("{GIVEN_UP}/{name}/{NOTE}"), "".into()).await
}

/// The blobs that an operator has given up.
pub async fn given_up(blobs: &Blobs) -> Result<BTreeSet<String>, Error> {
    Ok(blobs.list(GIVEN_UP).await?.iter().filter_map(|it| named_by(it)).map(String::from).collect())
}

fn named_by(note: &str) -> Option<&str> {
    note.strip_prefix(GIVEN_UP)?.strip_prefix('/')?.strip_suffix(NOTE)?.strip_suffix('/')
}

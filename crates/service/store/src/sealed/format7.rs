//! Taking over from formats 7 to 9.
//!
//! Their records, marks and archive are read as they are, so the first commit of a term is the whole
//! upgrade. From then on the version that wrote them refuses the stores.

use super::envelope::Envelope;
use super::marks::{self, Marks};
use super::opening::{fill_in, find_head, judge};
use super::sum::Sum;
use super::{HighWaterMark, Pairs, Snapshot, WorthOf, copy_of, format6};
use crate::{Blobs, Error, Term, Write};

pub(super) const FORMAT: u8 = 7;

impl Snapshot {
    /// Of stores that are still in an earlier format, and in that format. It writes nothing, whereas
    /// opening a term on them would upgrade them for good.
    pub async fn if_earlier_format(
        term: &dyn Term,
        blobs: &Blobs,
        worth: WorthOf,
    ) -> Result<Option<Self>, Error> {
        let raw = Self { stored: term.scan("").await?.into_iter().collect() };
        match raw.format() {
            format6::FORMAT => Self::if_format_6(term).await,
            format @ FORMAT..crate::FORMAT => {
                Ok(Some(Self { stored: mended(&raw.stored, blobs, worth, format).await? }))
            }
            _ => Ok(None),
        }
    }
}

/// What a leader of their format would make of these stores. It refuses those that such a leader would.
async fn mended(
    stored: &Pairs,
    blobs: &Blobs,
    worth: WorthOf,
    version: u8,
) -> Result<Pairs, Error> {
    let (deployment, head, check) = find_head(stored, 0)?;
    let (marks, found) = (Marks::new(blobs.clone(), deployment), marks::list(blobs, 0).await?);
    let (mut records, _) =
        judge(stored, &head, &check, &marks, &found, worth, &HighWaterMark::default()).await?;
    fill_in(&mut records, &marks, &marks.ours(&found), stored, worth).await?;
    if let Write::Put(key, head) = head.put(Sum::of_all(&records, worth)) {
        records.insert(key, head);
    }
    let both = records.iter().flat_map(|(key, value)| {
        let envelope = Envelope { version, deployment, value };
        [key.clone(), copy_of(key)].map(|key| (key.clone(), envelope.seal(&key)))
    });
    Ok(both.collect())
}

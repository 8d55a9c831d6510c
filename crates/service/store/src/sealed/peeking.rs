//! Whether a term could begin on two stores, asked beside a service that may be running.

use super::marks::{self, Marks};
use super::opening::{find_head, is_bare, judge};
use super::{DurableLog, HighWaterMark, Pairs, WorthOf, visible};
use crate::{Blobs, Error, Metadata};

impl DurableLog {
    /// Refuses what [`Self::open`] would, and else gives the records. It takes no term, and writes
    /// nothing. `None` if a leader is too busy with the store for it to be read.
    pub async fn peek(
        metadata: &dyn Metadata,
        blobs: &Blobs,
        worth: WorthOf,
        seen: &HighWaterMark,
    ) -> Result<Option<Pairs>, Error> {
        let mut found = marks::list(blobs, 0).await?;
        let Some(stored) = metadata.peek().await? else { return Ok(None) };
        let (stored, later) = (Pairs::from_iter(stored), marks::list(blobs, 0).await?);
        let (deployment, head, check) = find_head(&stored, 0)?;
        let marks = Marks::new(blobs.clone(), deployment);
        // A leader may be marking. The store must know every mark from before it was read, and none
        // that was named after. Those between may have been tidied away since.
        if marks.ours(&later).first().is_some_and(|&oldest| oldest.number > head.next.number) {
            found.push((head.last, marks.owner()));
        }
        found.extend(later.into_iter().filter(|(mark, _)| mark.number <= head.next.number));
        found.sort();
        found.dedup();
        let (records, past) = judge(&stored, &head, &check, &marks, &found, worth, seen).await?;
        match stored.is_empty() {
            true => seen.admit_empty()?,
            false => seen.would_admit(deployment, &past)?,
        }
        if is_bare(&stored) && marks.ours(&found).is_empty() {
            seen.admit_founding()?;
        }
        Ok(Some(visible(records)))
    }
}

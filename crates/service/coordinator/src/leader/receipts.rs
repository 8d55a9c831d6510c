//! Reading the feed of receipts. One that a restore gave up has a signed stand-in, so that a reader
//! can go on past it, and still tell that nobody has left it out.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use shardproof_protocol::{SignedReceipt, api::Receipt};
use tokio::sync::OnceCell;

use super::{Leader, Result, durability::cut, unavailable};
use crate::losses::given_up;
use crate::records::{Lookup, ReceiptRecord, Stored, key};
use crate::storing::StoredValue;

/// A page ends with the receipt that gives it so many lines, which are about 6 MB as JSON. One receipt
/// can have ten thousand.
const LINES_A_PAGE: usize = 1 << 17;
/// So many receipts of a page are read from the bucket at once.
const READS_AT_ONCE: usize = 64;

/// What restores have given up, which is read only if it is needed.
type GivenUp = OnceCell<BTreeSet<String>>;

impl Leader {
    /// At most `limit` entries of the feed, from this number on, each with its number. Large ones make
    /// a shorter page.
    pub async fn receipts(&self, from: u64, limit: usize) -> Result<Vec<(u64, SignedReceipt)>> {
        let page = self.call(move |core| core.proving(|it| it.receipts(from, limit))).await;
        let keys = key::receipt(0)..=key::receipt(from.saturating_add(limit as u64));
        let page =
            page.marked_part(keys, |page, unmarked| cut(page, unmarked, |it| it.0).map(drop));
        let receipts = page.await?.into_inner();
        let given_up = &GivenUp::new();
        let receipts = stream::iter(receipts).map(|(number, found)| async move {
            Ok((number, self.receipt(number, found, given_up).await?))
        });
        let (mut receipts, mut page, mut lines) = (receipts.buffered(READS_AT_ONCE), Vec::new(), 0);
        while lines < LINES_A_PAGE {
            let entry: (u64, SignedReceipt) = match receipts.next().await {
                Some(Ok(entry)) => entry,
                Some(Err(error)) if page.is_empty() => return Err(error),
                // It ends before a receipt that cannot be read, so that those before it can be had.
                _ => break,
            };
            lines += entry.1.receipt.workers.iter().map(|it| it.lines.len()).sum::<usize>();
            page.push(entry);
        }
        Ok(page)
    }

    /// Whether the feed may have a stand-in.
    pub async fn has_given_up_receipts(&self) -> Result<bool> {
        let names = given_up(&self.resources.blobs).await.map_err(unavailable)?;
        Ok(names.iter().any(|name| name.trim_start_matches("archive/").starts_with("receipt")))
    }

    async fn receipt(
        &self,
        number: u64,
        found: Lookup<Stored>,
        all: &GivenUp,
    ) -> Result<SignedReceipt> {
        let (blobs, record) = (&self.resources.blobs, key::receipt(number));
        let stored = match found {
            Lookup::Here(stored) => Ok(stored),
            Lookup::Archived(_) => self.contents("the receipts", record.clone()).await,
        };
        let (names, error) = match stored {
            Err(error) => (vec![format!("archive/{record}")], error),
            Ok(stored) => match stored.load::<ReceiptRecord>(blobs).await {
                Ok(receipt) => return Ok(receipt.into()),
                Err(error) => ([&stored.blobs()[..], &[record]].concat(), unavailable(error)),
            },
        };
        let all = all.get_or_try_init(|| given_up(blobs)).await.map_err(unavailable)?;
        let stand_in = || {
            SignedReceipt::sign(
                &self.resources.identity,
                Receipt::stand_in(self.resources.cell, number),
            )
        };
        names.iter().any(|name| all.contains(name)).then(stand_in).ok_or(error)
    }
}

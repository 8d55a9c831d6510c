//! What a judge keeps of one cell's feed of verdicts: its place, and the verdicts on staked workers.
//!
//! The service is not trusted, and free keys can make a feed as long as they like. So it is read a
//! page at a time, and what is kept is bounded by the stakes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use shardproof_digest::Digest;
use shardproof_protocol::Address;
use shardproof_protocol::api::{MAX_CELLS, VerdictSummary};

/// After so many, the cases so far are heard.
const PAGES_AT_ONCE: usize = 64;
/// The service archives so many verdicts together, and so may lose them together.
const ARCHIVED_TOGETHER: u64 = 512;

/// The workers whose stakes can be slashed.
pub(super) type Stakers = Arc<BTreeSet<Address>>;

#[derive(Default)]
pub(super) struct Cases {
    /// The last verdict that was read.
    last: Option<VerdictSummary>,
    /// Up to there, no verdict on one of these was passed over.
    held: Stakers,
    /// Whether that was the feed's end.
    is_at_end: bool,
    /// In how many rounds in a row nothing could be read, here or further on.
    failures: u64,
    evidence: BTreeMap<Address, BTreeSet<Digest>>,
}

impl Cases {
    /// Reads on. `page` gives some verdicts from a number on, or none at the feed's end.
    pub(super) async fn read(
        &mut self,
        held: Stakers,
        page: impl AsyncFn(u64) -> Result<Vec<VerdictSummary>>,
    ) -> Result<()> {
        // A key can be staked after its verdict, or the node may have been behind. The feed is then
        // read again, but only from its end, or new stakes could keep a judge at the start.
        self.last.take_if(|_| self.is_at_end && !held.is_subset(&self.held));
        self.held = if self.last.is_some() { Arc::new(&*self.held & &*held) } else { held.clone() };
        self.evidence.retain(|worker, _| held.contains(worker));
        let (known, mut last) = (self.last.clone(), self.last.clone());
        for _ in 0..PAGES_AT_ONCE {
            let from = last.as_ref().map_or(0, |it| it.number.saturating_add(1));
            let mut new = self.next_readable(from, &page).await?;
            new.iter().filter(|it| held.contains(&it.worker)).for_each(|it| self.note(it));
            self.is_at_end = new.is_empty();
            let Some(end) = new.pop() else { break };
            last = Some(end);
        }
        // A restore numbers the feed again. This is asked last, in case it fell among those reads.
        if let Some(known) = known
            && page(known.number).await.unwrap_or_default().first() != Some(&known)
        {
            last = None;
        }
        self.last = last;
        Ok(())
    }

    /// The service refuses to read past a verdict that it has lost. That must shield no later liar,
    /// so this looks beyond it, and further in each round.
    async fn next_readable(
        &mut self,
        from: u64,
        page: &impl AsyncFn(u64) -> Result<Vec<VerdictSummary>>,
    ) -> Result<Vec<VerdictSummary>> {
        let (read, failures) = (page(from).await, std::mem::take(&mut self.failures));
        let Err(error) = read else { return read };
        let archived =
            |ahead: u64| (from / ARCHIVED_TOGETHER + ahead).saturating_mul(ARCHIVED_TOGETHER);
        for beyond in BTreeSet::from([from.saturating_add(1), archived(1), archived(1 + failures)])
        {
            if let Ok(later) = page(beyond).await {
                tracing::warn!("the verdicts from {from} on will be read again: {error:#}");
                self.held = Stakers::default();
                return Ok(later);
            }
        }
        self.failures = failures + 1;
        Err(error)
    }

    /// Each worker, with the evidence of a verdict on it.
    pub(super) fn all(&self) -> impl Iterator<Item = (Address, Digest)> {
        self.evidence.iter().flat_map(|(&worker, all)| all.iter().map(move |&it| (worker, it)))
    }

    fn note(&mut self, &VerdictSummary { worker, evidence, .. }: &VerdictSummary) {
        let own = self.evidence.entry(worker).or_default();
        own.extend((own.len() < MAX_CELLS as usize).then_some(evidence));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const LOST: u8 = 255;

    /// Reads a feed that has one verdict a page, on each of these workers. Returns how many pages.
    async fn read(cases: &mut Cases, held: &[u8], feed: &[u8]) -> usize {
        let pages = Cell::new(0);
        let page = async |number: u64| {
            pages.set(pages.get() + 1);
            anyhow::ensure!(feed.get(number as usize) != Some(&LOST), "it is lost");
            let verdict = |&worker: &u8| VerdictSummary {
                cell: 0,
                number,
                worker: Address([worker; 20]),
                tenant: "north".into(),
                batch: 0,
                chunk: 0,
                step: "wires".into(),
                evidence: Digest([worker; 32]),
                at: 0,
            };
            Ok(Vec::from_iter(feed.get(number as usize).map(verdict)))
        };
        let held = Arc::new(held.iter().map(|&it| Address([it; 20])).collect());
        assert!(cases.read(held, page).await.is_ok() || feed.contains(&LOST));
        pages.get()
    }

    fn accused(cases: &Cases) -> Vec<u8> {
        cases.all().map(|(worker, _)| worker.0[0]).collect()
    }

    #[tokio::test]
    async fn a_long_feed_is_read_once_and_only_verdicts_on_stakes_are_kept() {
        let (mut cases, feed) = (Cases::default(), Vec::from_iter(0..100));
        assert_eq!(read(&mut cases, &[3, 99], &feed).await, PAGES_AT_ONCE);
        assert_eq!(accused(&cases), [3]);
        read(&mut cases, &[3, 99], &feed).await;
        assert_eq!((accused(&cases), read(&mut cases, &[99], &feed).await), (vec![3, 99], 2));
        assert_eq!(accused(&cases), [99]);
    }

    #[tokio::test]
    async fn a_stream_of_new_stakes_hides_no_verdict_early_or_late() {
        let (mut cases, feed) = (Cases::default(), Vec::from_iter(0..100));
        for held in [&[99][..], &[99, 3], &[99, 3, 200], &[99, 3, 200, 201]] {
            read(&mut cases, held, &feed).await;
        }
        assert_eq!(accused(&cases), [3, 99]);
    }

    #[tokio::test]
    async fn lost_verdicts_hide_no_later_one_and_are_read_once_they_are_mended() {
        for lost in [1, 512, 1536] {
            let (mut cases, mut feed) = (Cases::default(), [vec![LOST; lost], vec![7]].concat());
            for expected in [&[7][..], &[3, 7]] {
                for _ in 0..3 {
                    read(&mut cases, &[3, 7], &feed).await;
                }
                assert_eq!(accused(&cases), expected);
                feed[..lost].fill(3);
            }
        }
    }

    #[tokio::test]
    async fn a_feed_that_a_restore_has_numbered_again_is_read_again() {
        for restored in [&[7][..], &[7, 4, 5, 6]] {
            let mut cases = Cases::default();
            for feed in [&[1, 2, 3], restored, restored] {
                read(&mut cases, &[7], feed).await;
            }
            assert_eq!(accused(&cases), [7]);
        }
    }
}

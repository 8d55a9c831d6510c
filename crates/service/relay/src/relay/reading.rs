//! Reading the service's proofs into the queue, and again after a restore or a rewind.

use std::mem::take;
use std::time::Duration;

use futures::StreamExt;
use shardproof_client::Error;
use shardproof_protocol::api::{ErrorCode, ProofPage};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::Relay;
use crate::contract::Contract;
use crate::feed::{Read, is_passing, pages};

const PERIOD: Duration = Duration::from_millis(500);
const HISTORY_WITHIN: Duration = Duration::from_secs(2);

impl<C: Contract> Relay<'_, C> {
    /// No page is read while the queue is full, and none comes while nothing is published. So a
    /// restore or a rewind would go unseen.
    pub(super) async fn check_history(&mut self) {
        if let Ok(Ok(Some(now))) = timeout(HISTORY_WITHIN, self.client.history()).await
            && self.history.is_some_and(|queued| queued != now)
        {
            self.read_restored();
        }
        if let Some(anchor) = &mut self.anchor
            && timeout(HISTORY_WITHIN, anchor.is_lost(self.client)).await == Ok(true)
        {
            tracing::warn!("the span before --from is lost or withdrawn; reading all spans");
            (self.origin, self.anchor) = ((0, 0), None);
            self.read_again();
        }
    }

    /// Comparing its proofs with the contract's batches again shows whether a restore or a rewind matters here.
    pub(super) fn read_restored(&mut self) {
        tracing::warn!(
            "the service was restored, or the tenant has rewound; reading the proofs again"
        );
        self.rewinds.forget();
        self.history = None;
        self.anchor.iter_mut().for_each(|it| it.is_checked = false);
        // Another batch may now have its position, and it would seem to have been mined in vain.
        self.offer.take_if(|it| it.first < self.mined);
        self.read_again();
    }

    pub(super) fn read_again(&mut self) {
        let ((from, at), spans) = (self.origin, self.config.spans);
        (self.pages, self.queue, self.compared) =
            (pages(self.client, from), C::queue(at).of_spans(spans), None);
        // A registry's count starts again with the queue, which is no reorganization.
        (self.mined, self.next_number, self.first_kept) = (at, from, 0);
    }

    /// If `--from` and `--at` pass over nothing, they only shorten the start. They no longer fit once a
    /// restore has cut the spans anew, and all spans are then read. Returns whether that is news.
    pub(super) fn read_all_spans(&mut self) -> bool {
        let (from, at) = self.origin;
        let is_shortened =
            self.config.spans && C::COUNTS_BATCHES && self.first + from == at && from > 0;
        if !is_shortened || self.queue.start() != at {
            return false;
        }
        tracing::warn!("span {from} is not the contract's {at}; reading the earlier spans too");
        self.origin = (0, 0);
        self.read_again();
        true
    }

    /// Takes one period, and queues what is published meanwhile, as far as one post can use it.
    pub(super) async fn read_service(&mut self) -> Result<(), Error> {
        let wanted =
            self.mined.max(self.config.at).saturating_add(self.config.max_batches.get().into());
        let wanted = wanted.max(self.queue.end() + u64::from(take(&mut self.reads_ahead)));
        let end = Instant::now() + PERIOD;
        if self.rewinds.present().is_none() {
            let read = async {
                self.history = self.client.history().await?;
                self.rewinds.read().await
            };
            match read.await {
                Err(error) if is_passing(&error) => tracing::warn!("trying again: {error}"),
                read => read?,
            }
        }
        while self.queue.end() < wanted
            && self.rewinds.present().is_some()
            && self.queue.refusal.is_none()
            && let Ok(Some(page)) = timeout_at(end, self.pages.next()).await
        {
            match page {
                Err(error) if error.code() == Some(ErrorCode::Forked) => self.read_restored(),
                Err(error) => return Err(error),
                Ok(Read::Lost) => self.queue.push_lost(1),
                Ok(Read::Deleted(numbers)) => {
                    let first = numbers.start.max(self.rewinds.first_number());
                    self.queue.push_lost(numbers.end.saturating_sub(first));
                    self.first_kept = numbers.end;
                    if self.queue.first().is_none() {
                        self.next_number = numbers.end;
                        if !C::COUNTS_BATCHES {
                            self.queue.pass_lost(u64::MAX);
                        }
                    }
                }
                Ok(Read::Page(page)) if self.history.is_some() && page.history != self.history => {
                    self.read_restored();
                }
                Ok(Read::Page(ProofPage { proofs, history, .. })) => {
                    self.history = history;
                    proofs.into_iter().for_each(|published| self.queue.push(published));
                }
            }
        }
        sleep_until(end).await;
        Ok(())
    }
}

//! The feeds of verdicts and receipts. Each cell numbers its own.

use bytes::Bytes;
use futures::future::try_join_all;
use shardproof_protocol::api::{
    CellStatus, ErrorCode, NumberedReceipt, ReceiptCursor, VerdictSummary,
};

use crate::{Client, Error};

impl Client {
    /// The service's cells, in order. A tenant sees only its own.
    pub async fn cells(&self) -> Result<Vec<CellStatus>, Error> {
        match self.transport.get("/v1/cells").await {
            // A market upgrades its commands first, so the service may be from before cells.
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                Ok(vec![CellStatus { cell: 0, leader: None, deployment: None }])
            }
            cells => cells,
        }
    }

    /// A client that reads the feeds, workers and counts of this cell alone.
    pub fn in_cell(&self, cell: u32) -> Self {
        Self { cell: Some(cell), ..self.clone() }
    }

    /// Each cell whose feeds this client reads, with a client for that cell.
    pub async fn feeds(&self) -> Result<Vec<(u32, Self)>, Error> {
        let cells = match self.cell {
            Some(cell) => vec![cell],
            None => self.cells().await?.into_iter().map(|it| it.cell).collect(),
        };
        Ok(match cells[..] {
            // An export that names no cell has no column for it.
            [only] => vec![(only, self.clone())],
            _ => cells.into_iter().map(|cell| (cell, self.in_cell(cell))).collect(),
        })
    }

    /// Every verdict from number `from` on, cell by cell. No number but 0 is a place in several feeds,
    /// so a service with several cells refuses any other. [`Self::verdicts_after`] resumes on any service.
    pub async fn verdicts(&self, from: u64) -> Result<Vec<VerdictSummary>, Error> {
        match self.verdict_feed(from).await {
            Err(error) if from == 0 && needs_cell(&error) => self.verdicts_after(&[]).await,
            read => read,
        }
    }

    /// Every verdict that follows the last of its cell in `held`, and all those of the other cells.
    pub async fn verdicts_after(
        &self,
        held: &[VerdictSummary],
    ) -> Result<Vec<VerdictSummary>, Error> {
        let feeds = self.feeds().await?;
        let from = |cell| held.iter().rfind(|it| it.cell == cell).map_or(0, |it| it.number + 1);
        let reads = Vec::from_iter(feeds.iter().map(|(cell, feed)| feed.verdict_feed(from(*cell))));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// As [`Self::verdicts`], from a number or a cursor on. Each cell's receipts are of one history, or
    /// the error is `forked`. [`Self::receipts_after`] resumes on any service.
    pub async fn receipts(
        &self,
        from: impl Into<ReceiptCursor>,
    ) -> Result<Vec<NumberedReceipt>, Error> {
        let cursor = from.into();
        match self.receipt_feed(cursor).await {
            Err(error) if cursor.from == 0 && needs_cell(&error) => self.receipts_after(&[]).await,
            read => read,
        }
    }

    /// Every receipt that follows the last of its cell in `held`, and all those of the other cells.
    pub async fn receipts_after(
        &self,
        held: &[NumberedReceipt],
    ) -> Result<Vec<NumberedReceipt>, Error> {
        let feeds = self.feeds().await?;
        let from =
            |cell| held.iter().rfind(|it| it.cell() == cell).map_or(0.into(), |it| it.cursor());
        let reads = Vec::from_iter(feeds.iter().map(|(cell, feed)| feed.receipt_feed(from(*cell))));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// One page of one cell's feed of verdicts, from this number on.
    pub async fn verdict_page(&self, from: u64) -> Result<Vec<VerdictSummary>, Error> {
        self.transport.get(&self.path("verdicts", from.into())).await
    }

    /// One page of one cell's feed of receipts, from this place on.
    pub async fn receipt_page(&self, from: ReceiptCursor) -> Result<Vec<NumberedReceipt>, Error> {
        self.transport.get(&self.path("receipts", from)).await
    }

    /// One cell's verdicts from number `from` on, as CSV.
    pub async fn verdicts_csv(&self, from: u64) -> Result<Bytes, Error> {
        self.transport.get_bytes(&self.path("verdicts.csv", from.into())).await
    }

    /// For one reading of one cell's receipts, page by page.
    pub fn catching_up(&self) -> CatchingUp<'_> {
        CatchingUp { feed: self, pages: 0, end: None }
    }

    /// The lines of one cell's receipts from number `from` on, as CSV.
    pub async fn receipts_csv(&self, from: impl Into<ReceiptCursor>) -> Result<Bytes, Error> {
        self.transport.get_bytes(&self.path("receipts.csv", from.into())).await
    }

    async fn verdict_feed(&self, from: u64) -> Result<Vec<VerdictSummary>, Error> {
        feed(from, |from| self.verdict_page(from), |verdict: &VerdictSummary| verdict.number + 1)
            .await
    }

    async fn receipt_feed(&self, mut from: ReceiptCursor) -> Result<Vec<NumberedReceipt>, Error> {
        let (mut caught_up, mut all) = (self.catching_up(), Vec::new());
        loop {
            let page = self.receipt_page(from).await?;
            let Some(last) = page.last() else { return Ok(all) };
            from = last.cursor();
            all.extend(page);
            if caught_up.at(from).await {
                return Ok(all);
            }
        }
    }

    fn path(&self, feed: &str, ReceiptCursor { from, after }: ReceiptCursor) -> String {
        let after = after.map(|digest| format!("&after={digest}")).unwrap_or_default();
        let cell = self.cell.map(|cell| format!("&cell={cell}")).unwrap_or_default();
        format!("/v1/{feed}?from={from}{after}{cell}")
    }
}

/// A busy cell may have more receipts by the time that each page is read, and so never give an empty one.
pub struct CatchingUp<'a> {
    feed: &'a Client,
    pages: u64,
    /// The feed was shorter than this, after the reading began.
    end: Option<u64>,
}

impl CatchingUp<'_> {
    /// More than a cell makes while a page is read.
    const AHEAD: u64 = 128;
    const PAGES_A_PROBE: u64 = 4;

    /// To be called after each page. Whether the reader has every receipt that there was when it began.
    pub async fn at(&mut self, ReceiptCursor { from, .. }: ReceiptCursor) -> bool {
        self.pages += 1;
        if self.end.is_none() && self.pages.is_multiple_of(Self::PAGES_A_PROBE) {
            // A number past the end is refused.
            let ahead = from.saturating_add(Self::AHEAD);
            let probe = self.feed.receipt_page(ahead.into()).await;
            self.end = probe.is_err_and(|it| it.code() == Some(ErrorCode::Forked)).then_some(ahead);
        }
        self.end.is_some_and(|end| from >= end)
    }
}

fn needs_cell(error: &Error) -> bool {
    error.code() == Some(ErrorCode::BadRequest)
}

async fn feed<Cursor, T, F: Future<Output = Result<Vec<T>, Error>>>(
    mut cursor: Cursor,
    page: impl Fn(Cursor) -> F,
    next: fn(&T) -> Cursor,
) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    loop {
        let page = page(cursor).await?;
        let Some(last) = page.last() else { return Ok(all) };
        cursor = next(last);
        all.extend(page);
    }
}

//! Fetching a worker's notes about its pay: from the cell that it serves, and from those it has left.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use shardproof_protocol::Id;
use shardproof_protocol::wire::{CELL_HEADER, pb};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tonic::{Code, Streaming};

use super::dial::{Dialer, Line};

/// One worker may have every line of several receipts.
const MAX_MAIL_BYTES: usize = 32 << 20;
/// Before an inquiry is repeated that the leader could not answer.
const INQUIRY_PAUSE: Duration = Duration::from_secs(1);
/// How often a session asks about the runs that have come into doubt during it.
const ASKING_AGAIN: Duration = Duration::from_secs(2);
const LONGEST_VISIT: Duration = Duration::from_secs(30);

/// What to ask one cell for, and where its mail goes.
#[derive(Clone)]
pub(super) struct Errand {
    pub cell: u32,
    pub place: pb::Cursor,
    pub inquiries: crate::record::Inquiries,
    pub to: mpsc::Sender<(u32, pb::Mail)>,
}

impl Errand {
    /// Passes on the notes of a session's cell, for the rest of its term.
    pub async fn follow(self, line: Line) {
        let mut client = line.client.clone().max_decoding_message_size(MAX_MAIL_BYTES);
        let Ok(mail) = client.notes(line.login.call(self.place.clone())).await else {
            return tracing::info!("this coordinator sends no notes about pay");
        };
        let mut mail = mail.into_inner();
        let mut runs = self.inquiries.later.subscribe();
        if self.pass_on_arrears(&mut mail).await.is_err() {
            return;
        }
        let notes = async {
            while let Ok(Some(mail)) = mail.message().await
                && self.to.send((self.cell, mail)).await.is_ok()
            {}
        };
        let later = async {
            loop {
                sleep(ASKING_AGAIN).await;
                let runs = BTreeSet::from_iter(std::iter::from_fn(|| runs.try_recv().ok()));
                let inquiry = |run: Id| pb::Inquiry { run: run.0.to_vec(), history: Vec::new() };
                self.inquire(line.clone(), &Vec::from_iter(runs.into_iter().map(inquiry))).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(notes, self.inquire(line.clone(), &self.inquiries.first)) } => {}
            _ = later => {}
        }
    }

    /// Fetches the payslips that a cell has for a worker that has left it, from whoever leads it.
    pub async fn visit(&self, coordinators: &[Arc<Dialer>]) {
        for dialer in coordinators {
            if let Ok(Ok(())) = timeout(LONGEST_VISIT, self.catch_up(dialer)).await {
                return;
            }
        }
    }

    /// Whether the cell has another history than the worker knows, or `None` if nobody leads it. The
    /// call names no place, so the leader reads no receipt for it.
    pub async fn finds_a_restore(&self, coordinators: &[Arc<Dialer>]) -> Option<bool> {
        for dialer in coordinators {
            let first = async {
                let (_line, mut mail) = self.open(dialer, pb::Cursor::default()).await.ok()?;
                mail.message().await.ok()?
            };
            if let Ok(Some(mail)) = timeout(LONGEST_VISIT, first).await {
                return Some(mail.history != self.place.history);
            }
        }
        None
    }

    async fn catch_up(&self, dialer: &Dialer) -> Result<()> {
        let (line, mut mail) = self.open(dialer, self.place.clone()).await?;
        self.pass_on_arrears(&mut mail).await?;
        self.inquire(line, &self.inquiries.first).await;
        Ok(())
    }

    async fn open(
        &self,
        dialer: &Dialer,
        place: pb::Cursor,
    ) -> Result<(Line, Streaming<pb::Mail>)> {
        let line = dialer.dial().await?;
        let mut call = line.login.call(place);
        call.metadata_mut().insert(CELL_HEADER, self.cell.into());
        let mut client = line.client.clone().max_decoding_message_size(MAX_MAIL_BYTES);
        Ok((line, client.notes(call).await?.into_inner()))
    }

    /// Inquiries come after these, since a run that is called closed is no longer searched for.
    async fn pass_on_arrears(&self, all: &mut Streaming<pb::Mail>) -> Result<()> {
        loop {
            let mail = all.message().await?.context("the term ended")?;
            let is_caught_up = mail.notes.is_empty() && !mail.is_behind;
            self.to.send((self.cell, mail)).await?;
            if is_caught_up {
                return Ok(());
            }
        }
    }

    async fn inquire(&self, Line { mut client, login }: Line, inquiries: &[pb::Inquiry]) {
        for inquiry in inquiries {
            loop {
                match client.inquire(login.call(inquiry.clone())).await {
                    Ok(mail) => break drop(self.to.send((self.cell, mail.into_inner())).await),
                    Err(error) if error.code() == Code::Unavailable => sleep(INQUIRY_PAUSE).await,
                    Err(_) => return,
                }
            }
        }
    }
}

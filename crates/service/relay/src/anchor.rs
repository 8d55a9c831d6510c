//! What `--from` means among spans, whose numbers a restore may give to other batches.
//!
//! The number holds while the span before it stays the same.

use shardproof_client::Client;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ErrorCode, JobState};

/// The span before the first that is read.
pub(crate) struct Anchor {
    span: u64,
    /// Once it has been seen published or skipped.
    statement: Option<Option<Digest>>,
    /// Whether it has been seen since the latest restore.
    pub(crate) is_checked: bool,
}

impl Anchor {
    pub(crate) fn before(from: u64) -> Option<Self> {
        Some(Self { span: from.checked_sub(1)?, statement: None, is_checked: false })
    }

    /// Whether the service has lost that span. It is asked again later if it cannot tell.
    pub(crate) async fn is_lost(&mut self, spans: &Client) -> bool {
        if self.is_checked {
            return false;
        }
        let now = match spans.status(self.span).await {
            Ok(job) if matches!(job.state, JobState::Published | JobState::Skipped) => {
                Some(job.statement)
            }
            // A span that was given up or deleted keeps its number.
            Err(error)
                if matches!(error.code(), Some(ErrorCode::Conflict | ErrorCode::Deleted)) =>
            {
                self.is_checked = true;
                return false;
            }
            Err(error) if error.code() != Some(ErrorCode::NotFound) => return false,
            _ => None,
        };
        (self.statement, self.is_checked) = (self.statement.or(now), now.is_some());
        self.statement != now
    }
}

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use shardproof_circuit::Digest;
use shardproof_client::{Client, Error};
use shardproof_protocol::api::{
    ApiError, ErrorCode, JobState, JobStatus, LatestSpan, MAX_SPAN_BATCHES, SpanMode, SpanRange,
    SpanSettings, Spanning,
};

use crate::output::{Outcome, Output};
use crate::service::Service;
use crate::spans::{Rule, Run, most_witnesses};

const PERIOD: Duration = Duration::from_millis(250);

/// Have each run of a tenant's batches proved as one span, which settles for the gas of one proof.
///
/// The service keeps the witnesses, and this command keeps no state. So it can be killed at any
/// moment, and several can run at once. `relay --spans` posts the spans.
#[derive(clap::Args)]
pub struct Args {
    /// The most batches of a span.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=MAX_SPAN_BATCHES.into()))]
    size: u16,
    /// Seconds after its submission at which a batch stops waiting for more.
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    max_wait: u64,
    // It saves proving each batch twice, which is about half of the workers' time. Off, since a batch
    // then has no proof until its span does. Turn it on if nothing needs one sooner. See journal/spans.md.
    /// Give a batch no proof of its own. It waits for its span, and then its state is `spanned`.
    #[arg(long)]
    only: bool,
    /// The batch to start at, if spans were off [default: the first that is not published].
    #[arg(long, value_name = "BATCH")]
    from: Option<u64>,
    /// End a span before this batch, and stop once that is proved. The service still keeps later batches.
    #[arg(long, value_name = "BATCH")]
    until: Option<u64>,
    /// Turn spans off, and exit. Kept witnesses are deleted, and waiting batches get their own proofs.
    #[arg(long, conflicts_with_all = ["size", "max_wait", "only", "from", "until"])]
    off: bool,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let Args { size, max_wait, only, from, until, off, service } = args;
    let mode = match (off, only) {
        (true, _) => SpanMode::Off,
        (_, true) => SpanMode::Only,
        _ => SpanMode::Both,
    };
    let until = until.unwrap_or(u64::MAX);
    let rule = Rule { size, max_wait_ms: max_wait.saturating_mul(1000), until };
    service.call(async |client| {
        let state = client.set_spans(SpanSettings { mode, from }).await?;
        if off {
            return output.yes(state, "spans are off");
        }
        tracing::info!("spans go on from batch {}", state.next_batch);
        let (unreported, circuits) = (state.next_batch, BTreeMap::new());
        let mut spanner = Spanner { client, rule, output, unreported, circuits, ended_at: None };
        let mut said = String::new();
        loop {
            match spanner.step().await {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => said.clear(),
                Err(error) if !is_passing(&error) => return Err(error),
                Err(error) if said == error.to_string() => {}
                Err(error) => {
                    said = error.to_string();
                    tracing::warn!("trying again: {said}");
                }
            }
            tokio::time::sleep(PERIOD).await;
        }
    })
}

/// After a conflict the service is not as it was read, and the next step reads it again.
fn is_passing(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| {
        matches!(error, Error::Unreachable(_))
            || error.code().is_some_and(|it| it.is_transient() || it == ErrorCode::Conflict)
    })
}

struct Spanner {
    client: Client,
    rule: Rule,
    output: Output,
    /// The first batch whose span is news.
    unreported: u64,
    /// The most witnesses of a span, for each circuit so far.
    circuits: BTreeMap<Digest, u32>,
    /// A batch that had its proof at the last step. If it is not ready now, it was not kept.
    ended_at: Option<u64>,
}

impl Spanner {
    /// Submits the next span, if it is due.
    async fn step(&mut self) -> Result<Option<Outcome>> {
        let (ended_at, state) = (self.ended_at.take(), self.client.spanning().await?);
        if state.mode == SpanMode::Off {
            return self.output.no(state, "spans have been turned off").map(Some);
        }
        if self.is_under_way(&state) {
            return Ok(None);
        }
        let mut first = state.next_batch;
        let circuit = loop {
            if first >= self.rule.until {
                return Ok(Some(Outcome::Yes));
            }
            if let Some(ready) = state.ready.iter().find(|it| it.batch == first) {
                break ready.circuit;
            }
            match self.status(first).await?.map(|job| job.state) {
                Some(JobState::Skipped | JobState::Spanned) => first += 1,
                Some(JobState::Published) if ended_at == Some(first) => {
                    tracing::warn!("batch {first} was not kept, so it is a span by itself");
                    return self.submit(&state, SpanRange { first, last: first }).await;
                }
                other => {
                    self.ended_at = Some(first).filter(|_| other == Some(JobState::Published));
                    return Ok(None);
                }
            }
        };
        let run = self.rule.run_from(&state, first, self.most_witnesses(circuit).await?);
        let Run { batches, is_due } = run.expect("its first batch is ready");
        let next = batches.last + 1;
        let is_ended = is_due
            || ended_at == Some(next)
            || self.status(next).await?.is_some_and(|job| match job.state {
                JobState::Failed | JobState::Skipped | JobState::Spanned => true,
                JobState::Queued | JobState::Proving => job.circuit != Some(circuit),
                JobState::Proved | JobState::Published => {
                    self.ended_at = Some(next);
                    false
                }
            });
        if is_ended { self.submit(&state, batches).await } else { Ok(None) }
    }

    /// Reports the latest span, once it is proved.
    fn is_under_way(&mut self, state: &Spanning) -> bool {
        let Some(LatestSpan { span, batches: SpanRange { first, last }, job }) = &state.latest
        else {
            return false;
        };
        if *last >= state.next_batch {
            return job.as_ref().is_some_and(|job| job.state != JobState::Failed);
        }
        if *last >= self.unreported {
            self.unreported = last + 1;
            let json = json!({ "span": span, "first": first, "last": last });
            // Spans matter more than a closed pipe.
            drop(self.output.yes(json, format!("span {span} proves batches {first} to {last}")));
        }
        false
    }

    async fn submit(&self, state: &Spanning, batches: SpanRange) -> Result<Option<Outcome>> {
        let job = state.latest.as_ref().and_then(|latest| latest.job.as_ref());
        if let Some(JobStatus { batch: span, failure: Some(failure), .. }) = job {
            tracing::warn!(
                "span {span} is made again of fewer batches. It failed: {}",
                failure.reason
            );
        }
        let (span, first) = (state.next_span, batches.first);
        match self.client.submit_span(span, batches).await {
            // The circuit takes no new job, as when its setup is replaced.
            Err(error) if error.code() == Some(ErrorCode::Forbidden) && batches.last > first => {
                tracing::warn!("batch {first} is a span by itself: {error}");
                self.client.submit_span(span, SpanRange { first, last: first }).await?
            }
            submitted => submitted?,
        };
        Ok(None)
    }

    async fn status(&self, batch: u64) -> Result<Option<JobStatus>, Error> {
        match self.client.status(batch).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(None),
            job => job.map(Some),
        }
    }

    async fn most_witnesses(&mut self, circuit: Digest) -> Result<u32, Error> {
        if let Some(&most) = self.circuits.get(&circuit) {
            return Ok(most);
        }
        let info = self.client.circuits().await?.into_iter().find(|info| info.id == circuit);
        let unlisted =
            || ApiError::new(ErrorCode::Unavailable, format!("circuit {circuit} is not listed"));
        let info = info.ok_or_else(unlisted)?;
        if info.slots < self.rule.size {
            tracing::warn!(
                "circuit {circuit} has {} slots, and each further witness of a span costs more gas: \
                 register it with --witnesses",
                info.slots
            );
        }
        let most = most_witnesses(info.max_witnesses, info.public_inputs);
        self.circuits.insert(circuit, most);
        Ok(most)
    }
}

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use shardproof_client::{Client, Error};
use shardproof_digest::Digest;
use shardproof_protocol::api::{
    ErrorCode, JobStatus, LatestSpan, MAX_SPAN_BATCHES, SpanMode, SpanRange, SpanSettings, Spanning,
};

use crate::output::{Outcome, Output};
use crate::service::Service;
use crate::spans::{Due, Rule};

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
    /// The batch to start at, if spans were off [default: where they stopped, or at first the first
    /// batch that is not published].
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
        if let Some(from) = from.filter(|&from| from != state.next_batch) {
            tracing::warn!(
                "spans do not start at batch {from}: --from holds only after `span --off`, and never \
                 goes back into a proved span"
            );
        }
        let (unreported, circuits) = (state.next_batch, BTreeSet::new());
        let mut spanner = Spanner { client, rule, output, generation: state.generation, unreported, circuits };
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

/// After a conflict or a rewind, or if a batch or circuit is gone, the service is not as it was read.
/// The next step reads it again.
fn is_passing(error: &anyhow::Error) -> bool {
    use ErrorCode::{Conflict, Deleted, Forked, NotFound};
    let is_outdated = |code| matches!(code, Conflict | Deleted | Forked | NotFound);
    error.downcast_ref::<Error>().is_some_and(|error| {
        matches!(error, Error::Unreachable(_))
            || error.code().is_some_and(|it| it.is_transient() || is_outdated(it))
    })
}

struct Spanner {
    client: Client,
    rule: Rule,
    output: Output,
    /// The one that was last read.
    generation: u64,
    /// The first batch whose span is news.
    unreported: u64,
    /// Those whose slots have been looked at.
    circuits: BTreeSet<Digest>,
}

impl Spanner {
    /// Submits the next span, if it is due.
    async fn step(&mut self) -> Result<Option<Outcome>> {
        let state = self.client.spanning().await?;
        if state.mode == SpanMode::Off {
            return self.output.no(state, "spans have been turned off").map(Some);
        }
        if state.generation != std::mem::replace(&mut self.generation, state.generation) {
            self.unreported = self.unreported.min(state.next_batch);
        }
        self.report(&state);
        if let Some(ready) = state.ready.first() {
            self.check_slots(ready.circuit).await?;
        }
        match self.rule.step(state.next, &state.ready) {
            _ if state.next_batch >= self.rule.until => Ok(Some(Outcome::Yes)),
            Due::Stop => Ok(Some(Outcome::Yes)),
            Due::Wait => Ok(None),
            Due::Submit(batches) => self.submit(&state, batches).await,
        }
    }

    /// Reports the latest span, once it is proved.
    fn report(&mut self, state: &Spanning) {
        if let Some(LatestSpan { span, batches: SpanRange { first, last }, .. }) = state.latest
            && (self.unreported..state.next_batch).contains(&last)
        {
            self.unreported = last + 1;
            let json = json!({ "span": span, "first": first, "last": last });
            // Spans matter more than a closed pipe.
            drop(self.output.yes(json, format!("span {span} proves batches {first} to {last}")));
        }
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
        if state.ready.iter().all(|it| it.batch != first) {
            tracing::warn!("batch {first} was not kept, so it is a span by itself");
        }
        let client = self.client.in_generation(state.generation);
        match client.submit_span(span, batches).await {
            // The circuit takes no new job, as when its setup is replaced.
            Err(error) if error.code() == Some(ErrorCode::Forbidden) && batches.last > first => {
                tracing::warn!("batch {first} is a span by itself: {error}");
                client.submit_span(span, SpanRange { first, last: first }).await?
            }
            submitted => submitted?,
        };
        Ok(None)
    }

    async fn check_slots(&mut self, circuit: Digest) -> Result<(), Error> {
        if !self.circuits.contains(&circuit)
            && let Some(info) = self.client.circuits().await?.iter().find(|it| it.id == circuit)
            && self.circuits.insert(circuit)
            && info.slots < self.rule.size
        {
            tracing::warn!(
                "circuit {circuit} has {} slots, and each further witness of a span costs more gas: \
                 more take `register --witnesses {}`, and the smallest circuits get fewer even so",
                info.slots,
                self.rule.size
            );
        }
        Ok(())
    }
}

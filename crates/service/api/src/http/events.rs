//! A tenant's jobs as server-sent events.
//!
//! The stream carries states, not history: a job that changes twice between two reads gives one
//! event. So it needs no log, and resuming is reading again from the first unfinished batch.

use std::collections::BTreeMap;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{StreamExt, future::try_join, stream};
use serde::Deserialize;
use shardproof_coordinator::{Leader, records::Lineage};
use shardproof_protocol::api::{ApiError, ErrorCode, JobList, JobState, JobStatus};
use tokio::sync::watch;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::auth::{Viewed, Whose};
use super::{Api, batches::MAX_JOBS, body::SMALL_ANSWER, error::Answer, error::refuse};
use crate::intake::Allowance;

/// Of an event that waits to be sent, without the reason of a failure.
const EVENT_BYTES: usize = 512;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(follow_jobs))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Start {
    /// The first batch to report. By default, the first that is neither published nor skipped.
    /// A `Last-Event-ID` header takes its place.
    from: Option<u64>,
}

/// Follow jobs as they change
///
/// Each event is named `job`, and its data is a JobStatus. Batches are reported as published or
/// skipped once each, and in order. The stream ends when the leader changes, or before a batch that
/// cannot be read, with a comment that says why. Reconnect with `Last-Event-ID`. That is refused if
/// the batch still cannot be read, and as `forked` after a restore or a rewind.
#[utoipa::path(get, path = "/v1/events", tag = "jobs", params(Start, Whose),
    responses((status = OK, body = String, content_type = "text/event-stream",
        description = "Server-sent events")))]
async fn follow_jobs(
    State(api): State<Api>,
    Viewed(tenant): Viewed,
    Query(Start { from }): Query<Start>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let leader = api.node.leader()?;
    let changes = leader.changes(&tenant).await?;
    let suffix = suffix(&leader, leader.lineage(&tenant).await?).await?;
    let last = headers.get("last-event-id").and_then(|id| id.to_str().ok());
    let resumed = last.filter(|id| !id.is_empty()).map(|id| resume(id, &suffix)).transpose()?;
    let from = resumed.or(from).unwrap_or(leader.jobs(&tenant, None, 1).await?.next_batch);
    let allowance = api.intake.allowances.of(&tenant);
    let (reported, goes_on) = (BTreeMap::new(), Ok(()));
    let mut follower = Follower { leader, tenant, changes, from, suffix, reported, goes_on };
    // An id with no data is no event, but a follower that hears nothing else resumes from it.
    let start = stream::iter([Ok(follower.place())]);
    // This is read before the answer begins, while a failure can still be its status.
    let first = stream::iter(unread(&allowance, follower.news().await?)?);
    let later = stream::try_unfold((follower, allowance), |(mut follower, allowance)| async {
        follower.changed().await?;
        let events = unread(&allowance, follower.news().await?)?;
        Ok(Some((events, (follower, allowance))))
    });
    let later = later.flat_map(|events| match events {
        Ok(events) => stream::iter(events).left_stream(),
        Err(error) => stream::iter([last_words(&error)]).right_stream(),
    });
    Ok(Sse::new(start.chain(first).chain(later)).keep_alive(KeepAlive::default()))
}

/// A comment, since a follower may take the data of any event for a job.
fn last_words(error: &ApiError) -> Result<Event, axum::Error> {
    Ok(Event::default().comment(serde_json::to_string(error).map_err(axum::Error::new)?))
}

/// Many events count against their tenant until the last is sent. If there is no room the stream
/// ends, and its follower resumes it.
fn unread(
    allowance: &Allowance,
    news: Vec<(Event, JobStatus)>,
) -> Result<impl Iterator<Item = Result<Event, axum::Error>> + use<>, ApiError> {
    let size = |job: &JobStatus| EVENT_BYTES + job.failure.as_ref().map_or(0, |it| it.reason.len());
    let bytes = news.iter().map(|(_, job)| size(job) as u64).sum();
    let room = (bytes > SMALL_ANSWER).then(|| allowance.room_for_unread(bytes)).transpose()?;
    Ok(news.into_iter().map(move |(place, job)| {
        let _until_the_last = &room;
        place.event("job").json_data(job)
    }))
}

/// What the ids of the tenant's events end in: after a restore or a rewind, the history.
async fn suffix(leader: &Leader, lineage: Lineage) -> Result<String, ApiError> {
    let history = leader.history(&lineage).await?;
    Ok(if history == leader.deployment { String::new() } else { format!("@{history}") })
}

fn forked() -> ApiError {
    let why = "the service was restored or the tenant has rewound, so batch numbers may be used \
               again: start over with `from`";
    ApiError::new(ErrorCode::Forked, why)
}

/// The batch that an id names, if it is of this history.
fn resume(id: &str, suffix: &str) -> Answer<u64> {
    let (batch, theirs) = id.split_at(id.find('@').unwrap_or(id.len()));
    let unknown = |_| refuse(ErrorCode::BadRequest, "Last-Event-ID is not the id of an event");
    let batch = batch.parse().map_err(unknown)?;
    Ok((theirs == suffix).then_some(batch).ok_or_else(forked)?)
}

struct Follower {
    leader: Leader,
    tenant: String,
    changes: watch::Receiver<()>,
    /// Every batch before this has had its last event.
    from: u64,
    /// What its ids end in.
    suffix: String,
    /// The state and run of each later batch, as last reported.
    reported: BTreeMap<u64, (JobState, u32)>,
    /// An error if the last read stopped short.
    goes_on: Result<(), ApiError>,
}

impl Follower {
    fn place(&self) -> Event {
        Event::default().id(format!("{}{}", self.from, self.suffix))
    }

    async fn changed(&mut self) -> Result<(), ApiError> {
        self.goes_on.clone()?;
        let ended = |_| ApiError::new(ErrorCode::NotLeader, "this coordinator has stopped leading");
        self.changes.changed().await.map_err(ended)
    }

    async fn news(&mut self) -> Result<Vec<(Event, JobStatus)>, ApiError> {
        let (leader, tenant) = (&self.leader, &self.tenant);
        let read = |lineage| {
            try_join(leader.marked_jobs(tenant, Some(self.from), MAX_JOBS), suffix(leader, lineage))
        };
        let ((JobList { next_batch, jobs }, is_whole), suffix) =
            leader.in_one_generation(tenant, read).await?;
        if suffix != self.suffix {
            return Err(forked());
        }
        if jobs.is_empty() {
            return is_whole.map(|()| Vec::new());
        }
        self.goes_on = is_whole;
        if jobs.len() == MAX_JOBS && self.from < next_batch {
            self.changes.mark_changed();
        }
        let mut events = Vec::new();
        for job in jobs {
            let now = (job.state, job.tries);
            let is_news = if job.batch < next_batch {
                self.from = job.batch + 1;
                self.reported.remove(&job.batch);
                true
            } else {
                // A skip is reported when its turn comes, like a proof.
                !matches!(job.state, JobState::Skipped | JobState::Spanned)
                    && self.reported.insert(job.batch, now) != Some(now)
            };
            if is_news {
                events.push((self.place(), job));
            }
        }
        Ok(events)
    }
}

#[cfg(test)]
mod tests {
    use shardproof_coordinator::ledger::status_of;
    use shardproof_coordinator::records::{Cause, JobRecord, Stage};
    use shardproof_slicing::Slicer;

    use super::*;
    use crate::intake::Allowances;

    #[test]
    fn events_count_against_their_tenant_until_they_are_read() {
        let eve = Allowances::new(Slicer::new(1.try_into().unwrap()), 0).of("eve");
        let stage = Stage::Failed(Cause::MalformedWitness.with("x".repeat(2800)));
        let job = status_of("eve", 0, &JobRecord { stage, ..JobRecord::blank(None, 0, 0) }, 0);
        let stream = |events| unread(&eve, vec![(Event::default(), job.clone()); events]).ok();
        let mut stalled = Vec::from_iter((0..100).map_while(|_| stream(MAX_JOBS)));
        assert_eq!(stalled.len(), 40);
        assert!(stream(1).is_some(), "a follower that keeps up is not affected");
        assert_eq!(stalled.pop().unwrap().count(), MAX_JOBS);
        assert!(stream(MAX_JOBS).is_some());
    }
}

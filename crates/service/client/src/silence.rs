//! Ending a try on a connection that has gone silent, and no try that is merely slow.
//!
//! A proxy can keep one connection open for ever while it serves all others, so probes do not show it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyDataStream;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Request};
use tokio::time::{Instant, sleep_until};

/// Each overrun doubles the next try's limit, so many times at most.
const DOUBLINGS: u32 = 5;
/// A body is handed to the connection in such pieces, each of which shows that it moves.
const PIECE_BYTES: usize = 64 << 10;

/// When bytes of a try last moved.
#[derive(Clone)]
pub(crate) struct Pulse(Arc<Mutex<Instant>>);

impl Pulse {
    /// It beats as the request's body is taken.
    pub fn of(request: &mut Request) -> Self {
        let pulse = Self(Arc::new(Instant::now().into()));
        let is_large = |body: &mut Body| body.as_bytes().is_none_or(|it| it.len() > PIECE_BYTES);
        if let Some(body) = request.body_mut().take_if(is_large) {
            if let Some(bytes) = body.as_bytes() {
                request.headers_mut().insert(CONTENT_LENGTH, bytes.len().into());
            }
            let split = |bytes: Bytes| {
                let length = bytes.len();
                let piece = move |at| Ok(bytes.slice(at..length.min(at + PIECE_BYTES)));
                stream::iter((0..length).step_by(PIECE_BYTES).map(piece))
            };
            let pieces = BodyDataStream::new(body).map_ok(split).try_flatten();
            let beating = pulse.clone();
            let beat = move |_: &reqwest::Result<Bytes>| beating.beat();
            *request.body_mut() = Some(Body::wrap_stream(pieces.inspect(beat)));
        }
        pulse
    }

    pub fn beat(&self) {
        *self.0.lock().expect("no holder panics") = Instant::now();
    }

    /// Ends once nothing has moved for so long.
    pub async fn missing_for(&self, limit: Duration) {
        let end = || *self.0.lock().expect("no holder panics") + limit;
        while Instant::now() < end() {
            sleep_until(end()).await;
        }
    }
}

/// How long each call may be silent. The service works for minutes on some before it answers.
pub(crate) struct Silences {
    first_limit: Duration,
    /// Of each path whose last try overran, how many did in a row.
    overruns: Mutex<HashMap<String, u32>>,
    /// When a try last overran that may only have needed more time.
    excused: Mutex<Option<Instant>>,
}

impl Silences {
    pub fn new(first_limit: Duration) -> Self {
        Self { first_limit, overruns: Mutex::default(), excused: Mutex::default() }
    }

    pub fn limit(&self, path: &str) -> Duration {
        self.first_limit.saturating_mul(1 << self.overruns().get(path).map_or(0, |it| *it))
    }

    pub fn overran(&self, path: &str, may_be_long: bool) {
        let mut overruns = self.overruns();
        let count = overruns.entry(path.into()).or_default();
        if *count < DOUBLINGS {
            *count += 1;
            if may_be_long {
                *self.excused.lock().expect("no holder panics") = Some(Instant::now());
            }
        }
    }

    pub fn answered(&self, path: &str) {
        self.overruns().remove(path);
    }

    /// Patience runs from here at the earliest.
    pub fn excused(&self) -> Option<Instant> {
        *self.excused.lock().expect("no holder panics")
    }

    fn overruns(&self) -> MutexGuard<'_, HashMap<String, u32>> {
        self.overruns.lock().expect("no holder panics")
    }
}

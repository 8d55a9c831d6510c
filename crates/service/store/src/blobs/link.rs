//! The HTTP client under the S3 library. It tells what the library hides: how a request is getting
//! on, and who ended it.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use reqwest::RequestBuilder;
use reqwest::header::{CONTENT_LENGTH, HeaderMap};

use super::repeating::{Change, Repeats};
use crate::progress::RequestProgress;

const GARAGE_NODES: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// One stall of the bucket opens dozens of connections, which steady use never needs again.
const LONGEST_IDLE: Duration = Duration::from_secs(15);
/// A write is handed to its socket in pieces, to see it move.
const PIECE_BYTES: usize = 64 << 10;

tokio::task_local! {
    static METERED: (Arc<RequestProgress>, Option<Arc<Change>>);
    static HEARD: Cell<Heard>;
}

/// Counts all that `requests` move as `progress`. If they are `repeatable`, that says what they change.
pub(super) async fn metered<F: Future>(
    progress: &Arc<RequestProgress>,
    repeatable: Option<Change>,
    requests: F,
) -> F::Output {
    METERED.scope((progress.clone(), repeatable.map(Arc::new)), requests).await
}

/// What a failed request says of its blob.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Heard {
    /// The endpoint was not reached, is busy, gave up waiting, or does not know us.
    Nothing,
    /// The endpoint failed the request itself, so it may be the blob's fault.
    Failure,
    /// Our Garage has asked each of its nodes, and none has a sound copy of one of the blob's blocks.
    Loss,
}

pub(super) async fn heard<F: Future>(request: F) -> (F::Output, Heard) {
    let both = async { (request.await, HEARD.with(Cell::get)) };
    HEARD.scope(Cell::new(Heard::Nothing), both).await
}

#[derive(Clone)]
pub(super) struct Link {
    pub(super) client: reqwest::Client,
    pub(super) repeats: Arc<Repeats>,
    builder: Arc<dyn Fn() -> reqwest::ClientBuilder + Send + Sync>,
    /// It keeps no connection, since whatever has cut one may have cut all that are idle.
    for_repeats: Arc<OnceLock<reqwest::Client>>,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.client.fmt(to)
    }
}

impl Link {
    /// A node of our Garage answers from its own disk. If we have too few `endpoints` to ask each
    /// node, we have it ask its peers. Other stores ignore that header.
    pub(super) fn new(authorities: &[u8], endpoints: usize) -> reqwest::Result<Self> {
        let mut headers = HeaderMap::new();
        if endpoints < GARAGE_NODES {
            headers.insert("x-shardproof-majority", 1.into());
        }
        let authorities = reqwest::Certificate::from_pem_bundle(authorities)?;
        let builder = Arc::new(move || {
            let builder = reqwest::Client::builder()
                .default_headers(headers.clone())
                .tls_certs_merge(authorities.clone())
                .connect_timeout(CONNECT_TIMEOUT)
                .pool_idle_timeout(LONGEST_IDLE)
                .user_agent("shardproof")
                .http1_only();
            builder.no_gzip().no_brotli().no_zstd().no_deflate()
        });
        let (repeats, for_repeats) = <_>::default();
        Ok(Self { client: builder().build()?, repeats, builder, for_repeats })
    }

    /// It is made when it is first needed, since that reads the system's certificates.
    fn for_repeats(&self) -> &reqwest::Client {
        let build = || (self.builder)().pool_max_idle_per_host(0).build();
        self.for_repeats.get_or_init(|| build().unwrap_or_else(|_| self.client.clone()))
    }
}

impl HttpConnector for Link {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Link {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (progress, change) = METERED.try_with(Clone::clone).ok().unzip();
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let send = |client: &reqwest::Client| {
            let request = client.request(head.method.clone(), head.uri.to_string());
            with_body(request.headers(head.headers.clone()), &body, progress.as_ref()).send()
        };
        let response = match progress.as_deref().zip(change.flatten()) {
            Some(request) => {
                let again = || send(self.for_repeats());
                self.repeats.race(request, body.len(), send(&self.client), again).await
            }
            None => send(&self.client).await,
        };
        let _ = HEARD.try_with(|it| it.set(Heard::of(&response)));
        // Amazon's S3 says 503 to a caller that should slow down, and most others say 429.
        let is_throttled =
            response.as_ref().is_ok_and(|it| matches!(it.status().as_u16(), 429 | 503));
        progress.iter().for_each(|progress| progress.is_throttled.store(is_throttled, Relaxed));
        let (mut head, body) = http::Response::from(response.map_err(broken)?).into_parts();
        head.headers = legible(&head.headers);
        let pieces = body.into_data_stream().map_err(broken).map_ok(move |piece| {
            progress.iter().for_each(|progress| progress.received(piece.len()));
            http_body::Frame::data(piece)
        });
        let body = HttpResponseBody::new(http_body_util::StreamBody::new(pieces));
        Ok(HttpResponse::from_parts(head, body))
    }
}

fn with_body(
    request: RequestBuilder,
    body: &Bytes,
    progress: Option<&Arc<RequestProgress>>,
) -> RequestBuilder {
    // The connection may outlive the request.
    let Some(progress) = progress.filter(|_| body.len() > PIECE_BYTES).map(Arc::downgrade) else {
        return request.body(body.clone());
    };
    let pieces = Vec::from_iter(body.chunks(PIECE_BYTES).map(|it| body.slice_ref(it)));
    let pieces = stream::iter(pieces).map(move |piece| {
        progress.upgrade().inspect(|progress| progress.sent(piece.len()));
        Ok::<_, HttpError>(piece)
    });
    let length = HeaderMap::from_iter([(CONTENT_LENGTH, body.len().into())]);
    request.headers(length).body(reqwest::Body::wrap_stream(pieces))
}

impl Heard {
    fn of(response: &reqwest::Result<reqwest::Response>) -> Self {
        match response {
            Ok(it) if it.headers().contains_key("x-shardproof-lost-block") => Self::Loss,
            Ok(it) if matches!(it.status().as_u16(), 300..=399 | 401 | 403 | 408 | 429 | 502..) => {
                Self::Nothing
            }
            Err(it) if it.is_builder() || it.is_connect() || it.is_timeout() => Self::Nothing,
            _ => Self::Failure,
        }
    }
}

/// Whoever has a URL for writing a blob can store headers with it, and the library refuses a blob
/// for a header that is not ASCII, although we use none of them.
fn legible(headers: &HeaderMap) -> HeaderMap {
    let legible = headers.iter().filter(|(_, value)| value.to_str().is_ok());
    legible.map(|(name, value)| (name.clone(), value.clone())).collect()
}

/// The library repeats nothing, so it needs no kind.
fn broken(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error.without_url())
}

#[cfg(test)]
#[tokio::test]
async fn a_connection_that_is_no_longer_used_is_closed_within_half_a_minute() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, link) = (format!("http://{}", listener.local_addr().unwrap()), Link::new(&[], 1));
    let answer = async {
        let mut socket = listener.accept().await.unwrap().0;
        socket.read_u8().await.unwrap();
        socket.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
        socket
    };
    let (mut socket, answered) =
        tokio::join!(answer, link.as_ref().unwrap().client.get(url).send());
    answered.unwrap().bytes().await.unwrap();
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(31)).await;
    tokio::time::resume();
    let mut rest = Vec::new();
    let closed = tokio::time::timeout(Duration::from_secs(30), socket.read_to_end(&mut rest));
    closed.await.expect("it is still open").unwrap();
}

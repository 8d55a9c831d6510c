//! Bodies in and out, bounded in size and in time.

use std::{convert::Infallible, mem, time::Duration};

use async_trait::async_trait;
use axum::body::{Body, BodyDataStream, HttpBody, to_bytes};
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use serde::de::{DeserializeOwned, Error};
use shardproof_protocol::api::{ApiError, ErrorCode};
use tokio::time::timeout;

use super::error::{Answer, Refused, refuse};
use super::{Api, auth::Tenant};
use crate::intake::{BodyPermit, Incoming, Pieces};

/// Enough for 200,000 public inputs, or the names of 100,000 slices.
const MAX_JSON_BYTES: u64 = 16 << 20;
/// A list of empty strings takes this many times its length once it is parsed.
const PARSED_GROWTH: u64 = 8;
/// A connection holds one answer at a time, so the limit on connections bounds these.
pub const SMALL_ANSWER: u64 = 32 << 10;
const STALL: Duration = Duration::from_secs(30);
const LINGER: Duration = Duration::from_secs(60);

/// Bytes in a format of their own, for the OpenAPI document.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(#[expect(dead_code, reason = "only its schema is used")] Vec<u8>);

struct RequestBody(BodyDataStream);

#[async_trait]
impl Pieces for RequestBody {
    async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
        let broke = |why: String| ApiError::new(ErrorCode::Unavailable, format!("the body {why}"));
        let piece = timeout(STALL, self.0.next()).await.map_err(|_| broke("stalled".into()))?;
        piece.transpose().map_err(|error| broke(format!("broke off: {error}")))
    }
}

/// Closing a socket with bytes unread resets it, and the caller would lose the answer that says
/// why they were not wanted.
impl Drop for RequestBody {
    fn drop(&mut self) {
        let mut rest = mem::replace(&mut self.0, Body::empty().into_data_stream());
        if !rest.is_end_stream() {
            tokio::spawn(timeout(
                LINGER,
                async move { while let Some(Ok(_)) = rest.next().await {} },
            ));
        }
    }
}

impl<S: Sync> FromRequest<S> for Incoming {
    type Rejection = Infallible;

    async fn from_request(request: Request, _: &S) -> Result<Self, Infallible> {
        let body = request.into_body();
        let announced = body.size_hint().exact();
        Ok(Self::new(RequestBody(body.into_data_stream()), announced))
    }
}

/// A tenant's JSON body, whatever its content type says, and its share of the tenant's allowance.
pub struct JsonBody<T>(pub T, pub BodyPermit);

impl<T: DeserializeOwned> FromRequest<Api> for JsonBody<T> {
    type Rejection = Refused;

    async fn from_request(request: Request, api: &Api) -> Answer<Self> {
        let JsonText(json, memory) = JsonText::from_request(request, api).await?;
        Ok(Self(parsed(&json)?, memory))
    }
}

/// The same, before it is parsed.
pub struct JsonText(pub Bytes, pub BodyPermit);

impl FromRequest<Api> for JsonText {
    type Rejection = Refused;

    async fn from_request(request: Request, api: &Api) -> Answer<Self> {
        let (mut parts, body) = request.into_parts();
        let Tenant(tenant) = Tenant::from_request_parts(&mut parts, api).await?;
        let bytes = body.size_hint().exact().unwrap_or(MAX_JSON_BYTES + 1);
        let Ok(mut body) = Incoming::from_request(Request::from_parts(parts, body), api).await;
        body.limit(MAX_JSON_BYTES, "a JSON body")?;
        let room = api.intake.allowances.of(&tenant).transfers;
        let (json, memory) = room.receive(bytes, PARSED_GROWTH, &mut body).await?;
        Ok(Self(json, memory))
    }
}

/// A large answer in JSON counts against its caller until it has been read. It is made already, so
/// if there is no room it cannot wait, and is refused.
pub async fn count_answer(State(api): State<Api>, call: Request, next: Next) -> Response {
    let token = api.holders.token(call.headers());
    let answer = next.run(call).await;
    let is_json = answer.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    let is_large = answer.body().size_hint().exact().is_some_and(|bytes| bytes > SMALL_ANSWER);
    let Some(token) = token.filter(|_| is_json && is_large) else { return answer };
    let (parts, body) = answer.into_parts();
    let json = to_bytes(body, usize::MAX).await.expect("it is in memory");
    match api.intake.allowances.of(token.caller.account()).unread(json) {
        Ok(counted) => Response::from_parts(parts, counted.into()),
        Err(refusal) => Refused(refusal).into_response(),
    }
}

/// Reads a JSON body of at most so many bytes.
pub async fn strict_json<T: DeserializeOwned>(mut body: Incoming, most: u64) -> Answer<T> {
    body.limit(most, "a JSON body")?;
    parsed(&body.take(most as usize + 1).await?)
}

fn parsed<T: DeserializeOwned>(json: &[u8]) -> Answer<T> {
    parse_strictly(encoding_rs::UTF_8.decode(json).0.as_bytes())
        .map_err(|error| refuse(ErrorCode::BadRequest, format!("bad JSON body: {error}")))
}

/// Refuses a field that `T` does not have, at any depth.
fn parse_strictly<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let (mut parser, mut unknown) = (serde_json::Deserializer::from_slice(json), None);
    let value = serde_ignored::deserialize(&mut parser, |field| {
        unknown.get_or_insert_with(|| field.to_string());
    })?;
    parser.end()?;
    unknown.map_or(Ok(value), |field| Err(Error::custom(format!("unknown field `{field}`"))))
}

//! The market's counter, which [`Counter`](crate::Counter) calls. It needs no token: a ticket is useless
//! without its worker's key, pay goes only to the owner, and a vote is signed.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use shardproof_protocol::{Address, Ticket};

use super::{Market, locked};
use crate::{Pay, Vote};

/// No vote comes near it.
const MAX_BODY_BYTES: usize = 16 << 10;

type Answer<T> = Result<Json<T>, (StatusCode, String)>;

pub(super) fn routes(market: Arc<Market>) -> Router {
    Router::new()
        .route("/v1/tickets/{worker}", get(ticket))
        .route("/v1/pay/{worker}", get(pay))
        .route("/v1/votes", post(vote))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(market.clone())
        .merge(market.exchange.clone().routes())
}

async fn ticket(State(market): State<Arc<Market>>, Path(worker): Path<Address>) -> Answer<Ticket> {
    market.ticket(worker).map(Json).map_err(|error| (StatusCode::FORBIDDEN, error.to_string()))
}

async fn pay(State(market): State<Arc<Market>>, Path(worker): Path<Address>) -> Answer<Pay> {
    let unavailable = |why: String| (StatusCode::SERVICE_UNAVAILABLE, why);
    let behind = "its books are catching up with the contract; try again after its next post";
    let sheet = market.view().sheet.clone().ok_or_else(|| unavailable(behind.into()))?;
    let earned = market.books.earned_by(worker).map_err(|error| unavailable(error.to_string()))?;
    let (posted, path) = sheet.line(worker).unwrap_or_default();
    Ok(Json(Pay { earned, posted, path }))
}

async fn vote(State(market): State<Arc<Market>>, Json(vote): Json<Vote>) -> Answer<()> {
    if !market.terms.judges.contains(&vote.judge) || !vote.is_sound() {
        return Err((
            StatusCode::FORBIDDEN,
            "that is no judge's vote against a signed reply".into(),
        ));
    }
    let view = market.view();
    if view.workers.get(&vote.charge.worker).is_some_and(|it| it.takes_votes(view.block.time)) {
        locked(&market.exchange.ballots).add(vote);
    }
    Ok(Json(()))
}

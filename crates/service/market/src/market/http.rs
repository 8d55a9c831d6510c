//! The market's counter, which [`MarketClient`](crate::MarketClient) calls. It needs no token: a ticket is useless
//! without its worker's key, pay goes only to the owner, and votes and payslips are signed.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use shardproof_protocol::{Address, Id, SignedNote, Ticket};

use super::{Market, locked};
use crate::client::Reminder;
use crate::{Pay, Standing, Vote, Worker};

/// No vote comes near it.
const MAX_BODY_BYTES: usize = 16 << 10;
/// One worker may have every line of a receipt.
const MAX_PAYSLIP_BYTES: usize = 4 << 20;
const BEHIND: &str = "its books are catching up with the contract; try again after its next post";

type Answer<T> = Result<Json<T>, (StatusCode, String)>;

pub(super) fn routes(market: Arc<Market>) -> Router {
    Router::new()
        .route("/v1/tickets/{worker}", get(ticket))
        .route("/v1/pay/{worker}", get(pay))
        .route("/v1/runs/{worker}", post(runs))
        .route("/v1/payslips", post(payslip).layer(DefaultBodyLimit::max(MAX_PAYSLIP_BYTES)))
        .route("/v1/votes", post(vote))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(market.clone())
        .merge(market.exchange.clone().routes())
}

async fn ticket(State(market): State<Arc<Market>>, Path(worker): Path<Address>) -> Answer<Ticket> {
    market.ticket(worker).map(Json).map_err(|error| (StatusCode::FORBIDDEN, error.to_string()))
}

async fn pay(State(market): State<Arc<Market>>, Path(worker): Path<Address>) -> Answer<Pay> {
    let sheet = market.view().sheet.clone().ok_or_else(|| unavailable(BEHIND))?;
    let earned = market.books.earned_by(worker).map_err(unavailable)?;
    let (posted, path) = sheet.line(worker).unwrap_or_default();
    Ok(Json(Pay { earned, posted, path }))
}

async fn runs(
    State(market): State<Arc<Market>>,
    Path(worker): Path<Address>,
    Json(runs): Json<Vec<Id>>,
) -> Answer<BTreeMap<Id, Option<u64>>> {
    // The contract pays only a key that was staked.
    let Some(standing) = market.view().workers.get(&worker).map(Worker::standing) else {
        return Ok(Json(BTreeMap::new()));
    };
    let mut counted = market.books.counted(worker, &runs).map_err(unavailable)?;
    // A restore may have lost its verdict. A run that is counted is owed nothing for unchecked answers.
    if matches!(standing, Standing::Accused | Standing::Slashed) {
        runs.into_iter().for_each(|run| _ = counted.entry(run).or_insert(Some(0)));
    }
    Ok(Json(counted))
}

/// If the books lacked it, the answer is the least time between two posts, in seconds.
async fn payslip(
    State(market): State<Arc<Market>>,
    Json(Reminder { payslip, accepted }): Json<Reminder>,
) -> Answer<Option<u64>> {
    let is_signed =
        |it: &SignedNote| market.config.signers.contains(&it.signer) && it.is_by(it.signer);
    if !market.view().workers.contains_key(&payslip.note.worker) || !is_signed(&payslip) {
        return Ok(Json(None));
    }
    if market.books.prices_after(market.view().payroll.root).map_err(unavailable)?.is_none() {
        return Err(unavailable(BEHIND));
    }
    let accepted = accepted.filter(is_signed).map(|it| it.note);
    let is_news = market.books.recover(&payslip.note, accepted.as_ref()).map_err(unavailable)?;
    Ok(Json(is_news.then_some(market.config.pay_every.as_secs())))
}

fn unavailable(why: impl ToString) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, why.to_string())
}

async fn vote(State(market): State<Arc<Market>>, Json(vote): Json<Vote>) -> Answer<()> {
    if !market.terms.judges.contains(&vote.judge) || !vote.is_sound() {
        return Err((
            StatusCode::FORBIDDEN,
            "that is no judge's vote against a signed reply".into(),
        ));
    }
    let Some(vote) = vote.fit(&market.terms) else {
        let why = "that vote is not for this contract; upgrade the judge, and check its --contract";
        return Err((StatusCode::FORBIDDEN, why.into()));
    };
    let view = market.view();
    if view.workers.get(&vote.charge.worker).is_some_and(|it| it.takes_votes(view.block.time)) {
        locked(&market.exchange.ballots).add(vote);
    }
    Ok(Json(()))
}

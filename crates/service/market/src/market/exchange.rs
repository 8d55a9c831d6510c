//! Carries [pleas](crate::plea) and sealed pieces between judges. It holds one of each for a judge,
//! in memory, so an asker repeats its plea until the piece has come.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Path, State};
use axum::http::{StatusCode, request::Parts};
use axum::routing::{get, put};
use axum::{Json, Router};
use shardproof_digest::Digest;
use shardproof_protocol::Address;

use super::{ballots::Ballots, locked};
use crate::plea::{Holding, Pass, Plea, SEALED_BYTES};
use crate::unix_seconds;

/// What the judges have left with the market.
pub(crate) struct Exchange {
    contract: Address,
    panel: Vec<Address>,
    pub(crate) ballots: Mutex<Ballots>,
    /// By asker. The bytes are empty until the holder has answered.
    pleas: Mutex<BTreeMap<Address, (Plea, Bytes)>>,
}

impl Exchange {
    pub(crate) fn new(contract: Address, panel: Vec<Address>) -> Arc<Self> {
        Arc::new(Self { contract, panel, ballots: Mutex::default(), pleas: Mutex::default() })
    }

    pub(crate) fn routes(self: Arc<Self>) -> Router {
        Router::new()
            .route("/v1/holdings", get(holdings))
            .route("/v1/pleas", get(pleas).post(plead))
            .route("/v1/pleas/{name}", put(answer))
            .layer(DefaultBodyLimit::max(SEALED_BYTES))
            .with_state(self)
    }
}

/// A caller with a judge's pass.
struct Judge(Address);

impl FromRequestParts<Arc<Exchange>> for Judge {
    type Rejection = (StatusCode, &'static str);

    async fn from_request_parts(
        parts: &mut Parts,
        exchange: &Arc<Exchange>,
    ) -> Result<Self, Self::Rejection> {
        let header = parts.headers.get(Pass::HEADER);
        let pass = header.and_then(|it| serde_json::from_slice::<Pass>(it.as_bytes()).ok());
        let bearer = pass.and_then(|it| it.bearer(exchange.contract, unix_seconds()));
        let refusal = "that is no judge's pass; check --contract and the clock";
        let judge = bearer.filter(|it| exchange.panel.contains(it));
        judge.map(Self).ok_or((StatusCode::FORBIDDEN, refusal))
    }
}

async fn holdings(
    State(exchange): State<Arc<Exchange>>,
    Judge(asker): Judge,
) -> Json<Vec<Holding>> {
    Json(locked(&exchange.ballots).lacked_by(asker))
}

async fn pleas(State(exchange): State<Arc<Exchange>>, Judge(holder): Judge) -> Json<Vec<Plea>> {
    let pleas = locked(&exchange.pleas);
    let open = pleas.values().filter(|(it, piece)| it.holding.holder == holder && piece.is_empty());
    Json(open.map(|(plea, _)| *plea).collect())
}

async fn plead(
    State(exchange): State<Arc<Exchange>>,
    Judge(asker): Judge,
    Json(plea): Json<Plea>,
) -> Bytes {
    let mut pleas = locked(&exchange.pleas);
    let earlier = pleas.remove(&asker).filter(|(earlier, _)| *earlier == plea);
    let piece = earlier.map(|(_, piece)| piece).unwrap_or_default();
    pleas.insert(asker, (plea, piece.clone()));
    piece
}

async fn answer(
    State(exchange): State<Arc<Exchange>>,
    Judge(holder): Judge,
    Path(name): Path<Digest>,
    sealed: Bytes,
) {
    for (plea, piece) in locked(&exchange.pleas).values_mut() {
        if plea.name() == name && plea.holding.holder == holder {
            *piece = sealed.clone();
        }
    }
}

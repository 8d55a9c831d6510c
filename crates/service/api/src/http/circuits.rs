//! Registering circuits and reading their keys.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use serde::Deserialize;
use shardproof_coordinator::sources;
use shardproof_digest::Digest;
use shardproof_protocol::api::{CircuitInfo, ErrorCode, KeyMaking, Registration};
use shardproof_prover::{ChunkKey, CutKey, Scheme};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::error::{Answer, refuse};
use super::{Api, auth::Tenant, body::Binary, poll::Wait, seen::Moment};
use crate::intake::{Incoming, Wishes, choose_cut, store_error};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(register, list_circuits))
        .routes(routes!(get_circuit, retire))
        .routes(routes!(get_key_making))
        .routes(routes!(get_verifying_key))
        .routes(routes!(get_best_chunk_size))
        .routes(routes!(get_cut_key))
        .routes(routes!(get_shard))
        .routes(routes!(get_sources))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Cut {
    /// Gates a chunk, a power of two. By default it suits the fleet when the file is first registered.
    /// Any other size gives another id, with the same verifying key.
    chunk_size: Option<u64>,
    /// The commitment scheme, `pst` or `powers`. By default that of the service's first setup. It cannot be changed.
    #[param(value_type = Option<String>)]
    scheme: Option<Scheme>,
    /// The most witnesses that a batch will have, up to 4,096. Under powers of tau they are stacked, as far
    /// as the setup reaches. Each number above 1 gives another id, and may give another verifying key.
    witnesses: Option<u16>,
    /// Up to so many of them share a slot, from 1 to 64. A proof that is so wide takes less CPU and more
    /// gas, which suits spans. It gives another id and another verifying key.
    width: Option<u8>,
}

impl From<Cut> for Wishes {
    fn from(Cut { chunk_size, scheme, witnesses, width }: Cut) -> Self {
        Self { scheme, chunk_size, witnesses, width }
    }
}

/// Register a circuit
///
/// The body is a .r1cs file or a generated circuit. Its hash is the circuit's id. Keys are
/// generated in the background: poll the circuit until it is ready. Sending a circuit again mends
/// its damaged keys.
#[utoipa::path(post, path = "/v1/circuits", tag = "circuits", params(Cut),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = Registration, description = "Received")))]
async fn register(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Query(cut): Query<Cut>,
    headers: HeaderMap,
    file: Incoming,
) -> Answer<Json<Registration>> {
    let (leader, token) = (api.node.leader()?, api.holders.token(&headers));
    let hash = token.as_ref().map(|token| token.hash.clone()).unwrap_or_default();
    let revoked = api.holders.revoked(token);
    Ok(Json(
        api.intake.registrar.register(&leader, &tenant, cut.into(), file, hash, revoked).await?,
    ))
}

/// Ask what decides a file's keys
///
/// `shardproof register` needs this to convert a .r1cs file as `keygen` does.
#[utoipa::path(get, path = "/v1/key-making", tag = "circuits",
    responses((status = OK, body = KeyMaking, description = "The setups, and the tenant's ids")))]
async fn get_key_making(State(api): State<Api>, Tenant(tenant): Tenant) -> Answer<Json<KeyMaking>> {
    Ok(Json(api.intake.key_making(&tenant).await?))
}

/// List the circuits that are ready
#[utoipa::path(get, path = "/v1/circuits", tag = "circuits",
    responses((status = OK, body = Vec<CircuitInfo>, description = "The tenant's circuits")))]
async fn list_circuits(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
) -> Answer<Json<Vec<CircuitInfo>>> {
    Ok(Json(api.intake.registrar.list(&api.node.leader()?, &tenant).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Check {
    // It finds a lost key before a job needs it. Off, since it reads every key: with 89 MB of them,
    // `register` went from about 20 ms to 51 to 68. Turn it on to learn whether the file must be
    // sent again, as `register` does. See journal/damaged-blobs.md.
    /// Read all the circuit's keys, and give `not_found` if one is lost that only its file can mend.
    /// Answer for the circuit that sending the file with these parameters would give, whose id may be another.
    #[serde(default)]
    #[param(required = false)]
    check: bool,
}

/// Follow a registration
///
/// A file that was refused gives `bad_request` with the reason. `not_found` after a registration
/// means that the leader changed before it was done: send the file again.
#[utoipa::path(get, path = "/v1/circuits/{circuit}", tag = "circuits",
    params(("circuit" = String, Path), Wait, Check, Cut),
    responses((status = OK, body = Registration, description = "Final when ready")))]
async fn get_circuit(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
    Query(wait): Query<Wait>,
    Query(Check { check }): Query<Check>,
    Query(cut): Query<Cut>,
) -> Answer<Json<Registration>> {
    let (leader, registrar) = (api.node.leader()?, &api.intake.registrar);
    let wishes = cut.into();
    let read = || match check {
        true => registrar.checked_status(&leader, &tenant, circuit, wishes).left_future(),
        false => registrar.status(&leader, &tenant, circuit, wait.is_asked()).right_future(),
    };
    let is_final = |read: &_| matches!(read, Ok(Registration::Ready(_)) | Err(_));
    Ok(Json(wait.until(registrar.endings(), read, is_final).await?))
}

/// Retire a circuit
///
/// It takes no more batches, and its place, proving keys and calculator are freed. Its verifying key
/// and its proofs stay. Registering the file again gives the same id and the same keys.
/// The answer is `conflict` while an open upload or an unproved batch has a witness for it.
#[utoipa::path(delete, path = "/v1/circuits/{circuit}", tag = "circuits",
    params(("circuit" = String, Path)),
    responses((status = OK, body = Vec<CircuitInfo>, description = "The circuits that are left")))]
async fn retire(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
    Moment(seen): Moment,
) -> Answer<Json<Vec<CircuitInfo>>> {
    let leader = api.node.leader()?;
    api.intake.allowances.of(&tenant).sequence_guard.pass(
        &leader,
        circuit.into(),
        seen.as_deref(),
    )?;
    leader.retire(&tenant, circuit).await?;
    Ok(Json(api.intake.registrar.list(&leader, &tenant).await?))
}

/// Fetch the key that proofs verify against
#[utoipa::path(get, path = "/v1/circuits/{circuit}/verifying-key", tag = "circuits",
    params(("circuit" = String, Path)),
    responses((status = OK, body = Binary, content_type = "application/octet-stream",
        description = "The file that `shardproof verify --key` reads")))]
async fn get_verifying_key(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
) -> Answer<Vec<u8>> {
    let leader = api.node.leader()?;
    let key = leader.circuit(&tenant, circuit).await;
    Ok(leader.or_retired(&tenant, circuit, key).await?.verifying.to_bytes())
}

/// Ask which chunk size suits the fleet now
///
/// To follow the fleet, register the file again with this size, and give later batches the new id.
#[utoipa::path(get, path = "/v1/circuits/{circuit}/best-chunk-size", tag = "circuits",
    params(("circuit" = String, Path)),
    responses((status = OK, body = u64, content_type = "application/json", description = "Gates a chunk")))]
async fn get_best_chunk_size(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
) -> Answer<Json<u64>> {
    let leader = api.node.leader()?;
    let key = leader.circuit(&tenant, circuit).await?;
    Ok(Json(1 << choose_cut(&leader, shardproof_prover::Cut::of(&key), 1, None).await?))
}

/// Fetch the list of chunks, for slicing witnesses in the client
#[utoipa::path(get, path = "/v1/circuits/{circuit}/cut-key", tag = "circuits",
    params(("circuit" = String, Path)),
    responses((status = OK, body = Binary, content_type = "application/octet-stream",
        description = "It names each chunk's shard")))]
async fn get_cut_key(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path(circuit): Path<Digest>,
) -> Answer<Bytes> {
    let leader = api.node.leader()?;
    let key = leader.circuit(&tenant, circuit).await?;
    let bytes = shardproof_prover::Cut::of(&key).held_bytes();
    let encoded = leader.resources.compute(move || key.to_bytes().into()).map_err(store_error);
    Ok(api.intake.allowances.of(&tenant).answer(bytes, encoded).await?)
}

/// Fetch one chunk's gates and wiring, for slicing witnesses in the client
#[utoipa::path(get, path = "/v1/circuits/{circuit}/shards/{chunk}", tag = "circuits",
    params(("circuit" = String, Path), ("chunk" = u32, Path)),
    responses((status = OK, body = Binary, content_type = "application/octet-stream",
        description = "The shard")))]
async fn get_shard(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path((circuit, chunk)): Path<(Digest, u32)>,
) -> Answer<Bytes> {
    let leader = api.node.leader()?;
    let key = leader.circuit(&tenant, circuit).await?;
    let chunk = chunk_key(&key, chunk)?;
    let shard = async { leader.resources.key(chunk.shard).await.map_err(store_error) };
    Ok(api.intake.allowances.of(&tenant).answer(chunk.shard_bytes, shard).await?)
}

/// Fetch the R1CS constraints that one chunk's rows come from, to find the first that a witness breaks
#[utoipa::path(get, path = "/v1/circuits/{circuit}/sources/{chunk}", tag = "circuits",
    params(("circuit" = String, Path), ("chunk" = u32, Path)),
    responses((status = OK, body = Binary, content_type = "application/octet-stream",
        description = "Four little-endian bytes for each gate of each row, or nothing if the circuit is not an R1CS")))]
async fn get_sources(
    State(api): State<Api>,
    Tenant(tenant): Tenant,
    Path((circuit, chunk)): Path<(Digest, u32)>,
) -> Answer<Bytes> {
    let key = api.node.leader()?.circuit(&tenant, circuit).await?;
    chunk_key(&key, chunk)?;
    let read = async {
        sources::of_chunk(api.node.blobs(), circuit, &key, chunk).await.map_err(store_error)
    };
    Ok(api.intake.allowances.of(&tenant).answer(sources::most_bytes(&key), read).await?)
}

fn chunk_key(key: &CutKey, chunk: u32) -> Answer<&ChunkKey> {
    let missing = || refuse(ErrorCode::NotFound, format!("the circuit has no chunk {chunk}"));
    key.chunks.get(chunk as usize).ok_or_else(missing)
}

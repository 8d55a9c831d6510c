//! Making a span's witnesses of those that the service holds for its batches.
//!
//! A slice does not depend on its witness's place, so the slices are only copied, into an upload of
//! the span's own. From there on the span is a job like any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shardproof_coordinator::keys::{self, SliceRef, slice_origin};
use shardproof_coordinator::records::{KeptRecord, Manifest, SpanPlan, Statement};
use shardproof_coordinator::{
    Leader, Opened,
    ledger::{Terms, UploadInfo},
    storing::StoredValue,
};
use shardproof_digest::Digest;
use shardproof_protocol::Id;
use shardproof_protocol::api::{
    ApiError, ErrorCode, MAX_SPAN_BATCHES, SliceName, SlicedWitness, SpanRange, spans_of,
};
use shardproof_slicing::{Slice, Stop};
use shardproof_store::{Error, part_key};
use shardproof_verifier::parse_public;

use super::upload::Upload;
use super::{Intake, bad_request, lacked_room, store_error, unless_lost};

const READS_AT_ONCE: usize = 8;

/// All that tells one call from another.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Call {
    epoch: u64,
    generation: Option<u64>,
    tenant: String,
    span: u64,
    first: u64,
    last: u64,
}

/// What one pack of a batch has for the span.
struct Source {
    batch: u64,
    upload: Id,
    /// Each with its name in the span.
    slices: Vec<(SliceName, SliceRef)>,
}

impl Intake {
    /// Returns once the span is acknowledged. Its copy goes on if the caller hangs up.
    pub async fn submit_span(
        self: &Arc<Self>,
        leader: Leader,
        tenant: String,
        span: u64,
        range @ SpanRange { first, last }: SpanRange,
    ) -> Result<(), ApiError> {
        if last.checked_sub(first).is_none_or(|more| more >= MAX_SPAN_BATCHES.into()) {
            return Err(bad_request(format!("a span has 1 to {MAX_SPAN_BATCHES} batches")));
        }
        let made = if first == last {
            leader.span_alone(&tenant, span, first).await
        } else {
            let (intake, leader, tenant) = (self.clone(), leader.clone(), tenant.clone());
            let call =
                Call { epoch: leader.epoch, generation: leader.named, tenant, span, first, last };
            self.spans.finish(call.clone(), async move { intake.join(leader, call).await }).await
        };
        match made {
            // The ledger refuses a call that is repeated.
            Err(refusal) if refusal.code == ErrorCode::Conflict => {
                leader.has_span(&tenant, span, range).await?.then_some(()).ok_or(refusal)
            }
            made => made,
        }
    }

    async fn join(&self, leader: Leader, call: Call) -> Result<(), ApiError> {
        let Call { ref tenant, span, first, last, .. } = call;
        let parts = leader.parts(tenant, span, SpanRange { first, last }).await?;
        let circuit = parts[0].statement.circuit;
        let key = leader.circuit(tenant, circuit).await?;
        let count = parts.iter().map(|part| part.statement.witnesses).sum();

        let numbered = Vec::from_iter((first..).zip(parts.clone()));
        let manifests =
            stream::iter(numbered).map(|(at, part)| manifest(&leader, tenant, at, part));
        let manifests: Vec<_> = manifests.buffered(READS_AT_ONCE).try_collect().await?;
        let public = Vec::from_iter(manifests.iter().flat_map(|it| &it.public).cloned());
        let public = parse_public(&public).map_err(store_error)?;
        let statement = Statement::new(circuit, count, &public);
        let batches = parts.iter().map(|part| part.statement.digest).collect();
        leader.plan_span(tenant, SpanPlan { span, statement, first, batches }).await?;

        let (series, info) = (spans_of(tenant), UploadInfo { batch: span, statement, key });
        let Opened::Upload(id) =
            self.open_under(&leader, &series, &info, public.clone(), Terms::unseen(None)).await?
        else {
            return Ok(());
        };
        let all = sources(first, &parts, manifests);
        let fill = |upload| async move { copy(&upload, tenant, all).await };
        let job =
            self.fill_unseen(self.track(leader.clone(), &series, id, info), public, fill).await;
        if job.as_ref().is_err_and(lacked_room) {
            leader.copy_found_no_room(tenant).await?;
            // The same call would never succeed, since only a span frees its batches' room.
            let why = "the store has no room for a span of so many batches; read /v1/spans again";
            return Err(ApiError::new(ErrorCode::Conflict, why));
        }
        job.map(drop)
    }
}

async fn manifest(
    leader: &Leader,
    tenant: &str,
    batch: u64,
    part: KeptRecord,
) -> Result<Manifest, ApiError> {
    let read = part.manifest.salvage(&leader.resources.blobs).await;
    forgo_if_unreadable(leader, tenant, batch, read.as_ref().err()).await?;
    match read.map_err(store_error)? {
        Some(manifest) => Ok(manifest),
        None => Err(lost(leader, tenant, batch, part.upload).await),
    }
}

/// Numbers the witnesses on from one batch to the next.
fn sources(first: u64, parts: &[KeptRecord], manifests: Vec<Manifest>) -> Vec<Source> {
    let (mut all, mut before) = (Vec::new(), 0);
    for ((batch, part), manifest) in (first..).zip(parts).zip(manifests) {
        let mut packs = BTreeMap::<_, Vec<_>>::new();
        for (number, place @ SliceRef { digest, bytes, pack, .. }) in (0..).zip(manifest.slices) {
            let (chunk, witness) = slice_origin(number, part.statement.witnesses);
            let name = SliceName { chunk, witness: before + witness, digest, bytes };
            packs.entry(pack).or_default().push((name, place));
        }
        all.extend(packs.into_values().map(|slices| Source { batch, upload: part.upload, slices }));
        before += part.statement.witnesses;
    }
    // A chunk can start once it has all of its own.
    all.sort_by_key(|source| source.slices[0].0.chunk);
    all
}

async fn copy(to: &Upload, tenant: &str, all: Vec<Source>) -> Result<SlicedWitness, ApiError> {
    let packs = stream::iter(all).map(|source| read(to, tenant, source)).buffered(READS_AT_ONCE);
    let slices = packs.map_ok(|slices| stream::iter(slices).map(Ok)).try_flatten();
    match to.store_all(slices.map_err(Stop::Other).boxed(), drop).await {
        Ok(()) => Ok(SlicedWitness::Slices(to.stored())),
        Err(Stop::Other(error)) => Err(error),
        Err(_) => unreachable!("nothing is sliced"),
    }
}

/// A tenant can put anything under a pack's name, so no more is read than the slices take.
async fn read(to: &Upload, tenant: &str, source: Source) -> Result<Vec<Slice>, ApiError> {
    let Source { batch, upload, slices } = source;
    let range = |place: &SliceRef| place.offset as usize..(place.offset + place.bytes) as usize;
    let end = slices.iter().map(|(_, place)| place.offset + place.bytes).max().unwrap_or(0);
    let is_sound = |pack: &Bytes| {
        let hash = |place: &SliceRef| pack.get(range(place)).map(Digest::of);
        slices.iter().all(|(_, place)| hash(place) == Some(place.digest))
    };
    let key = part_key(&keys::pack(upload, slices[0].1.pack), 0..end);
    let read = to.blobs.get_if(&key, is_sound).await;
    forgo_if_unreadable(&to.leader, tenant, batch, read.as_ref().err()).await?;
    let Some(pack) = unless_lost(read)? else {
        return Err(lost(&to.leader, tenant, batch, upload).await);
    };
    let slice = |(name, place)| Slice { name, bytes: pack.slice(range(&place)) };
    Ok(slices.into_iter().map(slice).collect())
}

async fn forgo_if_unreadable(
    leader: &Leader,
    tenant: &str,
    batch: u64,
    error: Option<&Error>,
) -> Result<(), ApiError> {
    match error {
        Some(Error::Unreadable(_)) => leader.forgo_kept(tenant, batch).await,
        _ => Ok(()),
    }
}

async fn lost(leader: &Leader, tenant: &str, batch: u64, upload: Id) -> ApiError {
    let message = format!("the service has lost the witness of batch {batch}");
    let noted = leader.lose_witness(tenant, batch, upload).await;
    noted.err().unwrap_or_else(|| ApiError::new(ErrorCode::Conflict, message))
}

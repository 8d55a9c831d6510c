//! Plain .wtns files, laid end to end: spooled to disk, and sliced and stored while they arrive.
//!
//! A gate may read any earlier value, so the file is kept until its last chunk is sliced. The call
//! that brings bytes also does the slicing, and nothing runs between calls.

use std::{future::ready, ops::Range, sync::Arc};

use futures::{FutureExt, StreamExt, stream};
use shardproof_circuit::Witness;
use shardproof_coordinator::{
    Leader, Opened,
    ledger::{Terms, UploadInfo},
    records::Statement,
};
use shardproof_digest::Digest;
use shardproof_protocol::api::{
    ApiError, ErrorCode, Flaw, JobStatus, NewUpload, SlicedWitness, Submission,
};
use shardproof_prover::{CutKey, Shard};
use shardproof_slicing::{Cutting, Stop, blocking, first_unreduced, public_inputs};
use shardproof_verifier::{Fr, parse_public};
use tokio::sync::{Mutex, watch};

use super::allowance::CARRIED_BYTES;
use super::spool::{Kind, Spool, disk_error};
use super::submission::pushed_out;
use super::unstated::Unstated;
use super::upload::Upload;
use super::{Incoming, Intake, bad_request, discard, sources, store_error};

pub struct PlainFile {
    pub spool: Arc<Spool>,
    slicing: Mutex<Slicing>,
    /// A tenant that resumes has given up on its last call, even if we have not heard so.
    newest_call: watch::Sender<()>,
}

#[derive(Default)]
struct Slicing {
    /// All earlier witnesses are stored.
    witness: u16,
    /// From when that witness's head has arrived.
    cutting: Option<Arc<Cutting>>,
    /// All earlier chunks are stored.
    next: u32,
    flaw: Option<Flaw>,
    /// Set once several witnesses together have carried too much from chunk to chunk.
    is_one_by_one: bool,
}

/// Where value `address` ends in a .wtns file.
fn end_of(address: u32) -> u64 {
    Witness::file_bytes(address + 1)
}

/// The header, the constant and the public inputs.
fn head_bytes(key: &CutKey) -> u64 {
    end_of(key.verifying.public_inputs as u32)
}

/// Where a witness's file starts.
fn start_of(key: &CutKey, witness: u16) -> u64 {
    u64::from(witness) * Witness::file_bytes(key.witness_len)
}

fn all_bytes(upload: &Upload) -> u64 {
    start_of(&upload.key, upload.witnesses)
}

fn public_in(key: &CutKey, head: bytes::Bytes) -> Result<Vec<String>, ApiError> {
    Witness::from_start(head).and_then(|start| public_inputs(key, &start)).map_err(bad_request)
}

fn public_of(key: &CutKey, spool: &Spool, witness: u16) -> Result<Vec<Fr>, ApiError> {
    let head = spool.read(start_of(key, witness), head_bytes(key)).map_err(disk_error)?;
    parse_public(&public_in(key, head)?).map_err(bad_request)
}

fn cut_off(at: u64, expected: u64) -> ApiError {
    bad_request(format!("the witness is cut off at {at} of {expected} bytes"))
}

/// Reads a body only to see that it has a whole witness's length.
async fn check_whole(key: &CutKey, mut body: Incoming) -> Result<(), ApiError> {
    let (expected, mut bytes) = (start_of(key, 1), 0);
    body.limit_as(expected, "this batch", ErrorCode::BadRequest)?;
    while let Some(piece) = body.next().await? {
        bytes += piece.len() as u64;
    }
    (bytes == expected).then_some(()).ok_or_else(|| cut_off(bytes, expected))
}

fn witnesses_in(
    key: &CutKey,
    spool: &Spool,
    numbers: Range<u16>,
) -> Result<Vec<Witness>, ApiError> {
    let (bytes, parts) = (start_of(key, 1) as usize, numbers.start.into()..numbers.end.into());
    Witness::open_parts(spool.file(), bytes, parts).map_err(|error| disk_error(error.into()))
}

fn witness_in(key: &CutKey, spool: &Spool, witness: u16) -> Result<Witness, ApiError> {
    Ok(witnesses_in(key, spool, witness..witness + 1)?.remove(0))
}

pub(super) fn shard(
    upload: &Upload,
    chunk: u32,
) -> impl Future<Output = Result<Shard, ApiError>> + use<> {
    let (resources, shard) =
        (upload.leader.resources.clone(), upload.key.chunks[chunk as usize].shard);
    async move {
        let bytes = resources.key(shard).await.map_err(store_error)?;
        blocking(move || Shard::from_bytes(&bytes)).await.map_err(store_error)
    }
}

/// See [`Slicer::first_flaw`](shardproof_slicing::Slicer::first_flaw).
pub(super) async fn first_flaw(
    upload: &Upload,
    wrong: Witness,
    found: Flaw,
) -> Result<Flaw, ApiError> {
    let (key, shard) = (&upload.key, |chunk| shard(upload, chunk));
    let sources = |chunk| {
        let (blobs, circuit, key) = (upload.blobs.clone(), upload.circuit, key.clone());
        async move { sources::of_chunk(&blobs, circuit, &key, chunk).await.map_err(store_error) }
    };
    upload.allowance.slicer.first_flaw(key.clone(), wrong, found, shard, sources).await
}

/// Whether its batch is the one that all its tenant's later ones wait for.
async fn is_first(upload: &Upload) -> Result<bool, ApiError> {
    let tenant = upload.tenant.clone();
    let next = upload.leader.peek(move |driver| driver.core.ledger(|l| l.next_batch(&tenant)));
    Ok(next.await? == upload.batch)
}

pub(super) fn outgrown(alone: bool) -> ApiError {
    let what = format!("over {} MiB from chunk to chunk", CARRIED_BYTES >> 20);
    if alone {
        let message =
            format!("this witness carries {what}: slice it yourself (`--slicing client`)");
        return ApiError::new(ErrorCode::TooLarge, message);
    }
    let message = format!(
        "the tenant's witnesses carry {what}, or all tenants' too much: send fewer at once"
    );
    ApiError::new(ErrorCode::QueueFull, message).retry_after(1000)
}

impl Intake {
    /// A whole batch of one witness from one body, which names its own statement.
    #[shardproof_store::boxed]
    pub async fn submit_whole(
        &self,
        leader: Leader,
        tenant: &str,
        batch: u64,
        circuit: Digest,
        deadline_s: Option<u64>,
        mut body: Incoming,
    ) -> Result<JobStatus, ApiError> {
        let key = leader.circuit(tenant, circuit).await?;
        let head = body.take(head_bytes(&key) as usize).await?;
        let public = public_in(&key, head.clone())?;
        body.put_back(head);
        let new =
            NewUpload { batch, circuit, witnesses: 1, public, deadline_s, uncalculated: false };
        if let Some(unstated) = Unstated::if_unreduced(&new, &key) {
            check_whole(&key, body).await?;
            return self.fail_unstated(&leader, tenant, key, unstated).await;
        }
        let public = parse_public(&new.public).map_err(bad_request)?;
        let statement = Statement::new(circuit, 1, &public);
        let info = UploadInfo { batch, statement, key };
        let id =
            match self.open_under(&leader, tenant, &info, public, Terms::unseen(deadline_s)).await?
            {
                Opened::Job(job) => return Ok(*job),
                Opened::Upload(id) => id,
            };
        let upload = self.track(leader, tenant, id, info);
        // Nobody has been told the id, so nobody could resume: however this call ends, so does it.
        self.forget(id);
        let work = async {
            match self.take_more(&upload, 0, body).await? {
                Submission::Job(job) => Ok(job),
                Submission::Upload(status) => Err(cut_off(status.offset, all_bytes(&upload))),
            }
        };
        let job = super::unseen::attend(&upload, work).await;
        discard(&self.node, upload);
        job.map_err(pushed_out)
    }

    /// Takes more of the file, and submits the job if that was the last of it.
    #[shardproof_store::boxed]
    pub async fn append(
        &self,
        upload: &Upload,
        offset: u64,
        body: Incoming,
    ) -> Result<Submission, ApiError> {
        match self.take_more(upload, offset, body).await? {
            Submission::Upload(_) => upload.confirmed_status().await.map(Submission::Upload),
            job => Ok(job),
        }
    }

    async fn take_more(
        &self,
        upload: &Upload,
        offset: u64,
        mut body: Incoming,
    ) -> Result<Submission, ApiError> {
        if offset > upload.status().offset {
            return Ok(Submission::Upload(upload.status()));
        }
        // A longer file is no witness for the circuit, as a client that slices would find too.
        body.limit_as(
            all_bytes(upload) - offset,
            "the rest of a batch of this circuit's witnesses",
            ErrorCode::BadRequest,
        )?;
        let file = match self.file_of(upload, Kind::Witness) {
            Err(full) if full.code == ErrorCode::QueueFull && is_first(upload).await? => {
                self.file_of(upload, Kind::FirstWitness)?
            }
            file => file?,
        };
        file.newest_call.send_replace(());
        let mut newer_call = file.newest_call.subscribe();
        let appended = tokio::select! {
            biased;
            _ = newer_call.changed() => {
                // It may only have arrived later, and be the one that its caller has given up.
                let message = "a newer call continues this upload; ask for its offset";
                Err(ApiError::new(ErrorCode::Unavailable, message).retry_after(200))
            }
            appended = self.take_part(upload, &file, offset, body) => appended,
        };
        // A file that filled the disk would keep the embedded stores from writing until it expired.
        if appended.as_ref().is_err_and(|e| {
            matches!(e.code, ErrorCode::BadRequest | ErrorCode::TooLarge | ErrorCode::QueueFull)
                || file.spool.has_failed()
        }) {
            upload.progress.plain.lock().expect("no holder panics").take();
        }
        discard(&self.node, file);
        appended
    }

    fn file_of(&self, upload: &Upload, kind: Kind) -> Result<Arc<PlainFile>, ApiError> {
        let mut plain = upload.progress.plain.lock().expect("no holder panics");
        if let Some(file) = &*plain {
            return Ok(file.clone());
        }
        let spool = self.spools.create(&upload.tenant, kind, all_bytes(upload))?;
        let file = PlainFile { spool, slicing: Mutex::default(), newest_call: Default::default() };
        Ok(plain.insert(Arc::new(file)).clone())
    }

    async fn take_part(
        &self,
        upload: &Upload,
        file: &PlainFile,
        offset: u64,
        body: Incoming,
    ) -> Result<Submission, ApiError> {
        let mut slicing = file.slicing.lock().await;
        let sliced = match self.slice_part(upload, &file.spool, &mut slicing, offset, body).await {
            Ok(None) => return Ok(Submission::Upload(upload.status())),
            Ok(Some(whole)) => Ok(whole),
            Err(error) if error.code == ErrorCode::BadRequest || file.spool.is_unsound() => {
                Err(error)
            }
            Err(error) => return Err(error),
        };
        if let Err(error) = file.spool.check().await {
            // Its slices may be of the changed file, and an upload keeps its slices for good.
            upload.leader.abandon(upload.id).await?;
            self.forget(upload.id);
            return Err(error);
        }
        let (public, witness) = sliced?;
        let job = self.submit(upload, public, witness).await?;
        upload.progress.plain.lock().expect("no holder panics").take();
        Ok(Submission::Job(job))
    }

    /// Gives the public inputs and the slices, once the whole file has come.
    async fn slice_part(
        &self,
        upload: &Upload,
        spool: &Arc<Spool>,
        slicing: &mut Slicing,
        offset: u64,
        body: Incoming,
    ) -> Result<Option<(Vec<Fr>, SlicedWitness)>, ApiError> {
        let (key, body) = (&upload.key, body.in_turn(upload.progress.turn.clone()));
        let received = spool.receive(offset, body).boxed().shared();
        let has_arrived = |bytes| {
            let received = received.clone();
            async move {
                tokio::select! { () = spool.filled_to(bytes) => {}, _ = received => {} }
                spool.filled() >= bytes
            }
        };
        let slice = async {
            while slicing.flaw.is_none() && slicing.witness < upload.witnesses {
                let start = start_of(key, slicing.witness);
                if !has_arrived(start + head_bytes(key)).await {
                    break;
                }
                let whole = (spool.file().mappable() / start_of(key, 1)) as u16;
                if slicing.cutting.is_none() && whole > slicing.witness {
                    slicing.take_whole(upload, spool, whole).await?;
                    continue;
                }
                let can_be_read = |bytes| has_arrived(spool.file().needed_for(start + bytes));
                self.slice(upload, spool, slicing, can_be_read).await?;
                if (slicing.next as usize) < key.chunks.len() {
                    break;
                }
                *slicing = Slicing { witness: slicing.witness + 1, ..Slicing::default() };
            }
            Ok(())
        };
        tokio::try_join!(received.clone(), slice)?;

        if spool.filled() < all_bytes(upload) {
            return Ok(None);
        }
        let public = (0..upload.witnesses).map(|witness| public_of(key, spool, witness));
        let public = public.collect::<Result<Vec<_>, _>>()?.concat();
        let sliced = witnesses_in(key, spool, 0..upload.witnesses.min(slicing.witness + 1))?;
        let unreduced = first_unreduced(sliced).await;
        let witness = match unreduced.or(slicing.flaw.clone().map(|it| (slicing.witness, it))) {
            None => SlicedWitness::Slices(upload.stored()),
            Some((witness, flaw)) => {
                let flaw = first_flaw(upload, witness_in(key, spool, witness)?, flaw).await?;
                SlicedWitness::Bad { digest: spool.digest(), witness, flaw }
            }
        };
        Ok(Some((public, witness)))
    }

    /// Slices and stores each further chunk of one witness whose values arrive, up to the first flaw.
    async fn slice<F: Future<Output = bool> + Send>(
        &self,
        upload: &Upload,
        spool: &Spool,
        slicing: &mut Slicing,
        has_arrived: impl Fn(u64) -> F + Sync,
    ) -> Result<(), ApiError> {
        let keys = &upload.key.chunks;
        let chunks = stream::iter(slicing.next..keys.len() as u32)
            .take_while(|&chunk| has_arrived(end_of(keys[chunk as usize].last_variable)))
            .boxed();
        let shard = |chunk| shard(upload, chunk);
        let cuttings = vec![slicing.cutting(&upload.key, spool)?];
        let slices = upload.allowance.slicer.slices(upload.key.clone(), cuttings, chunks, shard);
        let stored = upload.store_all(slices.boxed(), |name| slicing.next = name.chunk + 1);
        stored.await.or_else(|stop| slicing.stop(stop))
    }
}

impl Slicing {
    /// Slices and stores the witnesses up to `end`, which have arrived whole. Taken one by one, each
    /// would wait for a write to the store.
    async fn take_whole(
        &mut self,
        upload: &Upload,
        spool: &Spool,
        end: u16,
    ) -> Result<(), ApiError> {
        let (key, first) = (&upload.key, self.witness);
        let end = if self.is_one_by_one { first + 1 } else { end };
        (first..end).try_for_each(|witness| public_of(key, spool, witness).map(drop))?;
        let (witnesses, shard) = (witnesses_in(key, spool, first..end)?, |it| shard(upload, it));
        let slices = upload.allowance.slicer.batch(key, (first, &witnesses), ready, shard);
        match upload.store_all(slices, drop).await {
            Ok(()) => self.witness = end,
            Err(Stop::Outgrown { alone: false }) if end > first + 1 => self.is_one_by_one = true,
            Err(stop) => self.stop(stop)?,
        }
        Ok(())
    }

    fn stop(&mut self, stop: Stop<ApiError>) -> Result<(), ApiError> {
        match stop {
            Stop::Flawed { witness, flaw } => (self.witness, self.flaw) = (witness, Some(flaw)),
            Stop::Outgrown { alone } => return Err(outgrown(alone)),
            Stop::Other(error) => return Err(error),
        }
        Ok(())
    }

    fn cutting(&mut self, key: &CutKey, spool: &Spool) -> Result<Arc<Cutting>, ApiError> {
        if let Some(cutting) = &self.cutting {
            return Ok(cutting.clone());
        }
        // A wrong head is the tenant's fault, and any error after this is the disk's.
        public_of(key, spool, self.witness)?;
        let cutting = Cutting::new(self.witness, witness_in(key, spool, self.witness)?);
        Ok(self.cutting.insert(cutting).clone())
    }
}

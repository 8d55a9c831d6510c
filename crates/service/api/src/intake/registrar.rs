//! Registering a circuit: spool its file, generate its keys into the blob store, tell the leader.
//!
//! Only the last step is recorded. Keys are named by their content, so a registration that is cut
//! short is simply done again, by [the next leader](handover), and one of a known circuit makes again
//! whatever keys are lost.

mod handover;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use shardproof_backoff::Backoff;
use shardproof_circuit::{Circuit, Error, KeptConstraints, R1csChoice, R1csLayout, Relation};
use shardproof_coordinator::{Leader, Node, keys};
use shardproof_digest::Digest;
use shardproof_limits::PerTenant;
use shardproof_protocol::api::{ApiError, CircuitInfo, ErrorCode, Registration};
use shardproof_prover::{Appetite, ChunksMade, Cut, CutKey, Scheme, Setup, check_cut, log_rows};
use shardproof_slicing::blocking;
use tokio::runtime::Handle;
use tokio::sync::{OwnedMutexGuard, watch};

use super::key_check::{KeyCheck, KeyChecks};
use super::keygen::{self, Budget, Headway, Revoked, choose_cut};
use super::naming::{Settled, Wishes, current, settled_layout};
use super::reader::Reader;
use super::setups::Setups;
use super::spool::{Kind, Spool, Spools};
use super::{Incoming, IntakeConfig, Memory, bad_request, sources, store_error};

const FAILURES_KEPT: usize = 16;
/// A call can fail just before its term is seen to end.
const ENDING: Duration = Duration::from_millis(200);

/// Between two tries of a registration that waits for room. Each may convert its file.
const PAUSES: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(30) };

type Standing = Result<Registration, ApiError>;

pub struct Registrar {
    node: Node,
    pub(super) setups: Arc<Setups>,
    spools: Spools,
    max_bytes: u64,
    max_public_inputs: u32,
    budget: Arc<Budget>,
    turns: PerTenant<Arc<Turns>>,
    /// Tenants that want the very same keys wait for one of them to make those.
    making: Mutex<BTreeMap<Cutting, Weak<tokio::sync::Mutex<()>>>>,
    /// Each tenant's unfinished registrations and latest failures, oldest first.
    standings: Mutex<HashMap<String, Vec<(Digest, Standing)>>>,
    endings: watch::Sender<()>,
    checking: Arc<Memory>,
    checks: KeyChecks,
    handover: handover::Handover,
}

/// An id, its scheme and the logarithm of its chunk size.
type Cutting = (Digest, u8, u8);

/// A tenant has one of each at a time.
#[derive(Default)]
struct Turns {
    registering: tokio::sync::Mutex<()>,
    checking: tokio::sync::Mutex<()>,
}

/// One file on its way to being a circuit.
#[derive(Clone)]
struct Order {
    tenant: String,
    /// The file's hash.
    file: Digest,
    id: Digest,
    wishes: Wishes,
    revoked: Revoked,
}

impl Registrar {
    pub fn new(node: Node, setups: Setups, spools: Spools, config: &IntakeConfig) -> Self {
        let (max_bytes, max_public_inputs) =
            (u64::from(config.max_circuit_mib) << 20, config.max_public_inputs);
        let (turns, making, standings, endings, checking) = Default::default();
        Self {
            node,
            setups: setups.into(),
            spools,
            max_bytes,
            max_public_inputs,
            budget: Budget::new(config.machine_bytes).into(),
            turns,
            making,
            standings,
            endings,
            checking,
            checks: KeyChecks::default(),
            handover: <_>::default(),
        }
    }

    /// That of another cell, with the same setups and the same budget of memory.
    pub(super) fn beside(&self, node: Node) -> Self {
        let (turns, making, standings, endings, handover) = Default::default();
        let (setups, spools) = (self.setups.clone(), self.spools.clone());
        let (budget, checking) = (self.budget.clone(), self.checking.clone());
        Self {
            node,
            setups,
            spools,
            budget,
            turns,
            making,
            standings,
            endings,
            checking,
            checks: KeyChecks::default(),
            handover,
            ..*self
        }
    }

    /// Fires whenever a registration succeeds or fails.
    pub fn endings(&self) -> watch::Receiver<()> {
        self.endings.subscribe()
    }

    /// A circuit that is being mended stays ready, except to a caller who is waiting for that to end.
    pub async fn status(
        &self,
        leader: &Leader,
        tenant: &str,
        id: Digest,
        is_waiting: bool,
    ) -> Standing {
        self.handover.await_search(leader).await;
        // Read first: an entry is dropped only after the leader has the circuit.
        match (self.standing(tenant, id), leader.describe(tenant, id).await) {
            (Some(Ok(under_way)), Ok(_)) if is_waiting => Ok(under_way),
            (_, Ok(info)) => {
                self.with_ceremony(leader, tenant, info).await.map(Registration::Ready)
            }
            (Some(standing), Err(error)) if self.wants_file(leader, tenant, id, &error).await? => {
                standing
            }
            (_, Err(error)) => Err(error),
        }
    }

    /// All that the tenant has registered.
    pub async fn list(&self, leader: &Leader, tenant: &str) -> Result<Vec<CircuitInfo>, ApiError> {
        let mut all = Vec::new();
        for info in leader.circuits(tenant).await? {
            all.push(self.with_ceremony(leader, tenant, info).await?);
        }
        Ok(all)
    }

    async fn with_ceremony(
        &self,
        leader: &Leader,
        tenant: &str,
        mut info: CircuitInfo,
    ) -> Result<CircuitInfo, ApiError> {
        if info.scheme == Scheme::Powers
            && !info.insecure
            && let (_, Some(key)) = leader.known_circuit(tenant, info.id).await?
        {
            info.ceremony = self.setups.ceremony_of(&key).await.map(Into::into);
        }
        Ok(info)
    }

    /// As `status`, for the circuit that sending the file would give. It is ready only if all its
    /// keys are sound, and else not found.
    pub async fn checked_status(
        &self,
        leader: &Leader,
        tenant: &str,
        file: Digest,
        wishes: Wishes,
    ) -> Standing {
        wishes.check_width()?;
        let (id, _) = current(leader, &self.setups, tenant, file, wishes).await?;
        let loss = match self.status(leader, tenant, id, true).await {
            Ok(Registration::Ready(info)) => {
                let key = leader.circuit(tenant, id).await?;
                match self.loss(leader, tenant, &self.checks.ask(id), &key).await? {
                    None => return Ok(Registration::Ready(info)),
                    Some(loss) => format!("{loss}; send the circuit again"),
                }
            }
            Err(error) if self.wants_file(leader, tenant, id, &error).await? => error.message,
            standing => return standing,
        };
        self.standing(tenant, id).unwrap_or(Err(ApiError::new(ErrorCode::NotFound, loss)))
    }

    /// Whether sending the file is the remedy: the circuit is unknown, or its cut key was lost.
    async fn wants_file(
        &self,
        leader: &Leader,
        tenant: &str,
        id: Digest,
        refusal: &ApiError,
    ) -> Result<bool, ApiError> {
        Ok(match refusal.code {
            ErrorCode::NotFound => true,
            ErrorCode::Unavailable => {
                // It fails if the tenant's records are what is wrong.
                // The key may have been mended since the refusal, which must not be passed on then.
                leader.known_circuit(tenant, id).await?.0.is_some()
            }
            _ => false,
        })
    }

    /// One of the circuit's blobs that only its file can bring back.
    async fn loss(
        &self,
        leader: &Leader,
        tenant: &str,
        check: &KeyCheck,
        key: &Arc<CutKey>,
    ) -> Result<Option<shardproof_store::Error>, ApiError> {
        let turns = self.turns(tenant);
        let _turn = turns.checking.lock().await;
        leader.claim_keys(tenant, key.chunks.iter().map(|it| keys::key(it.shard)).collect()).await;
        match check.run(&leader.resources, &self.checking, key).await {
            Err(error) if !error.needs_mending() => Err(store_error(error)),
            checked => Ok(checked.err()),
        }
    }

    /// Receives the file, and leaves the rest to a task of its own. `token` is the hash of the caller's.
    pub async fn register(
        self: &Arc<Self>,
        leader: &Leader,
        tenant: &str,
        wishes: Wishes,
        mut file: Incoming,
        token: String,
        revoked: impl Future<Output = ()> + Send + 'static,
    ) -> Standing {
        wishes.check()?;
        let quota = leader.peek(|driver| driver.core.ledger(|l| l.limits().storage_quota_mib));
        let quota = u64::from(quota.await?) << 20;
        file.limit(self.max_bytes.min(quota), "a circuit")?;
        let spool = self.spools.create(tenant, Kind::Circuit { quota }, 0)?;
        spool.receive(0, file).await?;
        let hash = spool.digest();
        let (id, settled) = current(leader, &self.setups, tenant, hash, wishes).await?;
        if let Ok(Registration::Ready(info)) =
            self.checked_status(leader, tenant, hash, wishes).await
        {
            return info
                .check_cut(wishes.scheme, wishes.chunk_size)
                .map(|()| Registration::Ready(info));
        }
        if let Some(Ok(under_way)) = self.standing(tenant, id) {
            return Ok(under_way);
        }
        let revoked = revoked.boxed().shared();
        let order = Order { tenant: tenant.into(), file: hash, id, wishes: settled, revoked };
        self.begin(order, spool, token).await;
        Ok(Registration::Queued { id })
    }

    /// `None` if this coordinator has stopped leading. It goes on if it has been elected again.
    async fn add_while_leading(
        self: &Arc<Self>,
        order: &Order,
        spool: &Arc<Spool>,
    ) -> Option<Result<(), ApiError>> {
        let (mut waits, mut waited, mut was_refused) = (0, Duration::ZERO, false);
        loop {
            let leader = self.node.leader().ok()?;
            let Err(error) = self.add(order, spool).await else { return Some(Ok(())) };
            if error.code == ErrorCode::BadRequest {
                // The file may have been sound when it came, or have been read wrongly just once.
                if !std::mem::replace(&mut was_refused, true) && !spool.is_unsound() {
                    continue;
                }
                return Some(spool.check().await.and(Err(error)));
            }
            if error.code == ErrorCode::QueueFull {
                // Later batches may take all the room that earlier ones leave.
                let expiry = leader.peek(|it| it.core.ledger(|l| l.limits().upload_expiry)).await;
                if expiry.is_ok_and(|seconds| waited.as_secs() >= seconds) {
                    return Some(Err(error));
                }
                tracing::info!(order.tenant, %error, "a registration waits for room");
                let pause = PAUSES.pause(waits);
                if let Err(revoked) =
                    keygen::unless(&order.revoked, tokio::time::sleep(pause)).await
                {
                    return Some(Err(revoked));
                }
                (waits, waited) = (waits + 1, waited + pause);
            } else if !error.code.is_transient()
                || tokio::time::timeout(ENDING, leader.ended()).await.is_err()
            {
                return Some(Err(error));
            }
        }
    }

    /// Tells those who follow a registration how it has ended here.
    fn announce(&self, order: &Order, outcome: Option<Result<(), ApiError>>) {
        let Order { tenant, id: circuit, .. } = order;
        match &outcome {
            Some(Ok(())) => tracing::info!(tenant, %circuit, "registered a circuit"),
            Some(Err(error)) => {
                tracing::warn!(tenant, %circuit, %error, "did not register a circuit")
            }
            None => tracing::info!(tenant, %circuit, "left a registration to the next leader"),
        }
        let as_told = |error: ApiError| match error.code.is_transient() {
            true => ApiError::new(ErrorCode::NotFound, format!("send the circuit again: {error}")),
            false => error,
        };
        self.set(order, outcome.and_then(Result::err).map(as_told).map(Err));
        self.endings.send_replace(());
    }

    async fn add(self: &Arc<Self>, order: &Order, spool: &Arc<Spool>) -> Result<(), ApiError> {
        let (leader, Order { tenant, wishes, .. }) = (self.node.leader()?, order);
        // Its size is not known until its turn, but even the least may be too much.
        let least =
            Cut { relation: &Relation::plain(), gates: 1, log_slots: 0, log_chunk: 0 }.into();
        leader.may_add_circuit(tenant, order.id, least).await?;
        // The id of a recut or a successor is the hash of a text, which must not pass for their file.
        let path = spool.path().to_owned();
        blocking(|| Circuit::check_kind(path)).await.map_err(refusal)?;
        let turns = self.turns(tenant);
        let _turn = keygen::unless(&order.revoked, turns.registering.lock()).await?;
        let (_keys, mut making) = (leader.hold_keys(tenant, order.id).await, None);
        let check = self.checks.ask(order.id);
        let (id, key) = match leader.known_circuit(tenant, order.id).await? {
            (_, Some(key)) if self.loss(&leader, tenant, &check, &key).await?.is_none() => {
                (order.id, key)
            }
            _ => self.generate(&leader, order, spool, &check, &mut making).await?,
        };
        self.setups.vouch_for(&key).await?;
        CircuitInfo::new(id, Digest::default(), &key)
            .check_cut(wishes.scheme, wishes.chunk_size)?;
        leader.insure_keys(id, &key).await?;
        leader.add_circuit(tenant, id, key).await
    }

    /// Reads the file, and converts it if it is an R1CS. With it comes the logarithm of its slots.
    async fn open(
        &self,
        leader: &Leader,
        Order { tenant, file, id, wishes, revoked }: &Order,
        spool: &Arc<Spool>,
        setup: &Setup,
    ) -> Result<(Circuit, u8), ApiError> {
        let (budget, asked) = (&self.budget, wishes.slotting());
        let max_public_inputs = self.max_public_inputs;
        let reader = Reader { budget, revoked, spool, setup, asked, max_public_inputs };
        let settled = settled_layout(leader, &self.setups, tenant, wishes.root(*file), *id).await?;
        let (circuit, log_slots) = match settled {
            Settled::Nothing => reader.anew(R1csChoice::default()).await?,
            Settled::Key(key) => {
                let layout = R1csLayout::of(&key.verifying.relation).map(R1csChoice::Given);
                (reader.open(layout.unwrap_or_default()).await?, key.verifying.log_slots)
            }
            Settled::Lost(lost) => reader.as_for_key(lost).await?,
        };
        // From here on `circuit` checks each block that it reads, against digests in memory.
        spool.check().await?;
        Ok((circuit, log_slots))
    }

    /// The keys that another tenant has for this file, if they are those that would be made now.
    /// Having sent the same file, this tenant learns no secret from them.
    async fn shared_key(
        &self,
        leader: &Leader,
        &Order { ref tenant, id, .. }: &Order,
        check: &KeyCheck,
        setup: &Setup,
        Cut { relation, log_slots, log_chunk, .. }: Cut<'_>,
    ) -> Result<Option<Arc<CutKey>>, ApiError> {
        let keys = leader.peek(move |driver| driver.core.ledger(|l| l.keys_under(id))).await?;
        for key in keys.into_values() {
            let theirs = &key.verifying.relation;
            if theirs != relation
                && ![theirs, relation].into_iter().any(KeptConstraints::go_with)
                && self.setups.vouch_for(&key).await.is_ok()
            {
                // Both would store their sources under this id.
                return Err(bad_request(
                    "this setup's size gives the file another layout than its id has: register it \
                     with --layout, or send what `shardproof convert` makes of it",
                ));
            }
            if (key.scheme(), key.log_chunk, theirs) == (setup.scheme(), log_chunk, relation)
                && key.verifying.log_slots == log_slots
                && self.setups.vouch_for(&key).await.is_ok()
                && self.loss(leader, tenant, check, &key).await?.is_none()
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// The keys, and the id that they are for. Until `making` is dropped, nobody else makes the same.
    async fn generate(
        self: &Arc<Self>,
        leader: &Leader,
        order: &Order,
        spool: &Arc<Spool>,
        check: &KeyCheck,
        making: &mut Option<OwnedMutexGuard<()>>,
    ) -> Result<(Digest, Arc<CutKey>), ApiError> {
        // Witnesses are sliced for one cut, so keys that are made again must be the very same.
        let (earlier, known) = leader.known_circuit(&order.tenant, order.id).await?;
        let successor = earlier.map(|cut| self.setups.successor(order.id, cut.scheme));
        let scheme = successor.map(|(_, scheme)| scheme).or(order.wishes.scheme);
        let setup = self.setups.choose(scheme)?.clone();
        let (circuit, log_slots) = self.open(leader, order, spool, &setup).await?;
        let (relation, gates) = (circuit.relation(), circuit.gates());
        setup.check_size(log_rows(&circuit), gates).map_err(refusal)?;
        let (cut, wishes) = (Cut { relation, gates, log_slots, log_chunk: 0 }, order.wishes);
        let log_chunk = match earlier {
            Some(cut) => cut.log_chunk,
            None => choose_cut(leader, cut, wishes.slotting().witnesses, wishes.chunk_size).await?,
        };
        let size = Cut { log_chunk, ..cut }.into();
        leader.may_add_circuit(&order.tenant, order.id, size).await?;
        let turn = self.making((order.id, setup.scheme() as u8, log_chunk)).lock_owned();
        *making = Some(keygen::unless(&order.revoked, turn).await?);
        if earlier.is_none()
            && let Some(key) =
                self.shared_key(leader, order, check, &setup, Cut { log_chunk, ..cut }).await?
        {
            return Ok((order.id, key));
        }
        // Only retiring deletes keys, so none is stored for a file that will be refused.
        let Appetite { threads, bytes } =
            Appetite::of(relation, gates, circuit.variables(), cores());
        let (checked, revoked) = (circuit.clone(), order.revoked.clone());
        let check = move || checked.check_gates().and_then(|()| check_cut(&checked, log_chunk));
        self.budget.run(bytes, threads, &revoked, check).await?.map_err(refusal)?;
        leader.begin_circuit(&order.tenant, order.id, size).await?;
        let (registrar, order, runtime) = (self.clone(), order.clone(), Handle::current());
        let progress = Arc::new((ChunksMade::default(), Headway::default()));
        let headway = progress.1.clone();
        let cut = move || {
            let put = |blob: &str, bytes: &[u8]| {
                let (blobs, bytes) =
                    (registrar.node.blobs().clone(), Bytes::copy_from_slice(bytes));
                let leader = registrar.node.leader().map_err(io::Error::other)?;
                let (blob, tenant) = (blob.to_owned(), order.tenant.clone());
                // In a task, or a thread that the store starts would inherit this one's low priority.
                let stored = runtime.spawn(async move {
                    leader.claim_keys(&tenant, vec![blob.clone()]).await;
                    match earlier {
                        Some(_) => blobs.ensure(&blob, bytes).await,
                        None => blobs.put(&blob, bytes).await,
                    }
                });
                runtime.block_on(stored)?.map_err(io::Error::other)
            };
            let key =
                registrar.cut(&order, &setup, &circuit, [log_slots, log_chunk], &progress, put)?;
            let id = match earlier.zip(successor) {
                Some((cut, _)) if cut.key == Digest::of(&key.to_bytes()) => order.id,
                Some((_, (successor, _))) => match &known {
                    // The cut key is lost, and was of another setup or an earlier version.
                    None => successor,
                    Some(known) => return Ok(Err(beyond_mending(known, &key))),
                },
                None => order.id,
            };
            sources::store(id, &circuit, put).map(|()| Ok((id, Arc::new(key))))
        };
        self.budget.run_in_turns(bytes, threads, &revoked, &headway, cut).await?.map_err(refusal)?
    }

    fn cut(
        &self,
        order: &Order,
        setup: &Setup,
        circuit: &Circuit,
        [log_slots, log_chunk]: [u8; 2],
        (made, headway): &(ChunksMade, Headway),
        put: impl Fn(&str, &[u8]) -> io::Result<()> + Sync,
    ) -> Result<CutKey, Error> {
        let (id, chunks) =
            (order.id, (circuit.gates().div_ceil(1 << log_chunk) as u32) << log_slots);
        let report = |chunks_done| {
            self.set(order, Some(Ok(Registration::Generating { id, chunks_done, chunks })))
        };
        let done = AtomicU32::new(made.count());
        report(made.count());
        made.cut_keys(setup, circuit, log_slots, log_chunk, |_, kind, bytes| {
            put(&keys::key(Digest::of(bytes)), bytes)?;
            if kind == shardproof_prover::InputKind::Basis {
                report(done.fetch_add(1, Relaxed) + 1);
                headway.made();
            }
            Ok(())
        })
    }

    fn turns(&self, tenant: &str) -> Arc<Turns> {
        self.turns.of(tenant, Arc::default)
    }

    fn making(&self, cutting: Cutting) -> Arc<tokio::sync::Mutex<()>> {
        let mut all = self.making.lock().expect("no holder panics");
        all.retain(|_, turn| turn.strong_count() > 0);
        let turn = all.get(&cutting).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(cutting, Arc::downgrade(&turn));
        turn
    }

    fn standing(&self, tenant: &str, id: Digest) -> Option<Standing> {
        self.standings()
            .get(tenant)?
            .iter()
            .find(|entry| entry.0 == id)
            .map(|entry| entry.1.clone())
    }

    fn set(&self, order: &Order, standing: Option<Standing>) {
        let mut standings = self.standings();
        let entries = standings.entry(order.tenant.clone()).or_default();
        entries.retain(|(id, _)| *id != order.id);
        entries.extend(standing.map(|standing| (order.id, standing)));
        let mut failures = (0..entries.len()).rev().filter(|&at| entries[at].1.is_err());
        if let Some(oldest) = failures.nth(FAILURES_KEPT) {
            drop(entries.remove(oldest));
        }
    }

    fn standings(&self) -> MutexGuard<'_, HashMap<String, Vec<(Digest, Standing)>>> {
        self.standings.lock().expect("no holder panics")
    }
}

pub(super) fn cores() -> usize {
    rayon::current_num_threads()
}

/// Why `made`, of the same file, did not come out as the `known` key did.
fn beyond_mending(known: &CutKey, made: &CutKey) -> ApiError {
    let why = match known.verifying == made.verifying {
        true => {
            "by a version that cut it otherwise: the operator must restore them from a backup. Or \
             register it with another chunk size, which gives a new id and the same verifying key"
        }
        false => {
            "from another setup, or by a version that laid it out otherwise: the operator must \
             restore them from a backup"
        }
    };
    ApiError::new(
        ErrorCode::Conflict,
        format!("the circuit's keys are damaged, and were made {why}"),
    )
}

pub(super) fn refusal(error: Error) -> ApiError {
    match error {
        Error::Malformed(reason) => bad_request(reason),
        Error::Io(error) => store_error(error),
    }
}

//! Which id a circuit's file has for a tenant. What others have registered makes no difference.
//!
//! An id stands for one cut key for good, so nothing that refers to a circuit need change when its
//! file gets other keys: those get another id. The first id of a file is its hash. It has a
//! *successor* once its setup is [replaced](super::setups), and a *recut* for each other chunk size.
//! A recut has the same verifying key, and gives the same proofs.
//!
//! A file that is registered for several witnesses has another first id for each number of them, and
//! for each width that leaves it fewer slots.

use std::sync::Arc;

use shardproof_coordinator::{Leader, ledger::Ledger, records};
use shardproof_digest::Digest;
use shardproof_protocol::api::{ApiError, CircuitInfo};
use shardproof_prover::{Cut, CutKey, MAX_LOG_CHUNK, Scheme, Slotting};
use shardproof_verifier::MAX_STACKED_WITNESSES;

use super::{bad_request, setups::Setups};

/// What a tenant asks of a circuit's keys.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Wishes {
    /// The commitment scheme, if the tenant chose one.
    pub scheme: Option<Scheme>,
    /// In rows.
    pub chunk_size: Option<u64>,
    /// The most that a batch will have.
    pub witnesses: Option<u16>,
    /// So many of them may share a slot.
    pub width: Option<u8>,
}

impl Wishes {
    /// The id from which all the file's others follow.
    pub fn root(self, file: Digest) -> Digest {
        CircuitInfo::first_id(file, self.slotting())
    }

    /// One witness by default, and a slot for each.
    pub fn slotting(self) -> Slotting {
        Slotting::of(self.witnesses, self.width)
    }

    /// Refuses what no circuit can have.
    pub fn check(self) -> Result<(), ApiError> {
        let is_odd = |size: u64| !size.is_power_of_two() || size > 1 << MAX_LOG_CHUNK;
        Err(bad_request(if self.chunk_size.is_some_and(is_odd) {
            format!("a chunk size is a power of two, up to 2^{MAX_LOG_CHUNK}")
        } else if !(1..=MAX_STACKED_WITNESSES.into()).contains(&self.slotting().witnesses) {
            format!("a circuit is registered for 1 to {MAX_STACKED_WITNESSES} witnesses")
        } else {
            return self.check_width();
        }))
    }

    /// A wrong one could pass for another, and so name a circuit that the tenant has.
    pub fn check_width(self) -> Result<(), ApiError> {
        let (width, most) = (self.slotting().width, Slotting::MAX_WIDTH);
        let refusal = || bad_request(format!("a width is 1 to {most}"));
        (1..=most).contains(&width).then_some(()).ok_or_else(refusal)
    }
}

/// The id that a file with this hash has now for the tenant, and what its keys are to be like.
pub async fn current(
    leader: &Leader,
    setups: &Setups,
    tenant: &str,
    file: Digest,
    wishes: Wishes,
) -> Result<(Digest, Wishes), ApiError> {
    let known = |id| leader.known_circuit(tenant, id);
    let first = first_id(leader, setups, tenant, wishes.root(file), wishes.chunk_size).await?;
    let (id, wishes) = under_present_setup(leader, setups, tenant, first, wishes).await?;
    let ((Some(cut), key), Some(mut size)) = (known(id).await?, wishes.chunk_size) else {
        return Ok((id, wishes));
    };
    let recut = |size| recut(id, size);
    if let Some(key) = &key {
        size = size.min(1 << key.verifying.log_rows);
        // An earlier version may have cut it to a size that is too dear now.
        if size != 1 << cut.log_chunk && known(recut(size)).await?.0.is_none() {
            let sizes = Cut::sizes(&key.verifying.relation, key.gates, key.verifying.log_slots);
            size = sizes.map_or(size, |sizes| size.min(1 << sizes.end()));
        }
    }
    if size == 1 << cut.log_chunk || wishes.scheme.is_some_and(|scheme| scheme != cut.scheme) {
        return Ok((id, wishes));
    }
    // Only the lost key could say whether this size is more than the whole circuit.
    if key.is_none() && known(recut(size)).await?.0.is_none() {
        // This fails if the key is only unread.
        leader.circuits(tenant).await?;
        return Ok((id, Wishes { chunk_size: None, ..wishes }));
    }
    let wishes = Wishes { scheme: Some(cut.scheme), ..wishes };
    under_present_setup(leader, setups, tenant, recut(size), wishes).await
}

/// What decides the layout and the slots of a file.
pub enum Settled {
    /// The tenant has not registered it before.
    Nothing,
    /// Its keys.
    Key(Arc<CutKey>),
    /// Only this is left of its cut key.
    Lost(records::Cut),
}

/// The layout of the keys that the tenant has for this file, under `id` or else under another of the
/// file's ids. Its contract may be deployed, so every cut of the file must have that layout,
/// and as many slots.
pub async fn settled_layout(
    leader: &Leader,
    setups: &Setups,
    tenant: &str,
    file: Digest,
    id: Digest,
) -> Result<Settled, ApiError> {
    let with_successors =
        |id| [id].into_iter().chain(Scheme::ALL.map(|it| setups.successor(id, it).0));
    let with_recuts =
        |id| [id].into_iter().chain((0..=MAX_LOG_CHUNK).map(move |log| recut(id, 1 << log)));
    let kin = with_successors(file)
        .flat_map(with_successors)
        .flat_map(with_recuts)
        .flat_map(with_successors);
    let (mut kin, name) = (Vec::from_iter([id].into_iter().chain(kin)), tenant.to_owned());
    let own = move |ledger: &mut Ledger| {
        kin.retain(|&id| ledger.cut(&name, id).is_some());
        kin
    };
    for id in leader.peek(|driver| driver.core.ledger(own)).await? {
        let (Some(cut), key) = leader.known_circuit(tenant, id).await? else { continue };
        let Some(key) = key else { return Ok(Settled::Lost(cut)) };
        if !is_retired(setups, &key).await? {
            return Ok(Settled::Key(key));
        }
    }
    Ok(Settled::Nothing)
}

async fn is_retired(setups: &Setups, key: &Arc<CutKey>) -> Result<bool, ApiError> {
    match setups.vouch_for(key).await {
        Err(error) if error.code.is_transient() => Err(error),
        vouched => Ok(vouched.is_err()),
    }
}

fn recut(id: Digest, size: u64) -> Digest {
    Digest::of(format!("{id} in chunks of {size}").as_bytes())
}

/// The file's hash, unless the tenant has the file only under a later id. Earlier versions gave it
/// one if another tenant had been first, and its batches must be repeated under the id that they had.
async fn first_id(
    leader: &Leader,
    setups: &Setups,
    tenant: &str,
    file: Digest,
    size: Option<u64>,
) -> Result<Digest, ApiError> {
    let (tenant, successors) =
        (tenant.to_owned(), Scheme::ALL.map(|it| setups.successor(file, it).0));
    let find = move |ledger: &mut Ledger| {
        let has = |id: &Digest| ledger.cut(&tenant, *id).is_some();
        // A size beyond the whole circuit is the whole circuit.
        let is_whole = |id: &Digest| {
            ledger.circuit(&tenant, *id).is_ok_and(|key| key.log_chunk == key.verifying.log_rows)
        };
        let recut_of = |id| {
            let (size, sizes) = (size?, (0..=MAX_LOG_CHUNK).map(|log| 1 << log));
            let mut smaller = sizes.filter(|&it| it < size).map(|size| recut(id, size));
            Some(recut(id, size)).filter(has).or_else(|| smaller.find(is_whole))
        };
        let mut ids = [file].into_iter().chain(successors);
        ids.clone().find(has).or_else(|| ids.find_map(recut_of)).unwrap_or(file)
    };
    leader.peek(|driver| driver.core.ledger(find)).await
}

async fn under_present_setup(
    leader: &Leader,
    setups: &Setups,
    tenant: &str,
    mut id: Digest,
    mut wishes: Wishes,
) -> Result<(Digest, Wishes), ApiError> {
    // A forged file shares the true one's name, so a successor may be retired too.
    while let (Some(cut), key) = leader.known_circuit(tenant, id).await? {
        let (successor, scheme) = successor_of(leader, setups, tenant, id, cut.scheme).await?;
        let is_retired = match key {
            Some(key) => is_retired(setups, &key).await?,
            // Making a lost key again shows whether it was of this setup, and leaves a successor if not.
            None => leader.known_circuit(tenant, successor).await?.0.is_some(),
        };
        if !is_retired {
            break;
        }
        (id, wishes.scheme) = (successor, Some(scheme));
    }
    Ok((id, wishes))
}

/// One that the tenant has comes first: the service may have had no setup of the retired scheme then.
async fn successor_of(
    leader: &Leader,
    setups: &Setups,
    tenant: &str,
    id: Digest,
    retired: Scheme,
) -> Result<(Digest, Scheme), ApiError> {
    for scheme in [retired].into_iter().chain(Scheme::ALL) {
        let successor = setups.successor(id, scheme);
        if leader.known_circuit(tenant, successor.0).await?.0.is_some() {
            return Ok(successor);
        }
    }
    Ok(setups.successor(id, retired))
}

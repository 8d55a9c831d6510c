//! Which R1CS constraint each gate came from, kept so that a failure can name it.

use bytes::Bytes;
use shardproof_circuit::{Circuit, Error, KeptConstraints, Relation};
use shardproof_digest::Digest;
use shardproof_prover::CutKey;
use shardproof_store::Blobs;

/// A blob has a little-endian 32-bit number for each of the relation's gates on each of this many
/// rows, and then its [`seal`].
const GATES_A_BLOB: u64 = 1 << 18;

/// A converted R1CS has fewer gates. A file of another kind could otherwise have a gigabyte in a blob.
const MAX_GATES: usize = 8;

fn blob(circuit: Digest, gate: u64) -> String {
    format!("sources/{circuit}/{}", gate / GATES_A_BLOB)
}

/// The rows that blobs are stored for. A circuit that keeps its constraints in its shards has none, so
/// it leaves alone those of a tenant who has the same file in another layout.
pub fn rows(relation: &Relation, gates: u64) -> u64 {
    if KeptConstraints::go_with(relation) { 0 } else { gates }
}

/// The keys of all that a circuit of so many [`rows`] has.
pub fn blobs(circuit: Digest, gates: u64) -> impl Iterator<Item = String> {
    (0..gates).step_by(GATES_A_BLOB as usize).map(move |first| blob(circuit, first))
}

/// Nothing records these blobs' digests, so each carries one that covers its key as well.
pub fn seal(key: &str, numbers: &[u8]) -> [u8; 32] {
    Digest::of(&[key.as_bytes(), numbers].concat()).0
}

/// The numbers in a blob, if it is sound.
pub fn unseal<'a>(key: &str, blob: &'a [u8]) -> Option<&'a [u8]> {
    let (numbers, found) = blob.split_last_chunk()?;
    (seal(key, numbers) == *found).then_some(numbers)
}

/// Hands `put` each blob. Those of a circuit that did not come from an R1CS are empty.
pub fn store(
    id: Digest,
    circuit: &Circuit,
    put: impl Fn(&str, &[u8]) -> std::io::Result<()>,
) -> Result<(), Error> {
    for first in (0..rows(circuit.relation(), circuit.gates())).step_by(GATES_A_BLOB as usize) {
        let has_sources = circuit.relation().gates().len() <= MAX_GATES;
        let rows = first..if has_sources { first + GATES_A_BLOB } else { first };
        let sources = circuit.source_constraints(rows)?;
        let (key, mut bytes) =
            (blob(id, first), Vec::from_iter(sources.into_iter().flat_map(u32::to_le_bytes)));
        bytes.extend(seal(&key, &bytes));
        put(&key, &bytes)?;
    }
    Ok(())
}

/// Fails unless every stored blob of the circuit can be read.
pub async fn check(
    blobs: &Blobs,
    circuit: Digest,
    gates: u64,
) -> Result<(), shardproof_store::Error> {
    for key in self::blobs(circuit, gates) {
        read(blobs, &key).await?;
    }
    Ok(())
}

async fn read(blobs: &Blobs, key: &str) -> Result<Bytes, shardproof_store::Error> {
    let blob = blobs.get_if(key, |blob| unseal(key, blob).is_some()).await?;
    Ok(blob.slice_ref(unseal(key, &blob).expect("it was just checked")))
}

/// The numbers of a chunk's rows. They end early where rows have none, or where a blob is lost.
pub async fn of_chunk(
    blobs: &Blobs,
    circuit: Digest,
    key: &CutKey,
    chunk: u32,
) -> Result<Bytes, shardproof_store::Error> {
    let (rows, row_bytes) = (1u64 << key.log_chunk, 4 * key.verifying.relation.gates().len());
    let (start, mut all) = (u64::from(chunk) * rows, Vec::new());
    let end = self::rows(&key.verifying.relation, key.gates).min(start + rows);
    for first in (start..end).step_by(GATES_A_BLOB as usize) {
        let Some(numbers) = unless_lost(read(blobs, &blob(circuit, first)).await)? else { break };
        let rest = numbers.get((first % GATES_A_BLOB) as usize * row_bytes..).unwrap_or_default();
        all.extend(&rest[..rest.len().min(rows as usize * row_bytes)]);
    }
    Ok(all.into())
}

/// The most memory that [`of_chunk`] takes.
pub fn most_bytes(key: &CutKey) -> u64 {
    let rows = key.gates.min(GATES_A_BLOB) + (1 << key.log_chunk);
    4 * key.verifying.relation.gates().len().min(MAX_GATES) as u64 * rows
}

/// A failure is still worth telling without its constraint, so a lost blob gives none.
/// The relation's gate number `index` failed on the row `gate`.
pub async fn constraint(
    blobs: &Blobs,
    circuit: Digest,
    gate: u64,
    index: usize,
    relation: &Relation,
) -> Result<Option<u32>, shardproof_store::Error> {
    // The flaw names its own, and any blob is of another tenant's layout.
    if KeptConstraints::go_with(relation) {
        return Ok(None);
    }
    let each = relation.gates().len();
    let numbers = unless_lost(read(blobs, &blob(circuit, gate)).await)?.unwrap_or_default();
    let of_row = numbers.as_chunks().0.chunks(each.max(1)).nth((gate % GATES_A_BLOB) as usize);
    Ok(of_row.and_then(|all| all.get(index)).copied().map(u32::from_le_bytes))
}

fn unless_lost<T>(
    read: Result<T, shardproof_store::Error>,
) -> Result<Option<T>, shardproof_store::Error> {
    read.map(Some).or_else(|error| if error.needs_mending() { Ok(None) } else { Err(error) })
}

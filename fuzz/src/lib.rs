//! What the fuzz targets and their seeds share: one small honest job, and ways past checksums.

use std::sync::LazyLock;

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_circuit::{Circuit, Witness};
use shardproof_protocol::api::{Credit, Receipt, ReceiptLine, WorkerReceipt};
use shardproof_protocol::{Binding, Id, Identity};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{History, Schedule, Scheme, Setup};
use shardproof_verifier::Proof;

pub use shardproof_laws::resealed;

/// The only false answer that [`worker`] ever signs.
pub const LIE: &[u8] = b"a lie";
pub const RUN: Id = Id([1; 16]);
pub const BINDING: Binding = Binding([7; 32]);
/// Parts are separated, and not counted, so that a mutation may change the length of one.
pub const SEPARATOR: &[u8] = b"\n-part-\n";

pub struct Honest {
    pub setup: Setup,
    pub circuit: Circuit,
    pub witness: Witness,
    pub cut: Fixture,
    pub proof: Proof,
    pub history: History,
}

pub fn honest() -> &'static Honest {
    static HONEST: LazyLock<Honest> = LazyLock::new(|| {
        let folder = tempfile::tempdir().unwrap();
        let generator = Generator::new(Kind::Random, 32, 1).unwrap();
        let setup =
            Setup::insecure(Scheme::Pst, folder.path().join("setup"), 6, 1, |_| ()).unwrap();
        let circuit = generator.write_circuit(folder.path().join("circuit")).unwrap();
        let witness = generator.write_witness(0, folder.path().join("wtns")).unwrap();
        let cut = Fixture::new(&circuit, &witness, 4);
        let (proof, history) = cut.attempt(Schedule(vec![1, 2]), |_, _, _| ());
        Honest { setup, circuit, witness, cut, proof, history }
    });
    &HONEST
}

pub fn worker() -> &'static Identity {
    static WORKER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([1; 32]));
    &WORKER
}

/// The only receipt that the seeds have under the key of [`worker`].
pub fn receipt() -> Receipt {
    let lines = vec![ReceiptLine { chunk: 0, barrier: 0, credit: Credit::Used }];
    Receipt {
        tenant: "tollgate".into(),
        batch: 7,
        run: RUN,
        proved: true,
        chunk_rows: 16,
        steps: vec!["wires".into()],
        costs: vec![40],
        workers: vec![WorkerReceipt { worker: worker().address(), lines }],
        ..Receipt::default()
    }
}

pub fn quiet(_: &str, _: u64) -> Box<dyn Fn(u64) + Sync> {
    Box::new(|_| ())
}

/// The first `N` parts. Those that are missing are empty.
pub fn split<const N: usize>(mut bytes: &[u8]) -> [&[u8]; N] {
    std::array::from_fn(|_| {
        let end = bytes.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        let (part, rest) = bytes.split_at(end.unwrap_or(bytes.len()));
        bytes = rest.strip_prefix(SEPARATOR).unwrap_or(rest);
        part
    })
}

//! The leader's own part of an opening over powers of tau, for 2^25 rows in 256 chunks.
//!
//! `cargo bench -p shardproof-prover --bench combiner`. The shares are arbitrary scalars of full
//! size, which cost what true ones do. Each figure is the median of a few runs.

use std::time::Instant;

use ark_ff::Field;
use shardproof_circuit::generate::Kind;
use shardproof_kernels::Bases;
use shardproof_prover::Share;
use shardproof_prover::commitment::{CombiningKey, Opened, Opener, PowersSetup, stride};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::encoding::Reader;
use shardproof_verifier::opening::{OpeningKey, powers::Key};
use shardproof_verifier::{Fr, Transcript};

const LOG_ROWS: u8 = 25;
const LOG_CHUNK: u8 = 17;

fn main() {
    let (file, stride) = (tempfile::NamedTempFile::new().unwrap(), stride(LOG_ROWS));
    let setup = PowersSetup::insecure(file.path(), LOG_ROWS - stride, 1, |_| ()).unwrap();
    let powers = setup.points(0..1 << setup.log_rows()).unwrap();
    let unread = setup.squares()[0];
    let key = OpeningKey::Powers(Key { stride, tau: unread, tau_b: unread }.into());
    let bytes = Bases::new(&powers).to_bytes();
    let key = CombiningKey::read(&mut Reader::new(&bytes), &key, LOG_ROWS, LOG_CHUNK).unwrap();

    let mut scalars = std::iter::successors(Some(Fr::from(7).pow([99])), |x| Some(x.square()));
    let point: Vec<_> = scalars.by_ref().take(LOG_ROWS.into()).collect();
    let barriers = [(0, stride), (1, LOG_CHUNK - stride)].map(|(points, log_scalars)| {
        let mut share = || Share {
            points: powers[..points].to_vec(),
            scalars: scalars.by_ref().take(1 << log_scalars).collect(),
        };
        (0..1 << (LOG_ROWS - LOG_CHUNK)).map(|_| share()).collect::<Vec<_>>()
    });
    let any = Fixture::generated(Kind::Random, 4, 0, 0);
    let open = |_| {
        let start = Instant::now();
        let transcript = Transcript::new(&any.key.verifying, any.key.stacking(1), &any.public);
        let mut opener = Opener::new(&key, transcript, &point, Vec::new());
        for shares in &barriers {
            if let Opened::Next(next) = opener.absorb(&shares.iter().collect::<Vec<_>>()) {
                opener = next;
            }
        }
        start.elapsed()
    };
    for threads in [1, 2, 4, 8] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let mut times: Vec<_> = pool.install(|| (0..5).map(open).collect());
        times.sort();
        println!("{threads} threads: {:.3?}", times[2]);
    }
}

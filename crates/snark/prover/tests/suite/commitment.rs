//! The laws of a commitment scheme, on bare columns. Every scheme must pass them.

use ark_bn254::G1Projective;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shardproof_prover::commitment::{Claim, Opened, Opener, false_claims};
use shardproof_prover::{Place, Scheme, Setup, Share, Stage};
use shardproof_verifier::encoding::Reader;
use shardproof_verifier::opening::Opening;
use shardproof_verifier::{Fr, G1Affine, Transcript, eq};
use tempfile::NamedTempFile;

use crate::sample::{Sample, scalar};

/// A column that continues with zeros, and a point. Values are often 0, 1 or −1.
struct Column {
    setup: Setup,
    values: Vec<Fr>,
    point: Vec<Fr>,
    transcript: Transcript,
}

/// What chunks make of a column, and which of them fail their own check.
#[derive(Debug, PartialEq)]
struct Outcome {
    commitment: G1Affine,
    opening: Opening,
    failed: Vec<u32>,
}

fn evaluate(values: &[Fr], point: &[Fr]) -> Fr {
    let corner = |row: usize| (0..point.len()).map(move |bit| Fr::from(row >> bit & 1 == 1));
    let weight = |row| eq(point, &corner(row).collect::<Vec<_>>());
    values.iter().enumerate().map(|(row, value)| weight(row) * value).sum()
}

fn moved(point: G1Affine, by: i64) -> G1Affine {
    (G1Affine::generator() * Fr::from(by) + point).into_affine()
}

impl Column {
    fn new(scheme: Scheme, rows: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(rows as u64);
        let (file, log_rows) = (NamedTempFile::new().unwrap(), rows.next_power_of_two().ilog2());
        let any = Sample::new(1, 1).cut(0);
        Self {
            setup: Setup::insecure(scheme, file.path(), log_rows as u8, 1, |_| ()).unwrap(),
            values: (0..rows).map(|_| scalar(rng)).collect(),
            point: (0..log_rows).map(|_| scalar(rng)).collect(),
            transcript: Transcript::new(&any.key.verifying, any.key.stacking(1), &any.public),
        }
    }

    fn log_rows(&self) -> u8 {
        self.point.len() as u8
    }

    /// `tamper` may change each chunk's share, at each barrier by its number.
    fn open(&self, log_chunk: u8, tamper: impl Fn(u32, usize, &mut Share)) -> Outcome {
        let key = self.setup.combining_key(self.log_rows(), log_chunk).unwrap();
        let point = &self.point[..log_chunk.into()];
        let chunks = (0..).zip(self.values.chunks(1 << log_chunk)).map(|(chunk, values)| {
            let place = Place { log_rows: self.log_rows(), log_chunk, chunk, stack: None };
            let basis = self.setup.basis(place).unwrap();
            let terms = vec![(basis.rows().msm(values).into_affine(), Fr::ONE)];
            let claim = Claim {
                chunk,
                point: point.into(),
                terms,
                value: evaluate(values, point),
                shares: vec![],
            };
            ((place, values, basis), claim)
        });
        let (chunks, mut claims): (Vec<_>, Vec<_>) = chunks.unzip();

        let values = claims.iter().map(|claim| claim.value).collect();
        let mut opener = Opener::new(&key, self.transcript.clone(), &self.point, values);
        let mut history: Vec<(Stage, Vec<Share>)> = Vec::new();
        let opening = loop {
            let stage = opener.stage();
            let shares = chunks.iter().map(|(place, values, basis)| {
                let mut share = stage.answer(*place, values.to_vec(), point, Some(basis)).unwrap();
                tamper(place.chunk, history.len(), &mut share);
                share
            });
            let shares: Vec<_> = shares.collect();
            let opened = opener.absorb(&shares.iter().collect::<Vec<_>>());
            history.push((stage, shares));
            match opened {
                Opened::Next(next) => opener = next,
                Opened::Done(opening) => break opening,
            }
        };
        for (chunk, claim) in claims.iter_mut().enumerate() {
            claim.shares = history.iter().map(|(stage, shares)| (stage, &shares[chunk])).collect();
        }
        let commitment = claims.iter().map(|claim| claim.terms[0].0).sum::<G1Projective>();
        Outcome {
            commitment: commitment.into_affine(),
            opening,
            failed: false_claims(&key, &claims),
        }
    }

    fn accepts(&self, outcome: &Outcome, error: Fr) -> bool {
        let (key, value) =
            (self.setup.opening_key(self.log_rows()), evaluate(&self.values, &self.point));
        let Outcome { commitment, opening, .. } = outcome;
        key.fits(self.log_rows(), opening)
            && key.opens(self.transcript.clone(), *commitment, value + error, &self.point, opening)
    }
}

fn for_each(sizes: &[usize], law: impl Fn(Column) + Sync) {
    let cases =
        Scheme::ALL.iter().flat_map(|&scheme| sizes.iter().map(move |&rows| (scheme, rows)));
    cases.par_bridge().for_each(|(scheme, rows)| law(Column::new(scheme, rows)));
}

#[test]
fn every_cut_gives_one_opening_which_verifies_and_passes_each_chunks_check() {
    for_each(&[1, 2, 3, 4, 7, 16, 21, 64, 100, 600], |column| {
        let whole = column.open(column.log_rows(), |_, _, _| ());
        assert!(column.accepts(&whole, Fr::ZERO) && whole.failed.is_empty());
        for log_chunk in 0..column.log_rows() {
            assert_eq!(column.open(log_chunk, |_, _, _| ()), whole, "chunks of 2^{log_chunk}");
        }
    });
}

#[test]
fn an_opening_is_for_one_value_and_one_commitment() {
    for_each(&[1, 2, 21], |column| {
        let honest = column.open(0, |_, _, _| ());
        assert!(!column.accepts(&honest, Fr::ONE));
        let other = Outcome { commitment: moved(honest.commitment, 1), ..honest };
        assert!(!column.accepts(&other, Fr::ZERO));
    });
}

#[test]
fn an_opening_has_the_length_that_its_key_states() {
    for_each(&[1, 21], |column| {
        let (key, mut bytes) = (column.setup.opening_key(column.log_rows()), Vec::new());
        let Outcome { opening, .. } = column.open(0, |_, _, _| ());
        opening.write(&mut bytes);
        assert_eq!(bytes.len(), key.opening_bytes());
        assert_eq!(key.read_opening(&mut Reader::new(&bytes)), Ok(opening));
    });
}

#[test]
fn each_false_value_of_a_share_spoils_the_opening_and_names_its_chunk_alone() {
    for_each(&[60], |mut column| {
        // A coordinate of 0 or 1 would give some of the values no weight.
        column.point = (1..=6).map(|k| Fr::from(7).pow([99 * k])).collect();
        for log_chunk in [1, 4] {
            let shapes = std::cell::RefCell::new(Vec::new());
            column.open(log_chunk, |chunk, barrier, share| {
                let values = 0..share.points.len() + share.scalars.len();
                shapes.borrow_mut().extend(values.filter(|_| chunk == 0).map(|at| (barrier, at)));
            });
            for (lied_at, at) in shapes.into_inner() {
                let liar = at as u32 % 3 + 1;
                let outcome = column.open(log_chunk, |chunk, barrier, share| {
                    match at.checked_sub(share.points.len()) {
                        _ if (chunk, barrier) != (liar, lied_at) => {}
                        None => share.points[at] = moved(share.points[at], 1),
                        Some(at) => share.scalars[at] += Fr::ONE,
                    }
                });
                assert!(!column.accepts(&outcome, Fr::ZERO), "value {at} of barrier {lied_at}");
                assert_eq!(outcome.failed, [liar], "value {at} of barrier {lied_at}");
            }
        }
    });
}

#[test]
fn errors_that_cancel_leave_the_opening_whole_and_still_name_their_chunks() {
    for_each(&[256], |column| {
        let outcome = column.open(2, |chunk, _, share| {
            if let (1 | 2, Some(point)) = (chunk, share.points.first_mut()) {
                *point = moved(*point, if chunk == 1 { 5 } else { -5 });
            }
        });
        assert!(column.accepts(&outcome, Fr::ZERO));
        assert_eq!(outcome.failed, [1, 2]);
    });
}

#[test]
fn a_larger_setup_and_its_trimmed_copy_give_the_same_keys() {
    for_each(&[1, 32], |column| {
        let [large, trimmed] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let (scheme, log_rows) = (column.setup.scheme(), column.log_rows());
        let large = Setup::insecure(scheme, large.path(), 9, 1, |_| ()).unwrap();
        large.write_for(log_rows, trimmed.path()).unwrap();
        let keys = |setup: &Setup| {
            let basis =
                setup.basis_bytes(Place { log_rows, log_chunk: log_rows, chunk: 0, stack: None });
            (setup.combining_key(log_rows, 0).unwrap(), basis.unwrap(), setup.is_insecure())
        };
        for setup in [large, Setup::open(trimmed.path()).unwrap()] {
            assert_eq!(keys(&setup), keys(&column.setup));
        }
    });
}

//! Changes to a valid case, one at a time.

use std::ops::Range;

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{BigInt, BigInteger, Field, PrimeField};
use shardproof_relation::{Node, Relation};
use shardproof_verifier::encoding::{G1_BYTES, Reader, SCALAR_BYTES, Word, scalar_word, write_g1};
use shardproof_verifier::{DecodeError, Fr, G1Affine, Proof};

use crate::{Case, opening};

type Fq = <G1Affine as AffineRepr>::BaseField;

/// Each field of the proof and each public input, changed to another well-formed value.
pub fn fields(valid: &Case) -> Vec<Case> {
    let mut cases = Vec::new();
    for at in scalars(valid) {
        cases.push(changed(valid, format!("scalar at {at:?} plus one"), |case| {
            increment(&mut case.proof[at.clone()]);
        }));
    }
    // The highest byte of each word of the header, and its lowest three.
    for at in (0..valid.header_bytes()).filter(|at| !(1..29).contains(&(at % SCALAR_BYTES))) {
        for bit in [1, 2] {
            cases
                .push(changed(valid, format!("byte {at} xor {bit}"), |case| case.proof[at] ^= bit));
        }
    }
    for at in points(valid) {
        let point = Reader::new(&valid.proof[at.clone()]).g1().expect("the case is valid");
        let next = (point + G1Affine::generator()).into_affine();
        let others = [("moved", next), ("negated", -point), ("zeroed", G1Affine::identity())];
        for (how, other) in others.into_iter().filter(|other| other.1 != point) {
            let mut bytes = Vec::new();
            write_g1(&mut bytes, &other);
            cases.push(changed(valid, format!("point at {at:?} {how}"), |case| {
                case.proof[at.clone()].copy_from_slice(&bytes);
            }));
        }
    }
    for i in 0..valid.public.len() {
        cases.push(changed(valid, format!("input {i} plus one"), |c| increment(&mut c.public[i])));
    }
    if valid.public.len() > 1 && valid.public[0] != valid.public[1] {
        cases.push(changed(valid, "inputs swapped".into(), |case| case.public.swap(0, 1)));
    }
    if valid.public.len() > 1 {
        cases.push(changed(valid, "an input fewer".into(), |case| _ = case.public.pop()));
    }
    cases.push(changed(valid, "an input more".into(), |case| case.public.push(Word::default())));
    cases.push(changed(valid, "a proof of zeros".into(), |case| case.proof.fill(0)));
    cases.push(changed(valid, "a round more".into(), |case| {
        let mut proof = Proof::from_bytes(&case.key, &case.proof).expect("the case is valid");
        proof.rounds.push(vec![Fr::from(0); case.key.relation.alone().nodes()]);
        opening::add_variable(&mut proof.opening);
        case.proof = proof.to_bytes();
    }));
    cases
}

/// Each field of the key, changed.
pub fn keys(valid: &Case) -> Vec<Case> {
    let mut cases = vec![
        changed(valid, "a key with an input more".into(), |case| {
            case.key.public_inputs += 1;
            case.public.push(Word::default());
        }),
        changed(valid, "a key with twice the rows".into(), |case| {
            case.key.log_rows += 1;
            opening::add_key_variable(&mut case.key.opening);
        }),
    ];
    // The flag acts only through the challenges. A proof that uses none is honest under either.
    if valid.key.log_rows > 0 || !valid.public.is_empty() {
        cases.push(changed(valid, "the insecure flag flipped".into(), |c| c.key.insecure ^= true));
    }
    if valid.key.log_rows > 0 {
        cases.push(changed(valid, "a gate changed".into(), |case| {
            case.key.relation = changed_gate(&case.key.relation)
        }));
    }
    if valid.key.log_slots > 0 {
        cases.push(changed(valid, "a key with twice the slots".into(), |c| c.key.log_slots += 1));
    }
    if valid.key.log_slots > 0 && valid.key.log_rows > 0 {
        cases.push(changed(valid, "a key with one slot".into(), |c| c.key.log_slots = 0));
    }
    for k in 0..valid.key.fixed.len() {
        cases.push(changed(valid, format!("fixed column {k} moved"), |case| {
            case.key.fixed[k] = (case.key.fixed[k] + G1Affine::generator()).into_affine();
        }));
    }
    for (how, key) in opening::changed_keys(&valid.key.opening) {
        cases.push(changed(valid, how, |case| case.key.opening = key));
    }
    cases
}

/// Bytes that are no proof or input at all, and why. Adding a modulus leaves a value the same to
/// a reader that reduces.
pub fn malformed(valid: &Case) -> Vec<(Case, DecodeError)> {
    let mut cases = Vec::new();
    let mut add = |name: String, error, change: &dyn Fn(&mut Case)| {
        cases.push((changed(valid, name, change), error));
    };
    for at in scalars(valid) {
        add(format!("scalar at {at:?} unreduced"), DecodeError::UnreducedScalar, &|case| {
            add_to(&mut case.proof[at.clone()], Fr::MODULUS);
        });
    }
    for i in 0..valid.public.len() {
        add(format!("input {i} unreduced"), DecodeError::UnreducedScalar, &|case| {
            add_to(&mut case.public[i], Fr::MODULUS);
        });
    }
    for start in points(valid).flat_map(|at| at.step_by(SCALAR_BYTES)) {
        let at = start..start + SCALAR_BYTES;
        add(format!("coordinate at {at:?} unreduced"), DecodeError::UnreducedCoordinate, &|case| {
            add_to(&mut case.proof[at.clone()], Fq::MODULUS);
        });
        add(format!("coordinate at {at:?} off the curve"), DecodeError::OffCurve, &|case| {
            add_to(&mut case.proof[at.clone()], BigInt::one());
        });
    }
    let whole = valid.proof.len();
    for length in [0, 1, whole - G1_BYTES, whole - 1, whole + 1, whole + SCALAR_BYTES, 1 << 17] {
        add(format!("{length} bytes"), DecodeError::ProofLength(length), &|case| {
            case.proof.resize(length, 0);
        });
    }
    cases
}

/// With the last sum or difference among its polynomials turned into the other.
fn changed_gate(relation: &Relation) -> Relation {
    let size = |node: &Node| match node {
        Node::Constant(_) => 34,
        Node::Fixed(_) | Node::Cell(_) => 4,
        _ => 6,
    };
    let nodes = relation.polynomials().nodes();
    let last = nodes
        .iter()
        .rposition(|node| matches!(node, Node::Add(..) | Node::Sub(..)))
        .expect("it has one");
    let mut bytes = relation.to_bytes();
    bytes[9 + nodes[..last].iter().map(size).sum::<usize>()] ^= 3 ^ 4;
    Relation::from_bytes(&bytes).expect("it is as valid as before")
}

fn changed(valid: &Case, how: String, change: impl FnOnce(&mut Case)) -> Case {
    let mut case = Case { name: format!("{}: {how}", valid.name), ..valid.clone() };
    change(&mut case);
    case
}

/// After its header, a proof is points, then scalars, then points.
fn scalar_bytes(case: &Case) -> Range<usize> {
    let layout = case.layout().expect("the case is valid");
    case.header_bytes() + (layout.width() - layout.key().len()) * G1_BYTES
        ..case.proof.len() - opening::point_bytes(&case.key.opening)
}

fn scalars(case: &Case) -> impl Iterator<Item = Range<usize>> {
    scalar_bytes(case).step_by(SCALAR_BYTES).map(|start| start..start + SCALAR_BYTES)
}

fn points(case: &Case) -> impl Iterator<Item = Range<usize>> {
    let Range { start, end } = scalar_bytes(case);
    (case.header_bytes()..start)
        .chain(end..case.proof.len())
        .step_by(G1_BYTES)
        .map(|start| start..start + G1_BYTES)
}

fn increment(word: &mut [u8]) {
    word.copy_from_slice(&scalar_word(&(Fr::from_be_bytes_mod_order(word) + Fr::ONE)));
}

fn add_to(word: &mut [u8], term: BigInt<4>) {
    let mut carry = false;
    for (byte, term) in word.iter_mut().rev().zip(term.to_bytes_le()) {
        (*byte, carry) = byte.carrying_add(term, carry);
    }
}

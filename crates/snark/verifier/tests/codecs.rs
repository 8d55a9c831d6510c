//! The laws of a codec, for all that a verifier reads.

use shardproof_laws::Codec;
use shardproof_laws::proptest::{collection::vec, prelude::*};
use shardproof_laws::values::{point, scalar};
use shardproof_verifier::encoding::{Reader, integer_word, write_g1, write_g2, write_scalar};
use shardproof_verifier::opening::{Opening, OpeningKey};
use shardproof_verifier::{
    DecodeError, Fr, G1Affine, MAX_LOG_ROWS, Proof, Relation, VerifyingKey, format_public,
    parse_public,
};

fn alone<T: std::fmt::Debug + PartialEq + 'static>(
    write: fn(&mut Vec<u8>, &T),
    read: fn(&mut Reader) -> Result<T, DecodeError>,
) -> Codec<'static, T> {
    let encode = move |value: &T| {
        let mut out = Vec::new();
        write(&mut out, value);
        out
    };
    Codec::new(encode, move |bytes| {
        let mut reader = Reader::new(bytes);
        read(&mut reader).ok().filter(|_| reader.finish().is_ok())
    })
}

#[test]
fn integers_scalars_and_points() {
    alone(|out, &value| out.extend(integer_word(value)), |from| from.integer("", u64::MAX))
        .is_canonical(any::<u64>());
    alone(write_scalar, |from| from.scalar()).is_canonical(scalar());
    alone(write_g1, |from| from.g1()).is_canonical(point());
    alone(write_g2, |from| from.g2()).is_canonical(point());
}

#[test]
fn verifying_keys() {
    let keys = (any::<u32>(), any::<bool>(), vec(point(), 11), vec(point(), 0..3)).prop_map(
        |(inputs, insecure, fixed, tau)| VerifyingKey {
            log_rows: tau.len() as u8,
            public_inputs: inputs as usize,
            insecure,
            relation: Relation::plain(),
            fixed,
            opening: OpeningKey::Pst(tau),
            log_slots: 0,
        },
    );
    Codec::new(VerifyingKey::to_bytes, |bytes| VerifyingKey::from_bytes(bytes).ok())
        .is_canonical(keys);
}

#[test]
fn proofs() {
    let proofs = (1..4usize).prop_flat_map(|witnesses| {
        let variables = vec((vec(scalar(), 6), point::<G1Affine>()), 0..=usize::from(MAX_LOG_ROWS));
        (vec(point(), 3 * witnesses), vec(point(), 1), vec(scalar(), 12 + 3 * witnesses), variables)
    });
    let proofs = proofs.prop_map(|(wires, helpers, evals, variables)| {
        let (rounds, opening) = variables.into_iter().unzip();
        Proof { wires, helpers, rounds, evals, opening: Opening::Pst(opening), header: None }
    });
    let decode = |Proof { rounds, .. }: &Proof, bytes: &[u8]| {
        let key = VerifyingKey {
            log_rows: rounds.len() as u8,
            public_inputs: 0,
            insecure: true,
            relation: Relation::plain(),
            fixed: Default::default(),
            opening: OpeningKey::Pst(vec![Default::default(); rounds.len()]),
            log_slots: 0,
        };
        Proof::from_bytes(&key, bytes).ok()
    };
    Codec::shaped(Proof::to_bytes, decode).is_canonical(proofs);
}

#[test]
fn public_inputs() {
    let decode = |bytes: &[u8]| {
        let strings: Vec<_> = str::from_utf8(bytes).ok()?.split(',').map(String::from).collect();
        parse_public(&strings).ok()
    };
    Codec::new(|public: &Vec<Fr>| format_public(public).join(",").into(), decode)
        .is_canonical(vec(scalar(), 1..4));
}

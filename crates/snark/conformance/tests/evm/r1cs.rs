//! Each layout of a circom circuit on the chain. `--nocapture` shows the gas that the converter counts.

use ark_ff::{BigInteger, PrimeField};
use shardproof_circuit::{Circuit, R1csLayout, Witness};
use shardproof_conformance::reference::Instance;
use shardproof_prover::Scheme;
use shardproof_verifier::Fr;

use crate::check;

/// Wires 3 to 10 are the bits of wire 1, and wire 2 is `(w₃ + … + w₆)·w₁ + 7`. Two are public.
fn r1cs() -> Vec<u8> {
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    let mut sides: Vec<Vec<(u32, i64)>> = Vec::new();
    sides.extend((3..11).flat_map(|bit| [vec![(bit, 1)], vec![(bit, 1), (0, -1)], vec![]]));
    sides.extend([vec![], vec![], (0..8).map(|i| (3 + i, 1 << i)).chain([(1, -1)]).collect()]);
    sides.extend([(3..7).map(|bit| (bit, 1)).collect(), vec![(1, 1)], vec![(2, 1), (0, -7)]]);
    let term = |&(wire, k): &(u32, i64)| {
        [words(&[wire]), Fr::from(k).into_bigint().to_bytes_le()].concat()
    };
    let side = |side: &Vec<_>| {
        [words(&[side.len() as u32]), side.iter().flat_map(term).collect()].concat()
    };
    let body: Vec<_> = sides.iter().flat_map(side).collect();
    let header =
        [words(&[32]), Fr::MODULUS.to_bytes_le(), words(&[11, 2, 0, 0, 11, 0, 10])].concat();
    let section =
        |kind, content: Vec<u8>| [words(&[kind, content.len() as u32, 0]), content].concat();
    [b"r1cs".to_vec(), words(&[1, 2]), section(1, header), section(2, body)].concat()
}

fn witness(byte: u64) -> Witness {
    let product = u64::from((byte & 15).count_ones()) * byte + 7;
    let values = [byte, product].into_iter().chain((0..8).map(|i| byte >> i & 1));
    Witness::from_values(&Vec::from_iter(values.map(Fr::from)))
}

/// With so many different witnesses.
pub fn in_layout(layout: R1csLayout, witnesses: u64) -> (Circuit, Vec<Witness>) {
    let circuit = Circuit::from_r1cs_in(&r1cs(), layout).unwrap();
    let whole = |less| with_partial_sums(&circuit, &witness(255 - less));
    let witnesses = (0..witnesses).map(whole).collect();
    (circuit, witnesses)
}

#[test]
fn every_layout_is_verified_for_one_witness_and_for_eight() {
    for layout in R1csLayout::ALL {
        let (circuit, witnesses) = in_layout(layout, 8);
        let prove =
            |count| Instance::new(Scheme::Powers, &circuit, &witnesses[..count]).prove("r1cs");
        println!("{layout:?}, {} rows: {:?} gas", circuit.gates(), check(&[1, 8].map(prove), true));
    }
}

/// The reference prover takes a value for every variable. Each new one has the coefficient −1.
fn with_partial_sums(circuit: &Circuit, witness: &Witness) -> Witness {
    let (relation, mut values) =
        (circuit.relation(), witness.public(circuit.witness_len() - 1).unwrap());
    for row in circuit.read(0..circuit.gates()).unwrap().iter() {
        if row.cells.contains(&(values.len() as u32 + 1)) {
            let known =
                |&at: &u32| values.get((at as usize).wrapping_sub(1)).copied().unwrap_or_default();
            let cells: Vec<_> = row.cells.iter().map(known).collect();
            values.push(relation.evaluate(row.fixed, &cells)[relation.gates()[0].polynomial]);
        }
    }
    Witness::from_values(&values)
}

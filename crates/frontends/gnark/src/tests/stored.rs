//! The files of `tests/gnark/`, which gnark wrote.

use ark_bn254::Fr;
use ark_ff::Field;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{R1csChoice, R1csLayout};

use super::{accepts, circuit, draft::solved, drawn, extended, honest};
use crate::{System, solved::values};

fn stored(name: &str) -> Vec<u8> {
    let path = format!("{}/../../../tests/gnark/{name}.xz", env!("CARGO_MANIFEST_DIR"));
    let mut file = Vec::new();
    lzma_rs::xz_decompress(&mut &std::fs::read(path).unwrap()[..], &mut file).unwrap();
    file
}

#[test]
fn a_chain_of_hashes_takes_every_layout() {
    let system = System::from_bytes(stored("chain.ccs")).unwrap();
    let (import, honest) = (system.import().unwrap(), values(&stored("chain.solved")).unwrap());
    for layout in R1csLayout::ALL {
        let circuit = import.circuit(R1csChoice::Given(layout).into()).unwrap();
        assert!(accepts(&circuit, &honest));
        for wire in (1..honest.len()).step_by(97) {
            let mut wrong = honest.clone();
            wrong[wire] += Fr::ONE;
            assert!(!accepts(&circuit, &wrong), "{wire}");
        }
    }
}

#[test]
fn a_signature_fits_in_140_000_rows_that_never_change() {
    let system = System::from_bytes(stored("ecdsa.ccs")).unwrap();
    let (import, honest) = (system.import().unwrap(), values(&stored("ecdsa.solved")).unwrap());
    let circuit = circuit(&import);
    assert!(circuit.gates() <= 140_000, "{}", circuit.gates());
    assert!(accepts(&circuit, &extended(&import, &honest)));
    // Another message, another signature and another key.
    for wire in [1, 9, 13] {
        let mut wrong = honest.clone();
        wrong[wire] += Fr::ONE;
        assert!(import.witness(&solved(&wrong)).unwrap().is_err());
        assert!(!accepts(&circuit, &extended(&import, &wrong)));
    }
    // A verifying key follows from the rows.
    assert_eq!(
        circuit.digest().to_string(),
        "b9c4c43db68a34c271884b490eeb3e1addbf3e720eaea4162ab7477ef1b14771"
    );
}

/// The last has a small field too, whose products are tested by Horner's rule.
#[test]
fn emulated_fields_are_read_from_each_kind_of_file() {
    let mut digests = Vec::new();
    for version in ["0.11", "0.13", "0.16"] {
        let file = |kind| stored(&format!("fields-{version}.{kind}"));
        let system = System::from_bytes(file("ccs")).unwrap();
        let (import, mut values) = (system.import().unwrap(), values(&file("solved")).unwrap());
        let circuit = circuit(&import);
        assert!(accepts(&circuit, &extended(&import, &values)));
        // A longer step, to the place where it would end.
        for wire in [2, 3] {
            values[wire] += Fr::from(1 << 13);
        }
        assert!(!accepts(&circuit, &extended(&import, &values)));
        digests.push(circuit.digest().to_string()[..16].to_owned());
    }
    assert_eq!(digests, ["9aa4805f4d9f38fb", "f2861454920064c9", "63527019c3faf512"]);
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    for (name, expected) in [
        ("plonk", "Plonk's sparse system"),
        ("bls12-381", "it is for BLS12-381"),
        ("variables", "tables of variables"),
        ("commitments", "a second commitment"),
        ("gkr", "GKR is not supported"),
    ] {
        let error = System::from_bytes(stored(&format!("{name}.ccs"))).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn a_damaged_file_is_read_or_refused_without_a_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut read, mut refused) = (0, 0);
    for file in [stored("chain.ccs"), honest(3).1.parts().file()] {
        for _ in 0..1000 {
            let mut file = file.clone();
            let at = rng.random_range(0..file.len());
            file[at] ^= 1 << rng.random_range(0..8);
            let checked = |it: System| it.import().map(|it| crate::check::check(&it.0));
            match System::from_bytes(file).and_then(checked) {
                Ok(verdict) => read += u32::from(verdict.is_ok()),
                Err(_) => refused += 1,
            }
        }
    }
    assert!(read > 100 && refused > 100, "{read} and {refused}");
}

/// The files of gnark above have no table that is split, and no long product.
#[test]
fn the_fuzzers_seed_has_every_gadget_and_rows_that_never_change() {
    let gadgets = &drawn::GADGETS;
    let draft = drawn::system(&mut ChaCha8Rng::seed_from_u64(1), gadgets, None, Fr::from(1000));
    assert!(draft.parts().file() == include_bytes!("../../../../../tests/gnark/drawn.ccs"));
    let digest = circuit(&draft.system().import().unwrap()).digest();
    assert_eq!(digest.to_string()[..16], *"03f2bdf9dc7ebcd5");
}

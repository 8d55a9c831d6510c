//! Keys and public inputs have one spelling. Proofs are tried in `crates/snark/conformance`.

use ark_bn254::Fq2;
use ark_ec::AffineRepr;
use ark_ff::PrimeField;
use shardproof_verifier::opening::{OpeningKey, powers};
use shardproof_verifier::{
    DecodeError, Fr, G1Affine, G2Affine, VerifyingKey, format_public, parse_public,
};

fn key() -> VerifyingKey {
    let mut fixed = vec![G1Affine::generator(); 11];
    fixed[4] = G1Affine::identity();
    let opening = OpeningKey::Pst(vec![G2Affine::generator(), -G2Affine::generator()]);
    VerifyingKey {
        log_rows: 2,
        public_inputs: 3,
        insecure: true,
        relation: shardproof_verifier::Relation::plain(),
        fixed,
        opening,
        log_slots: 0,
    }
}

#[test]
fn a_key_of_any_other_length_is_refused() {
    let bytes = key().to_bytes();
    assert_eq!(VerifyingKey::from_bytes(&bytes), Ok(key()));
    for length in 0..bytes.len() {
        assert!(VerifyingKey::from_bytes(&bytes[..length]).is_err(), "{length}");
    }
    let longer = [bytes, vec![0]].concat();
    assert_eq!(VerifyingKey::from_bytes(&longer), Err(DecodeError::TrailingBytes(1)));
}

#[test]
fn no_bit_of_a_key_is_ignored() {
    let bytes = key().to_bytes();
    for bit in 0..8 * bytes.len() {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        if let Ok(other) = VerifyingKey::from_bytes(&flipped) {
            assert_eq!(other.to_bytes(), flipped, "bit {bit}");
        }
    }
}

#[test]
fn a_header_that_lies_is_refused() {
    let with = |offset: usize, byte| {
        let mut bytes = key().to_bytes();
        bytes[offset] = byte;
        VerifyingKey::from_bytes(&bytes).err()
    };
    assert_eq!(with(26, b'1'), Some(DecodeError::NotAKey));
    assert_eq!(with(63, 3), Some(DecodeError::Truncated));
    assert_eq!(with(63, 33), Some(DecodeError::Header("number of rows")));
    assert_eq!(with(91, 1), Some(DecodeError::Header("number of public inputs")));
    assert_eq!(with(127, 2), Some(DecodeError::Header("insecure flag")));
}

#[test]
fn a_point_of_the_twist_outside_g2_is_refused() {
    let mut key = key();
    let on_twist = |x: u8| G2Affine::get_point_from_x_unchecked(Fq2::from(x), true);
    key.opening = OpeningKey::Pst(vec![(1..100).find_map(on_twist).unwrap(); 2]);
    assert_eq!(VerifyingKey::from_bytes(&key.to_bytes()), Err(DecodeError::OutsideSubgroup));
}

#[test]
fn a_public_input_is_a_plain_reduced_decimal() {
    let values = [0, 1, -1].map(Fr::from);
    assert_eq!(parse_public(&format_public(&values)), Ok(values.to_vec()));
    let (order, huge) = (Fr::MODULUS.to_string(), "9".repeat(1 << 20));
    for bad in ["", "-1", "-0", "+1", "01", "00", " 1", "1_0", "0x1", "1.0", "١", &order, &huge] {
        let strings = ["7".to_owned(), bad.to_owned()];
        assert_eq!(parse_public(&strings), Err(DecodeError::PublicInput(1)), "{bad:.80}");
    }
}

#[test]
fn a_key_with_slots_is_under_powers_of_tau_within_the_largest_setup_and_has_no_links() {
    let tau = G2Affine::generator();
    let opening = OpeningKey::Powers(powers::Key { stride: 2, tau, tau_b: tau }.into());
    let stacked = VerifyingKey { log_slots: 26, opening, ..key() };
    let with = |word: usize, value: u8| {
        let mut bytes = stacked.to_bytes();
        bytes[32 * word + 31] = value;
        VerifyingKey::from_bytes(&bytes)
    };
    assert_eq!(with(4, 26).as_ref(), Ok(&stacked));
    let under_pst = VerifyingKey::from_bytes(&VerifyingKey { log_slots: 1, ..key() }.to_bytes());
    for refused in [with(4, 0), with(4, 27), with(1, 30), under_pst] {
        assert_eq!(refused, Err(DecodeError::Header("number of slots")));
    }
    assert_eq!(with(5, 1), Err(DecodeError::Header("number of linked inputs")));
}

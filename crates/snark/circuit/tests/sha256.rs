//! The SHA-256 gadget, against RustCrypto's.

use ark_bn254::Fr;
use sha2::Digest;
use shardproof_circuit::{Builder, Circuit, Witness, gadgets::Sha256};

/// The digests are the public inputs.
fn hashes(messages: &[Vec<u64>]) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let mut sha = Sha256::new(&mut builder);
    for message in messages {
        let bytes: Vec<_> = message.iter().map(|&byte| builder.input(byte.into())).collect();
        sha.hash(&mut builder, &bytes).into_iter().for_each(|word| builder.publish(word));
    }
    builder.finish().unwrap()
}

#[test]
fn digests_are_right_on_each_side_of_every_edge_of_the_padding() {
    let message = |length: u64| Vec::from_iter((0..length).map(|i| (255 + i * i * length) % 256));
    let messages = [0, 1, 3, 55, 56, 63, 64, 65, 119, 120, 200].map(message);
    let (circuit, witness) = hashes(&messages);
    assert_eq!(circuit.first_failure(&witness).unwrap(), None);
    let words = witness.public(circuit.public_inputs()).unwrap();
    for (message, words) in messages.iter().zip(words.chunks(8)) {
        let digest = sha2::Sha256::digest(Vec::from_iter(message.iter().map(|&byte| byte as u8)));
        let word = |bytes: &[u8]| Fr::from(u32::from_be_bytes(bytes.try_into().unwrap()));
        assert_eq!(words, Vec::from_iter(digest.chunks(4).map(word)), "{} bytes", message.len());
    }
}

/// Both messages pack into the same word.
#[test]
fn a_byte_of_256_is_refused() {
    let (circuit, _) = hashes(&[vec![1, 0]]);
    let (same, witness) = hashes(&[vec![0, 256]]);
    assert_eq!(circuit.digest(), same.digest());
    assert!(circuit.first_failure(&witness).unwrap().is_some());
}

#[test]
fn a_block_takes_at_most_3600_rows() {
    let [one, two] = [55, 119].map(|length| hashes(&[vec![0; length]]).0.gates());
    println!("{one} rows for one block, and {} for the next", two - one);
    assert!(two - one <= 3600);
}

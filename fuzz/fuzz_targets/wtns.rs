//! .wtns files, whole or still arriving: whatever is sliced satisfies its chunk.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shardproof_circuit::Witness;
use shardproof_fuzz::honest;
use shardproof_prover::{Carried, Chunk, Shard, slice};

fuzz_target!(|bytes: &[u8]| {
    if let Ok(whole) = Witness::from_bytes(bytes.to_vec()) {
        assert_eq!(whole.to_bytes(), bytes);
    }
    let Ok(witness) = Witness::from_start(bytes.to_vec().into()) else { return };
    let _ = witness.public(2);
    let cut = &honest().cut;
    for (chunk, shard) in (0..).zip(&cut.shards) {
        let shard = Shard::from_bytes(shard).unwrap();
        if let Ok(slice) = slice(&shard, &witness, &Carried::default()) {
            assert!(Chunk::new(cut.key.place(chunk), shard.into(), &[slice]).is_ok());
        }
    }
});

//! The time to verify each vector on one core: `cargo bench -p shardproof-conformance`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use shardproof_conformance::vectors;
use shardproof_verifier::{VerifyingKey, verify};

fn median<T>(run: impl Fn() -> T) -> Duration {
    let mut times = [(); 101].map(|()| {
        let start = Instant::now();
        black_box(run());
        start.elapsed()
    });
    times.sort();
    times[times.len() / 2]
}

fn main() {
    println!("{:14}{:>7}{:>22}{:>15}", "vector", "bytes", "decode and verify", "decode key");
    for case in vectors::all() {
        let verifying = median(|| {
            let (public, proof) = case.decode().unwrap();
            verify(&case.key, &public, &proof).unwrap()
        });
        let key = case.key.to_bytes();
        let decoding = median(|| VerifyingKey::from_bytes(&key).unwrap());
        println!("{:14}{:>7}{verifying:>22.2?}{decoding:>15.2?}", case.name, case.proof.len());
    }
}

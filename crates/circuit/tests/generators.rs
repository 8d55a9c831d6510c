mod common;

use common::failing_gate;
use shardproof_circuit::generate::{Generator, Kind};

#[test]
fn every_size_is_satisfied() {
    let dir = tempfile::tempdir().unwrap();
    for gates in [1, 2, 100, 4096, 10_000] {
        let generator = Generator::new(Kind::Random, gates, 1).unwrap();
        let circuit = generator.write_circuit(dir.path().join("circuit")).unwrap();
        let witness = generator.write_witness(7, dir.path().join("7.wtns")).unwrap();
        assert_eq!(failing_gate(&circuit, &witness), None);
    }
}

//! A circuit with a custom gate and lookups, in batches of three witnesses.

use std::path::{Path, PathBuf};

use shardproof_client::{Client, Slicing};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::one_machine::OneMachine;
use shardproof_protocol::api::FailureCode;
use shardproof_prover::Scheme;

use crate::common::Folder;
use crate::lookup_circuit::build;
use crate::service::by;

#[tokio::test]
async fn every_way_of_slicing_names_a_failed_lookup_and_then_gets_one_machines_proof() {
    for scheme in Scheme::ALL {
        let (binary, folder) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), Folder::new());
        let (machine, file) = (OneMachine::new(binary, &folder.path("")), folder.path("circuit"));
        build(0, None).0.write_to(&file).unwrap();
        let setup = machine.setup_under(scheme, 1 << 9).unwrap();
        machine.keygen(&setup, &file).unwrap();
        let plan = ClusterConfig::new(binary, &folder.path("cluster"), setup, vec!["alice".into()]);
        let cluster = Cluster::start(plan).await.unwrap();
        cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
        let alice = Client::new(cluster.tenant("alice").unwrap()).unwrap();
        let circuit = alice.register(&file, Some(64), |_| {}).await.unwrap();
        assert!(circuit.chunks > 4 && circuit.scheme == scheme, "{circuit:?}");

        let witness = |statement, flawed: Option<u64>| {
            let path = folder.path(&format!("{statement}-{}.wtns", flawed.is_some()));
            build(statement, flawed).1.write_to(&path).unwrap();
            path
        };
        for (batch, slicing) in (0..).zip(Slicing::ALL) {
            let settle = async |files: &[PathBuf]| {
                alice.submit_all(circuit.id, batch, files, by(slicing)).await.unwrap();
                alice.wait(batch).await.unwrap()
            };
            let files = [0, 1, 2].map(|number| witness(3 * batch + number, None));
            let mut flawed = files.clone();
            flawed[1] = witness(3 * batch + 1, Some(50));
            let failure = settle(&flawed).await.failure.unwrap();
            assert_eq!(failure.code, FailureCode::UnsatisfiedWitness, "{slicing:?}: {failure:?}");
            let reason = failure.reason;
            assert!(reason.starts_with("witness 1 ") && reason.contains("`digit`"), "{reason}");

            assert_eq!(settle(&files).await.failure, None, "{scheme}, {slicing:?}");
            assert_eq!(alice.proof(batch).await.unwrap().proof, machine.prove(&files).unwrap());
        }
        assert_eq!(cluster.operator().unwrap().verdicts(0).await.unwrap(), []);
    }
}

//! One service with a setup for each commitment scheme.

use std::fs;
use std::path::Path;

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, RegisterOptions, SubmitOptions};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::one_machine::OneMachine;
use shardproof_protocol::api::ErrorCode;
use shardproof_prover::Scheme;

use crate::common::Folder;
use crate::service::{SMALL, Service};

fn under(scheme: Option<Scheme>, chunk_size: Option<u64>) -> RegisterOptions {
    RegisterOptions { scheme, chunk_size, ..<_>::default() }
}

#[tokio::test]
async fn circuits_under_both_setups_are_proved_as_on_one_machine_and_keep_their_scheme() {
    let (binary, folder) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), Folder::new());
    let machine = OneMachine::new(binary, &folder.path(""));
    let setups = Scheme::ALL.map(|scheme| machine.setup_under(scheme, 1 << 10).unwrap());
    let mut plan = ClusterConfig::new(
        binary,
        &folder.path("cluster"),
        setups[0].clone(),
        vec!["alice".into()],
    );
    plan.coordinator_command.extend(["--srs".into(), setups[1].display().to_string()]);
    let cluster = Cluster::start(plan).await.unwrap();
    cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
    let alice = Client::new(cluster.tenant("alice").unwrap()).unwrap();

    // The first --srs is the default. The last circuit's chunks are smaller than its blocks.
    let circuits = [(None, 256), (Some(Scheme::Pst), 256), (Some(Scheme::Powers), 8)];
    for (batch, (asked, chunk_size)) in (0..).zip(circuits) {
        let (generator, file) =
            (Generator::new(Kind::Random, 600, batch).unwrap(), folder.path("circuit"));
        generator.write_circuit(&file).unwrap();
        generator.write_witness(0, folder.path("wtns")).unwrap();
        let info =
            alice.register_with(&file, under(asked, Some(chunk_size)), |_| {}).await.unwrap();
        assert_eq!(info.scheme, asked.unwrap_or(Scheme::Powers));
        let other = Scheme::ALL.into_iter().find(|scheme| *scheme != info.scheme);
        let refusal = alice.register_with(&file, under(other, None), |_| {}).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::Conflict));

        // Lost keys are made again under the same scheme, though none is asked for.
        let key = alice.verifying_key(info.id).await.unwrap();
        let keys = fs::read_dir(cluster.coordinators[0].disk.join("blobs/keys")).unwrap();
        keys.for_each(|blob| fs::write(blob.unwrap().path(), "damaged").unwrap());
        assert_eq!(alice.register(&file, None, |_| {}).await.unwrap(), info);

        alice.submit(info.id, batch, &folder.path("wtns"), SubmitOptions::default()).await.unwrap();
        alice.wait(batch).await.unwrap();
        machine.keygen(&setups[info.scheme as usize], &file).unwrap();
        assert_eq!(key.to_bytes(), fs::read(folder.path("keys/verifying.key")).unwrap());
        assert_eq!(
            alice.proof(batch).await.unwrap().proof,
            machine.prove(&[folder.path("wtns")]).unwrap()
        );
    }
}

#[tokio::test]
async fn a_scheme_that_the_service_has_no_setup_for_is_refused_by_name() {
    let service = Service::start(SMALL).await;
    let file = service.folder.path("another");
    Generator::new(Kind::Random, 64, 2).unwrap().write_circuit(&file).unwrap();
    let refusal =
        service.alice.register_with(&file, under(Some(Scheme::Powers), None), |_| {}).await;
    assert!(refusal.unwrap_err().to_string().contains("no setup for the scheme powers"));
}

//! Which layout the service gives a .r1cs file, and that a registered file keeps its own.

mod same_key;

use ark_ff::{BigInteger, Field, PrimeField};
use shardproof_circuit::{R1csLayout, Witness};
use shardproof_client::{Client, Slicing};
use shardproof_coordinator::keys;
use shardproof_digest::Digest;
use shardproof_protocol::api::JobState;
use shardproof_verifier::Fr;

use crate::common::Folder;
use crate::service::{SMALL, Service, Shape, by};
use crate::upgrade::{install_earlier, install_ours, stop_and_start};

/// A chain of so many fifth powers of the public wire 1. Constraint `n` defines wire `n + 2`.
pub fn powers(count: u32) -> Vec<u8> {
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    let wires = (0..count).flat_map(|at| [0, 0, 1, 1, 1, 2, 2, 0, 3].map(|it| 1 + 3 * at + it));
    let sides = wires.flat_map(|wire| words(&[1, wire, 1, 0, 0, 0, 0, 0, 0, 0])).collect();
    let counts = words(&[3 * count + 2, 1, 0, 0, 0, 0, 3 * count]);
    let header = [words(&[32]), Fr::MODULUS.to_bytes_le(), counts].concat();
    let section = |kind, body: Vec<u8>| [words(&[kind, body.len() as u32, 0]), body].concat();
    [b"r1cs".to_vec(), words(&[1, 2]), section(1, header), section(2, sides)].concat()
}

async fn layout(client: &Client, id: Digest) -> R1csLayout {
    R1csLayout::of(&client.verifying_key(id).await.unwrap().relation).unwrap()
}

#[tokio::test]
async fn the_layout_fits_the_setup_and_a_wrong_wire_that_no_row_has_fails_the_job() {
    let service = Service::start(SMALL).await;
    let count = 1 << (SMALL.log_gates - 1);
    let file = service.file("powers.r1cs", &powers(count));
    let id = service.alice.register(&file, Some(64), |_| {}).await.unwrap().id;
    assert_eq!(layout(&service.alice, id).await, R1csLayout::Quintic);
    for (batch, slicing) in (0..).zip(Slicing::ALL) {
        let mut values = vec![Fr::from(batch + 2)];
        for _ in 0..count {
            let x = *values.last().unwrap();
            values.extend([2, 4, 5].map(|power| x.pow([power])));
        }
        let submit = async |name, values: &[Fr]| {
            let file =
                service.file(&format!("{name}{batch}"), &Witness::from_values(values).to_bytes());
            service.alice.submit(id, batch, &file, by(slicing)).await.unwrap()
        };
        for wire in [32, 34] {
            let mut wrong = values.clone();
            wrong[wire - 1] = Fr::from(7);
            let reason = submit(wire, &wrong).await.failure.unwrap().reason;
            let expected = [format!("constraint {} of", wire - 2), format!("wire {wire} = 7")];
            assert!(expected.iter().all(|it| reason.contains(it)), "{reason}");
        }
        submit(0, &values).await;
        assert_eq!(service.settled(batch).await.state, JobState::Published);
    }
}

#[tokio::test]
async fn a_file_that_an_earlier_build_registered_keeps_its_verifying_key() {
    let programs = Folder::new();
    let installed = install_earlier(&programs);
    let shape = Shape { log_gates: 16, log_chunk: 13, workers: 0, ..SMALL };
    let service = Service::of(&installed, shape).await;
    let (alice, coordinator) = (&service.alice, &service.cluster.coordinators[0].process);
    let file = service.file("powers.r1cs", &powers(12_000));
    let register = async |size| alice.register(&file, size, |_| {}).await.unwrap();
    let by_command = |options: &str| {
        let mut command = std::process::Command::new(&installed);
        command.args(["register", "--no-shards", "--circuit"]).arg(&file).args(options.split(' '));
        command.args(["--url", &service.cluster.urls()[0], "--token", &service.token("alice")]);
        command.output().unwrap()
    };
    let (first, hinted) = (register(None).await.id, by_command("--witnesses 2"));
    assert!(hinted.status.success(), "{hinted:?}");
    let key = alice.verifying_key(first).await.unwrap();
    install_ours(&installed);
    stop_and_start(coordinator).await;
    let mut again = by_command("--witnesses 2");
    // Only where the option chose no more than a layout, since dd873cc's id tells its witnesses.
    if !again.status.success() {
        let id = String::from_utf8_lossy(&hinted.stdout);
        let all = alice.circuits().await.unwrap();
        assert!(all.iter().any(|it| it.id.to_string() == id.trim() && it.slots == 1));
        again = by_command(&same_key::offered_options(&again, id.trim())[0]);
    }
    assert_eq!((register(None).await.id, again.stdout), (first, hinted.stdout));

    // Another tenant gets the cheaper layout for the same id.
    let bob = service.impatient("bob");
    assert_eq!(bob.register(&file, None, |_| {}).await.unwrap().id, first);
    assert_eq!(layout(&bob, first).await, R1csLayout::Quintic);
    let mut values = vec![Fr::ONE; 36_001];
    values[31] = Fr::from(7);
    let wrong = service.file("wrong", &Witness::from_values(&values).to_bytes());
    for tenant in [alice, &bob] {
        let job = tenant.submit(first, 0, &wrong, by(Slicing::ALL[0])).await.unwrap();
        let reason = job.failure.unwrap().reason;
        assert!(reason.contains("constraint 30 of"), "{reason}");
        assert_eq!(reason.matches("from constraint").count(), 1, "{reason}");
    }

    let recut = register(Some(1 << 11)).await;
    assert!(recut.id != first && alice.verifying_key(recut.id).await.unwrap() == key);
    coordinator.kill();
    for blob in [keys::key, keys::cut_key_copy].map(|name| name(recut.cut_key.unwrap())) {
        std::fs::remove_file(service.blob(&blob)).unwrap();
    }
    coordinator.restart().unwrap();
    assert_eq!(register(Some(1 << 11)).await, recut);
}

/// With a larger setup the service would choose another layout, as it may after an upgrade.
#[tokio::test]
async fn a_lost_cut_key_comes_back_in_its_layout_whichever_would_be_chosen_now() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (alice, coordinator) = (&service.alice, &service.cluster.coordinators[0].process);
    let file = service.file("powers.r1cs", &powers(1 << (SMALL.log_gates - 1)));
    let first = alice.register(&file, None, |_| {}).await.unwrap();
    let key = alice.verifying_key(first.id).await.unwrap();
    assert_eq!(layout(alice, first.id).await, R1csLayout::Quintic);

    coordinator.kill();
    for blob in [keys::key, keys::cut_key_copy].map(|name| name(first.cut_key.unwrap())) {
        std::fs::remove_file(service.blob(&blob)).unwrap();
    }
    std::fs::remove_file(service.folder.path("srs")).unwrap();
    let larger =
        format!("setup --gates 2^11 --insecure-seed 1 --scheme {} --out srs", first.scheme);
    service.folder.run(0, &larger);
    coordinator.restart().unwrap();

    assert_eq!(alice.register(&file, None, |_| {}).await.unwrap(), first);
    assert!(alice.verifying_key(first.id).await.unwrap() == key);
}

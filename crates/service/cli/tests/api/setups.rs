//! An operator replaces a setup whose secret has leaked.

use std::fs;
use std::path::Path;

use shardproof_api::intake::Setups;
use shardproof_circuit::Circuit;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Slicing, SubmitOptions};
use shardproof_coordinator::keys;
use shardproof_digest::Digest;
use shardproof_local::process::Launch;
use shardproof_protocol::api::{ErrorCode, JobState};
use shardproof_prover::commitment::PowersWriter;
use shardproof_prover::{CutKey, Place, Scheme, Setup, cut_keys, fixture};
use shardproof_verifier::encoding::write_g1;
use shardproof_verifier::opening::OpeningKey;
use shardproof_verifier::{Proof, parse_public, verify};

use crate::common::Folder;
use crate::service::{SMALL, Service, by, code};

#[tokio::test]
async fn replacing_a_setup_retires_its_keys_and_registering_again_makes_new_ones() {
    let service = Service::start(SMALL).await;
    let Service { alice, folder, circuit: old, .. } = &service;
    service.submit(0, 0).await.unwrap();
    let first = service.proved(0, 0).await;
    let mut keys = vec![alice.verifying_key(*old).await.unwrap()];

    for (batch, flags) in [(1, "--insecure-seed 2"), (2, "--insecure-seed 2 --scheme powers")] {
        let coordinator = &service.cluster.coordinators[0].process;
        coordinator.kill();
        fs::remove_file(folder.path("srs")).unwrap();
        let setup = folder.run(0, &format!("setup --gates 2^9 {flags} --out srs"));
        coordinator.restart().unwrap();

        let info = alice.register(&folder.path("circuit"), None, |_| {}).await.unwrap();
        let key = alice.verifying_key(info.id).await.unwrap();
        assert!(!keys.contains(&key), "it is a key of a setup that was replaced");
        folder.run(0, "keygen --srs srs --circuit circuit --out keys");
        assert_eq!(key.to_bytes(), fs::read(folder.path("keys/verifying.key")).unwrap());
        fs::remove_dir_all(folder.path("keys")).unwrap();
        assert_eq!(info.setup, setup["setup"]);
        assert_eq!(alice.register(&folder.path("circuit"), None, |_| {}).await.unwrap(), info);

        let witness = service.witness(0);
        for slicing in Slicing::ALL {
            let refused = alice.submit(*old, batch, &witness, by(slicing)).await;
            assert_eq!(code(refused), ErrorCode::Forbidden);
            let repeated = alice.submit(*old, 0, &witness, by(slicing)).await;
            assert_eq!(repeated.unwrap().state, JobState::Published);
        }
        alice.submit(info.id, batch, &witness, SubmitOptions::default()).await.unwrap();
        assert_eq!(service.settled(batch).await.state, JobState::Published);
        let published = alice.proof(batch).await.unwrap();
        let proof = Proof::from_bytes(&key, &published.proof).unwrap();
        verify(&key, &parse_public(&published.public).unwrap(), &proof).unwrap();
        keys.push(key);
    }
    // What was published stays, with the key that it verifies against.
    assert_eq!(service.proved(0, 0).await, first);
}

#[tokio::test]
async fn adding_a_setup_of_the_retired_scheme_changes_no_id() {
    let service = Service::start(SMALL).await;
    let Service { alice, folder, .. } = &service;
    let coordinator = &service.cluster.coordinators[0].process;
    coordinator.kill();
    fs::remove_file(folder.path("srs")).unwrap();
    folder.run(0, "setup --gates 2^9 --insecure-seed 2 --scheme powers --out srs");
    coordinator.restart().unwrap();
    let before = alice.register(&folder.path("circuit"), None, |_| {}).await.unwrap();

    folder.run(0, "setup --gates 2^9 --insecure-seed 3 --out added");
    let line = fs::read_to_string(format!("/proc/{}/cmdline", coordinator.id().unwrap())).unwrap();
    coordinator.kill();
    let launch = Launch::new(env!("CARGO_BIN_EXE_shardproof"), folder.path("with-two.log"));
    let launch = launch.args(line.split_terminator('\0').skip(1));
    let _with_two = launch.flag("--srs", folder.path("added")).start().unwrap();
    assert_eq!(alice.register(&folder.path("circuit"), None, |_| {}).await.unwrap(), before);
}

#[tokio::test]
async fn a_circuit_whose_key_is_lost_and_whose_setup_is_replaced_is_registered_again() {
    for (flags, chunk_size) in [("", None), ("--scheme powers", Some(64)), ("", Some(128))] {
        let service = Service::start(SMALL).await;
        let Service { alice, folder, .. } = &service;
        let lost = Digest::of(&service.cut_key().await.to_bytes());
        let coordinator = &service.cluster.coordinators[0].process;
        coordinator.kill();
        for copy in [keys::key(lost), keys::cut_key_copy(lost)] {
            fs::remove_file(service.blob(&copy)).unwrap();
        }
        fs::remove_file(folder.path("srs")).unwrap();
        let setup =
            folder.run(0, &format!("setup --gates 2^9 --insecure-seed 2 {flags} --out srs"));
        coordinator.restart().unwrap();

        let file = folder.path("circuit");
        let info = alice.register(&file, chunk_size, |_| {}).await.unwrap();
        assert_ne!(info.id, service.circuit, "an id never changes its key");
        assert_eq!(info.setup, setup["setup"]);
        assert_eq!(alice.register(&file, chunk_size, |_| {}).await.unwrap(), info);
        alice.submit(info.id, 0, &service.witness(0), SubmitOptions::default()).await.unwrap();
        assert_eq!(service.settled(0).await.state, JobState::Published);
    }
}

/// With `τ·H` as it was, so that it keeps its name. Under PST it keeps the last secret.
#[tokio::test]
async fn the_true_setup_retires_keys_that_were_made_from_a_doctored_one() {
    for (scheme, in_g1) in
        [(Scheme::Powers, false), (Scheme::Powers, true), (Scheme::Pst, false), (Scheme::Pst, true)]
    {
        let folder = Folder::new();
        let setup = fixture::secure_setup(scheme, &folder.path("srs"), 6, |_| ());
        let circuit = Generator::new(Kind::Random, 64, 1).unwrap();
        circuit.write_circuit(folder.path("circuit")).unwrap();
        let circuit = Circuit::open(folder.path("circuit")).unwrap();
        let mut key = cut_keys(&setup, &circuit, 4, |_, _, _| Ok(())).unwrap();
        let setups = Setups::open(&[folder.path("srs")], false).unwrap();
        setups.vouch_for(&key).await.unwrap();
        match &mut key.verifying.opening {
            _ if in_g1 => key.chunks[3].basis = Digest::of(b"a basis with a planted point"),
            OpeningKey::Powers(powers) => powers.tau_b = powers.tau,
            OpeningKey::Pst(tau) => tau[0] = tau[1],
        }
        assert_eq!(key.verifying.opening.setup(), setup.id());
        let has_its_name =
            key.verifying.opening.fingerprint() == setup.opening_key(6).fingerprint();
        assert_eq!(has_its_name, in_g1 || scheme == Scheme::Powers);
        assert_eq!(setups.vouch_for(&key).await.unwrap_err().code, ErrorCode::Forbidden);
    }
}

#[tokio::test]
async fn a_setup_that_is_too_small_to_check_a_key_does_not_vouch_for_it() {
    for scheme in Scheme::ALL {
        let folder = Folder::new();
        let setup = fixture::secure_setup(scheme, &folder.path("srs"), 6, |_| ());
        setup.write_for(2, folder.path("small")).unwrap();
        let circuit = Generator::new(Kind::Random, 64, 1).unwrap();
        let circuit = circuit.write_circuit(folder.path("circuit")).unwrap();
        let mut key = cut_keys(&setup, &circuit, 4, |_, _, _| Ok(())).unwrap();
        match &mut key.verifying.opening {
            OpeningKey::Powers(powers) => powers.tau_b = powers.tau,
            OpeningKey::Pst(tau) => tau[0] = tau[1],
        }
        let setups = Setups::open(&[folder.path("small")], false).unwrap();
        let refusal = setups.vouch_for(&key).await.unwrap_err();
        assert!(refusal.message.contains("a file for 2^6 gates"), "{refusal}");
    }
}

/// The first 16 powers of the Hermez ceremony, as `setup --ptau` writes them.
const HERMEZ: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/api/hermez.srs");

#[tokio::test]
async fn the_service_names_a_ceremony_only_while_it_has_a_checked_file_to_compare_with() {
    let service = Service::start(SMALL).await;
    let Service { alice, folder, .. } = &service;
    let restart_on = |setup: &Path| {
        let coordinator = &service.cluster.coordinators[0].process;
        coordinator.kill();
        fs::copy(setup, folder.path("srs")).unwrap();
        coordinator.restart().unwrap();
    };
    let (file, circuit) = (folder.path("small"), Generator::new(Kind::Random, 16, 1).unwrap());
    circuit.write_circuit(&file).unwrap();
    restart_on(HERMEZ.as_ref());
    let info = alice.register(&file, None, |_| {}).await.unwrap();
    assert_eq!(info.ceremony.as_deref(), Some("Hermez"));
    assert!(alice.circuits().await.unwrap().contains(&info));

    Setup::open(HERMEZ).unwrap().write_for(2, folder.path("shorter")).unwrap();
    restart_on(&folder.path("shorter"));
    assert!(alice.circuits().await.unwrap().iter().all(|info| info.ceremony.is_none()));
    let status = service.get("alice", &format!("/v1/circuits/{}", info.id)).await.ok();
    assert!(status["state"] == "ready" && status["ceremony"].is_null(), "{status}");
}

/// An earlier version made keys from whatever file it was given, and the service may still have it.
#[tokio::test]
async fn a_key_with_a_planted_point_is_not_named_after_a_ceremony() {
    let (folder, setup) = (Folder::new(), Setup::open(HERMEZ).unwrap());
    let circuit = Generator::new(Kind::Random, 16, 1).unwrap();
    let circuit = circuit.write_circuit(folder.path("circuit")).unwrap();
    let key = cut_keys(&setup, &circuit, 4, |_, _, _| Ok(())).unwrap();
    let named = async |file: &Path, key: &CutKey| {
        Setups::open(&[file.into()], false).unwrap().ceremony_of(key).await
    };
    assert_eq!(named(HERMEZ.as_ref(), &key).await, Some("Hermez"));

    let mut in_g2 = key.clone();
    let OpeningKey::Powers(powers) = &mut in_g2.verifying.opening else { panic!("powers of tau") };
    powers.tau_b = -powers.tau;
    assert_eq!(named(HERMEZ.as_ref(), &in_g2).await, None);
    fs::write(folder.path("planted.key"), in_g2.verifying.to_bytes()).unwrap();
    let said = folder.run(0, "contract --key planted.key --out Verifier.sol").to_string();
    assert!(!said.contains("Hermez") && !said.contains(&setup.id().to_string()), "{said}");

    let Setup::Powers(powers) = &setup else { panic!("powers of tau") };
    let forge = |name: &str, at: usize, insecure| {
        let (mut points, mut bytes) = (powers.points(0..16).unwrap(), Vec::new());
        points[at] = points[0];
        points.iter().for_each(|point| write_g1(&mut bytes, point));
        let mut forged = PowersWriter::create(folder.path(name), 4).unwrap();
        forged.push(&bytes).unwrap();
        Setup::Powers(forged.finish(powers.squares(), insecure).unwrap())
    };
    let mut in_basis = key.clone();
    let basis = forge("forged", 15, false).basis_bytes(Place {
        log_rows: 4,
        log_chunk: 4,
        chunk: 0,
        stack: None,
    });
    in_basis.chunks[0].basis = Digest::of(&basis.unwrap());
    assert_eq!(named(HERMEZ.as_ref(), &in_basis).await, None);
    assert_eq!(named(&folder.path("forged"), &in_basis).await, None);

    let combining = forge("early", 3, false).combining_key(4, 4).unwrap();
    let setups = Setups::open(&[HERMEZ.into()], false).unwrap();
    setups.vouch_for(&CutKey { combining, ..key.clone() }).await.unwrap_err();

    // The true file goes bad after it was checked.
    fs::copy(HERMEZ, folder.path("srs")).unwrap();
    let setups = Setups::open(&[folder.path("srs")], false).unwrap();
    let in_two = cut_keys(&setup, &circuit, 3, |_, _, _| Ok(())).unwrap();
    assert_eq!(setups.ceremony_of(&in_two).await, Some("Hermez"));
    fs::write(folder.path("srs"), []).unwrap();
    assert_eq!(setups.ceremony_of(&in_basis).await, None);
    assert_eq!(setups.vouch_for(&in_basis).await.unwrap_err().code, ErrorCode::Unavailable);
    setups.vouch_for(&in_two).await.unwrap();

    forge("unchecked", 15, true);
    let made = folder.run(0, "keygen --srs unchecked --circuit circuit --out keys");
    assert!(made["ceremony"].is_null(), "{made}");
    let setups = Setups::open(&[folder.path("unchecked")], true).unwrap();
    assert!(setups.to_string().contains("INSECURE"), "{setups}");
}

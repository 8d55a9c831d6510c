//! Founding a deployment, and refusing one that was founded in the place of another.

use shardproof_store::{Deployment, DurableLog, Envelope, Error, HighWaterMark, Restoring, Term};

use crate::rig::{SECRET, Stores, put, worth};

#[tokio::test(start_paused = true)]
async fn a_coordinator_refuses_a_deployment_that_was_founded_in_the_place_of_its_own() {
    let [older, lost, emptied] = [Stores::new().await, Stores::new().await, Stores::new().await];
    older.open_with(older.newcomer("here")).await.unwrap();
    let remembering = lost.newcomer("here");
    lost.open_with(remembering.clone()).await.unwrap();
    assert!(emptied.open_with(emptied.newcomer("here")).await.unwrap().is_cold());
    assert!(matches!(emptied.open_with(remembering.clone()).await, Err(Error::Refused(_))));
    assert!(emptied.open_with(emptied.newcomer("here")).await.is_err(), "it left no alarm");

    assert_eq!(emptied.restore().await.unwrap().len(), 1);
    emptied.open_with(remembering.clone()).await.unwrap();
    // A machine may be given to another deployment, whose bucket has the same address.
    older.open_with(remembering).await.unwrap();
}

/// The earlier version's file says neither where nor when it saw a mark.
#[tokio::test]
async fn or_at_another_address_if_it_has_refused_those_stores_while_they_were_empty() {
    for has_refused in [false, true] {
        let stores = Stores::new().await;
        let (file, value) =
            (stores._dir.path().join("seen"), &[[7, 0, 0, 0, 0, 0, 0, 0]; 5].concat());
        let earlier = Envelope { version: 6, deployment: Deployment::default(), value };
        std::fs::write(&file, earlier.seal("seen-marks")).unwrap();
        let remembering = HighWaterMark::load(&file, "new").founding(true);
        if has_refused {
            assert!(stores.open_with(remembering.clone()).await.is_err());
        }
        stores.open_with(stores.newcomer("new")).await.unwrap();
        assert_eq!(stores.open_with(remembering).await.is_err(), has_refused);
    }
}

#[tokio::test]
async fn a_standby_refuses_a_deployment_that_was_founded_at_its_new_address() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    lost.open_with(lost.newcomer("old")).await.unwrap();
    let file = lost.file_of_a_standby("old").await;
    let standby = || HighWaterMark::load(&file, "new").founding(true);
    // It would have refused them, had it been elected first.
    assert!(matches!(Stores::new().await.open_with(standby()).await, Err(Error::Refused(_))));

    emptied.open_with(emptied.newcomer("new")).await.unwrap();
    // A machine may be given to another service, which has a key of its own.
    emptied.open_with(standby().signing_as(b"another")).await.unwrap();
    let is_refused = emptied.open_with(standby()).await.is_err();
    assert!(is_refused, "it leads a deployment that has taken the place of its own");
}

#[tokio::test]
async fn nobody_founds_one_beside_a_standby_whose_file_an_earlier_version_wrote_last() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    lost.open_with(lost.newcomer("old")).await.unwrap();
    let file = lost.file_of_a_standby("old").await;
    // Earlier versions noted a mark under its address alone. Here the signer's place is zeros.
    let bytes = std::fs::read(&file).unwrap();
    let sealed = Envelope::open("seen-marks", &bytes).unwrap();
    let mut entries = Vec::from_iter(sealed.value.chunks(80));
    entries.retain(|entry| entry[40..56] != [0; 16]);
    assert_eq!((sealed.value.len(), entries.len()), (160, 1));
    std::fs::write(&file, Envelope { value: entries[0], ..sealed }.seal("seen-marks")).unwrap();
    let standby = || HighWaterMark::load(&file, "new");
    assert!(matches!(Stores::new().await.open_with(standby()).await, Err(Error::Refused(_))));

    assert!(emptied.open_with(emptied.newcomer("new").founding(false)).await.is_err());
    let is_refused = emptied.open_with(standby()).await.is_err();
    assert!(is_refused, "it leads a deployment that has taken the place of its own");
}

fn token(term: &DurableLog, name: &[u8; 32]) -> String {
    term.service().sign(&term.token(&SECRET), name)
}

async fn hear(term: &DurableLog, token: &str) -> Result<(), Error> {
    term.hear(token, &SECRET).await?;
    term.hear_of_others(token, &term.service(), &[SECRET]).await
}

#[tokio::test(start_paused = true)]
async fn so_does_a_worker_or_a_client_if_no_coordinator_remembers() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    let former = lost.open_with(lost.newcomer("old")).await.unwrap();
    let (shown, of_another_name) = (token(&former, &SECRET), token(&former, &[2; 32]));
    let term = emptied.open_with(emptied.newcomer("new")).await.unwrap();
    hear(&term, &of_another_name).await.unwrap();
    for at in (0..shown.len()).filter(|&at| &shown[at..=at] != "0") {
        hear(&term, &format!("{}0{}", &shown[..at], &shown[at + 1..])).await.unwrap();
        hear(&term, &shown[..at]).await.unwrap();
    }
    // The earlier of the two is not stopped.
    hear(&former, &token(&term, &SECRET)).await.unwrap();

    assert!(hear(&term, &shown).await.is_err());
    assert!(emptied.open().await.is_err(), "it left no alarm");
    emptied.restore_at("new", Restoring::accept_loss).await;
    hear(&emptied.open().await.unwrap().0, &shown).await.unwrap();
}

/// Whether the token of an earlier deployment stops one at another address that has taken a circuit.
async fn a_late_token_stops_a_newer_deployment(token: impl Fn(&DurableLog) -> String) -> bool {
    let [first, second] = [Stores::new().await, Stores::new().await];
    let former = first.open_with(first.newcomer("old")).await.unwrap();
    let term = second.open_with(second.newcomer("new")).await.unwrap();
    term.commit(vec![put("circuit/0", "value")]).await.unwrap();
    // It may only have been cut off.
    former.mark().await.unwrap();
    hear(&term, &token(&former)).await.is_err()
}

#[tokio::test]
async fn no_worker_of_one_service_stops_a_second_that_has_keys_of_its_own() {
    assert!(!a_late_token_stops_a_newer_deployment(|it| token(it, &[2; 32])).await);
}

/// The founder kept `--found`, lost its own disk with both stores, and has a bucket at a new address.
#[tokio::test]
async fn a_late_witness_stops_a_service_that_was_founded_again() {
    assert!(a_late_token_stops_a_newer_deployment(|it| token(it, &SECRET)).await);
}

/// It also stood for an address and a URL.
#[tokio::test]
async fn so_does_one_whose_token_is_of_format_9() {
    let of_format_9 = |term: &DurableLog| {
        let (first, deployment) = (term.token(&SECRET), term.deployment());
        let body =
            format!("{first}{deployment}{:016x}{}", 1_700_000_000_000_000u64, "7".repeat(32));
        let key = blake3::derive_key("shardproof token of a mark", &SECRET);
        let mac = blake3::keyed_hash(&key, &[&deployment.0, body.as_bytes()].concat());
        body + &mac.to_string()[..32]
    };
    assert!(a_late_token_stops_a_newer_deployment(of_format_9).await);
}

/// It would serve until an observer returns.
#[tokio::test]
async fn none_is_founded_without_the_operators_word() {
    let stores = Stores::new().await;
    let unasked = || stores.newcomer("here").founding(false);
    let refusal = stores.open_with(unasked()).await.map(drop).unwrap_err();
    assert!(matches!(refusal, Error::Refused(why) if why.contains("--found")));
    assert_eq!(stores.raw.scan("").await.unwrap(), []);
    assert_eq!(stores.blobs.list("").await.unwrap(), [""; 0]);

    let founder = stores.newcomer("here");
    stores.open_with(founder.clone()).await.unwrap();
    stores.open_with(unasked()).await.unwrap();
    assert!(Stores::new().await.open_with(founder).await.is_err(), "it founds twice");

    // So looks a metadata store that is put back to its first day, beside a bucket that is lost.
    stores.blobs.delete_prefix("deployment").await.unwrap();
    assert!(stores.open_with(unasked()).await.is_err());
}

#[tokio::test]
async fn two_empty_metadata_stores_never_both_get_one_bucket() {
    for _ in 0..20 {
        let (first, second) = (Stores::new().await, Stores::new().await);
        let second = Stores { blobs: first.blobs.clone(), ..second };
        let _ = tokio::join!(first.open(), second.open());
        assert!(first.open().await.is_err() || second.open().await.is_err());
    }
}

#[tokio::test]
async fn a_deployment_with_no_record_yet_outlives_its_marks_but_takes_no_other_bucket() {
    let (first, second) = (Stores::new().await, Stores::new().await);
    let second = Stores { blobs: first.blobs.clone(), ..second };
    let founded = first.open().await.unwrap().0.deployment();
    first.blobs.delete_prefix("deployment").await.unwrap();
    assert_eq!(first.open().await.unwrap().0.deployment(), founded);

    first.blobs.delete_prefix("deployment").await.unwrap();
    second.open().await.unwrap();
    assert!(matches!(first.open().await, Err(Error::Refused(_))));
}

#[tokio::test(start_paused = true)]
async fn a_fresh_start_by_a_restore_is_no_rehearsal() {
    let stores = Stores::new().await;
    stores.restore_at("here", Restoring::accept_loss).await;
    assert!(!stores.open().await.unwrap().0.may_be_rehearsal());
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_has_lost_its_term_writes_no_fence() {
    let stores = Stores::new().await;
    let mut restoring = stores.look().await.unwrap();
    stores.raw.resign().await;
    assert!(restoring.fence(<_>::default()).await.is_err());
    assert_eq!(stores.blobs.list("").await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_accepts_a_loss_forgets_the_former_key_of_tokens() {
    let stores = Stores::new().await;
    let history = async |secret| {
        let term = stores.open_with(stores.newcomer("here").with_secret(&secret)).await.unwrap();
        term.token(&secret)[..16].to_owned()
    };
    let first = history(SECRET).await;
    assert_eq!(history([2; 32]).await, first);
    stores.restore_at("here", Restoring::accept_loss).await;
    assert_ne!(history([2; 32]).await, first);
}

/// A coordinator's receipt key, its certificate's key, and whether the former is in its folder.
type Keys = (u8, u8, bool);

/// Whether a coordinator with the `present` keys, which remembers nothing, refuses a backup of one that
/// had `its_keys`. An earlier version's backup names none.
async fn refuses_a_backup(its_keys: Option<Keys>, present: Keys) -> bool {
    let [theirs, empty] = [Stores::new().await, Stores::new().await];
    let with = |seen: HighWaterMark, &(receipts, certificate, is_in_folder): &Keys| {
        let seen = seen.signing_as(&[receipts]).with_secret(&[receipts; 32]);
        seen.certified_by(&[certificate], is_in_folder)
    };
    let term =
        theirs.open_with(its_keys.iter().fold(theirs.newcomer("there"), with)).await.unwrap();
    let backup = term.snapshot().await.unwrap().without_token_key(worth);
    let restore = async |seen: HighWaterMark| {
        let (raw, blobs, backup) = (empty.raw.clone(), empty.blobs.clone(), Some(backup.clone()));
        let mut restoring =
            Restoring::look(raw, blobs, worth, backup, seen, rand::random()).await?;
        restoring.replace_former_stores();
        restoring.check_purpose(false)?;
        restoring.fence(<_>::default()).await?;
        restoring.finish(Vec::new()).await
    };
    let coordinator = || with(empty.newcomer("new"), &present);
    let is_refused = restore(coordinator()).await.is_err();
    // A restore that is not given the keys leaves it to the coordinator.
    for _ in 0..2 {
        restore(empty.newcomer("new")).await.unwrap();
        assert_eq!(empty.open_with(coordinator()).await.is_err(), is_refused);
    }
    assert!(restore(coordinator().expecting(Some(Deployment([1; 16])))).await.is_err());
    restore(coordinator().expecting(Some(term.deployment()))).await.unwrap();
    empty.open_with(coordinator()).await.unwrap();
    // From now on its keys may change.
    empty.open_with(with(empty.newcomer("new"), &(8, 9, true))).await.unwrap();
    is_refused
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_refuses_the_backup_of_a_service_that_had_another_receipt_key() {
    assert!(refuses_a_backup(Some((2, 1, false)), (1, 1, false)).await);
}

#[tokio::test(start_paused = true)]
async fn it_takes_one_that_may_have_its_keys_and_a_receipt_key_outlasts_a_certificate() {
    for (keys, present) in [
        (Some((1, 1, true)), (1, 1, true)),
        (None, (1, 1, true)),
        (Some((1, 2, false)), (1, 1, false)),
    ] {
        assert!(!refuses_a_backup(keys, present).await);
    }
}

/// A single coordinator's backup brings the `receipts.key` of its folder.
#[tokio::test(start_paused = true)]
async fn another_services_backup_is_refused_though_it_brings_its_own_receipt_key() {
    assert!(refuses_a_backup(Some((2, 2, true)), (2, 1, true)).await);
}

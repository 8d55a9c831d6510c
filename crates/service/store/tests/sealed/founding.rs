//! Founding a deployment, and refusing one that was founded in the place of another.

use shardproof_store::{Deployment, Envelope, Error, Restoring, SeenMarks, Term};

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
        let remembering = SeenMarks::load(&file, "new").founding(true);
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
    let standby = || SeenMarks::load(&file, "new").founding(true);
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
    let standby = || SeenMarks::load(&file, "new");
    assert!(matches!(Stores::new().await.open_with(standby()).await, Err(Error::Refused(_))));

    assert!(emptied.open_with(emptied.newcomer("new").founding(false)).await.is_err());
    let is_refused = emptied.open_with(standby()).await.is_err();
    assert!(is_refused, "it leads a deployment that has taken the place of its own");
}

#[tokio::test(start_paused = true)]
async fn so_does_a_worker_or_a_client_if_no_coordinator_remembers() {
    let [lost, emptied] = [Stores::new().await, Stores::new().await];
    let former = lost.open_with(lost.newcomer("old")).await.unwrap();
    let (token, of_another_key) = (former.token(&SECRET), former.token(&[2; 32]));
    let term = emptied.open_with(emptied.newcomer("new")).await.unwrap();
    term.hear(&of_another_key, &SECRET).await.unwrap();
    for at in (0..token.len()).filter(|&at| &token[at..=at] != "0") {
        term.hear(&format!("{}0{}", &token[..at], &token[at + 1..]), &SECRET).await.unwrap();
    }
    // Two deployments that serve side by side stop neither.
    former.mark().await.unwrap();
    term.hear(&former.token(&SECRET), &SECRET).await.unwrap();
    former.hear(&term.token(&SECRET), &SECRET).await.unwrap();

    assert!(term.hear(&token, &SECRET).await.is_err());
    assert!(emptied.open().await.is_err(), "it left no alarm");
    emptied.restore_at("new", Restoring::accept_loss).await;
    emptied.open().await.unwrap().0.hear(&token, &SECRET).await.unwrap();
}

/// Whether a token of an earlier deployment stops one that has taken a circuit since.
async fn a_late_token_stops_a_newer_deployment() -> bool {
    let [first, second] = [Stores::new().await, Stores::new().await];
    let token = first.open_with(first.newcomer("old")).await.unwrap().token(&SECRET);
    let term = second.open_with(second.newcomer("new")).await.unwrap();
    term.commit(vec![put("circuit/0", "value")]).await.unwrap();
    term.hear(&token, &SECRET).await.is_err()
}

#[tokio::test]
async fn no_worker_of_one_service_stops_a_second_that_is_in_use_with_the_same_key() {
    assert!(!a_late_token_stops_a_newer_deployment().await);
}

/// The founder kept `--found`, lost its own disk with both stores, and has a bucket at a new address.
/// Its inputs are those of the test before.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_late_witness_stops_a_service_that_was_founded_again() {
    assert!(a_late_token_stops_a_newer_deployment().await, "known issue: it uses numbers again");
}

/// As the tests before show, a witness that returns late could not stop it.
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

#[tokio::test]
async fn two_single_coordinators_may_have_folders_of_one_name() {
    for (url, is_stopped) in [("http://second", false), ("http://first", true)] {
        let lead = async |stores: &Stores, url| {
            stores.open_with(stores.newcomer("/data").serving("/data", url)).await.unwrap()
        };
        let [first, second] = [Stores::new().await, Stores::new().await];
        let token = lead(&first, "http://first").await.token(&SECRET);
        let term = lead(&second, url).await;
        term.commit(vec![put("circuit/0", "value")]).await.unwrap();
        assert_eq!(term.hear(&token, &SECRET).await.is_err(), is_stopped);
    }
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

/// Whether a coordinator that served one deployment with [`SECRET`], and now has `present_key`, refuses
/// another's backup. An earlier version's backup names no key.
async fn refuses_a_backup(its_key: Option<[u8; 32]>, present_key: [u8; 32]) -> bool {
    let [ours, theirs, empty] = [Stores::new().await, Stores::new().await, Stores::new().await];
    let with = |seen: SeenMarks, key: &[u8; 32]| seen.signing_as(key).with_secret(key);
    let term = theirs.open_with(its_key.iter().fold(theirs.newcomer("there"), with)).await.unwrap();
    let remembering = with(ours.newcomer("here"), &SECRET);
    ours.open_with(remembering.clone()).await.unwrap();
    let backup = Some(term.snapshot().await.unwrap().without_token_key(worth));
    let (raw, blobs, seen) = (empty.raw.clone(), empty.blobs.clone(), empty.newcomer("new"));
    let mut restoring = Restoring::look(raw, blobs, worth, backup, seen, 1).await.unwrap();
    restoring.replace_former_stores();
    restoring.fence(<_>::default()).await.unwrap();
    restoring.finish(Vec::new()).await.unwrap();
    let remembering = with(remembering, &present_key);
    let is_refused = empty.open_with(remembering.clone()).await.is_err();
    empty.restore_at("new", Restoring::accept_loss).await;
    empty.open_with(remembering).await.unwrap();
    is_refused
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_refuses_the_backup_of_a_service_that_had_another_receipt_key() {
    assert!(refuses_a_backup(Some([2; 32]), SECRET).await);
}

#[tokio::test(start_paused = true)]
async fn a_deployment_that_was_founded_by_mistake_stops_no_backup_that_may_have_its_key() {
    for key in [Some(SECRET), None] {
        assert!(!refuses_a_backup(key, SECRET).await);
    }
}

/// A single coordinator's backup brings the `receipts.key` of its folder.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn another_services_backup_is_refused_though_it_brings_its_own_receipt_key() {
    assert!(refuses_a_backup(Some([2; 32]), [2; 32]).await, "known issue: it is served");
}

#[tokio::test]
async fn a_single_coordinators_url_is_its_services_wherever_that_is_founded_again() {
    let lead = async |stores: &Stores, bucket| {
        stores.open_with(stores.newcomer(bucket).serving(bucket, "http://first")).await.unwrap()
    };
    let [first, second] = [Stores::new().await, Stores::new().await];
    let token = lead(&first, "/data").await.token(&SECRET);
    let term = lead(&second, "http://s3/bucket").await;
    term.commit(vec![put("circuit/0", "value")]).await.unwrap();
    assert!(term.hear(&token, &SECRET).await.is_err());
}

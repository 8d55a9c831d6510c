//! Coordinators, workers and clients recognize stores that were put back, moved or replaced.

use std::time::Duration;

use shardproof_store::{DurableLog, Error, HighWaterMark, Restoring, Term};

use crate::rig::{SECRET, Stores, put, worth};

#[tokio::test]
async fn a_coordinator_knows_stores_that_are_put_back_at_another_address() {
    let (stores, old) = (Stores::new().await, Stores::new().await);
    stores.commit(vec![put("job/0", "value")]).await;
    let copied = stores.raw.scan("").await.unwrap().into_iter();
    old.raw.commit(copied.map(|(key, value)| put(&key, value)).collect()).await.unwrap();
    for mark in stores.blobs.list("").await.unwrap() {
        old.blobs.put(&mark, stores.blobs.get_if(&mark, |_| true).await.unwrap()).await.unwrap();
    }
    stores.open().await.unwrap();
    let file = stores._dir.path().join("seen");
    let (seen, is_saved) = (HighWaterMark::load(&file, "here"), async {
        while !file.exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    tokio::select! { never = seen.keep_up(&stores.blobs, file.clone()) => never, () = is_saved => {} }
    let moved = || HighWaterMark::load(&file, "there");
    DurableLog::open(stores.raw, stores.blobs, worth, 1, moved()).await.unwrap();
    let refusal =
        DurableLog::open(old.raw, old.blobs, worth, 2, moved()).await.map(drop).unwrap_err();
    assert!(refusal.to_string().contains("both stores have been put back"), "{refusal}");
}

/// Stores are copied at the address "first", restored at one, and the copy is then started at another.
#[tokio::test(start_paused = true)]
async fn witnesses_know_stores_from_before_a_restore_unless_that_may_have_been_a_rehearsal() {
    for (restored_at, back_at, is_known) in [
        ("first", "second", true),
        ("second", "third", true),
        ("second", "second", true),
        ("second", "first", false),
    ] {
        let stores = Stores::new().await;
        let term = stores.open_with(stores.newcomer("first")).await.unwrap();
        term.commit(vec![put("job/0", "value")]).await.unwrap();
        let old = [stores.copy().await, stores.copy().await];
        let (token, file) = stores.observers_of_a_restore(restored_at).await;

        let term = old[0].open_with(old[0].newcomer(back_at)).await.unwrap();
        let by_worker = term.hear(&token, &SECRET).await.is_err();
        let by_coordinator = old[1].open_with(HighWaterMark::load(&file, back_at)).await.is_err();
        assert_eq!([by_worker, by_coordinator], [is_known; 2], "{restored_at}, {back_at}");
    }
}

#[tokio::test(start_paused = true)]
async fn witnesses_know_stores_that_a_restore_has_replaced_at_their_own_address() {
    let former = Stores::new().await;
    former.open_with(former.newcomer("first")).await.unwrap();
    let present = former.copy().await;
    let (raw, blobs, seen) =
        (present.raw.clone(), present.blobs.clone(), present.newcomer("second"));
    let mut restoring = Restoring::look(raw, blobs, worth, None, seen, 1).await.unwrap();
    assert!(restoring.check_purpose(false).is_err(), "it may be taken for a rehearsal");
    restoring.replace_former_stores();
    restoring.check_purpose(false).unwrap();
    restoring.fence(Duration::ZERO).await.unwrap();
    restoring.finish(Vec::new()).await.unwrap();
    let (token, file) = present.observers_at("second").await;

    let term = former.open_with(former.newcomer("first")).await.unwrap();
    let by_worker = term.hear(&token, &SECRET).await.is_err();
    let by_coordinator = former.open_with(HighWaterMark::load(&file, "first")).await.is_err();
    assert!(by_worker && by_coordinator, "the former stores serve again");
}

/// A spare is told so only when it goes live, after the former stores have had a restore of their own.
#[tokio::test(start_paused = true)]
async fn they_do_at_any_address_if_the_restore_was_told_to_replace_them() {
    for was_a_spare in [false, true] {
        let former = Stores::new().await;
        former.open_with(former.newcomer("first")).await.unwrap();
        let present = former.copy().await;
        if was_a_spare {
            present.restore_at("second", |_| {}).await;
            former.restore_at("first", |_| {}).await;
        }
        present.restore_at("second", Restoring::replace_former_stores).await;
        let (token, file) = present.observers_at("second").await;
        for address in ["first", "third", "fourth"] {
            former.open_with(former.newcomer(address)).await.unwrap();
            let old = [former.copy().await, former.copy().await];
            let term = old[0].open_with(old[0].newcomer(address)).await.unwrap();
            assert!(term.hear(&token, &SECRET).await.is_err(), "{address}");
            assert!(
                old[1].open_with(HighWaterMark::load(&file, address)).await.is_err(),
                "{address}"
            );
        }
        // A later rehearsal is still one.
        let rehearsal = present.copy().await;
        let (token, file) = rehearsal.observers_of_a_restore("spare").await;
        let term = present.open_with(HighWaterMark::load(&file, "second")).await.unwrap();
        term.hear(&token, &SECRET).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_the_marks_is_lossless_only_where_the_former_witnesses_are_heard() {
    let lost = Stores::new().await;
    lost.open_with(lost.newcomer("here")).await.unwrap();
    for address in ["here", "there"] {
        let (empty, blobs, seen) =
            (Stores::new().await, lost.blobs.clone(), lost.newcomer(address));
        let restoring = Restoring::look(empty.raw, blobs, worth, None, seen, 1).await.unwrap();
        assert_eq!(restoring.is_lossless(), address == "here");
    }
}

/// The metadata store is lost, and the bucket is put back at its own address.
#[tokio::test(start_paused = true)]
async fn a_restore_that_replaces_the_former_stores_still_hears_witnesses_of_an_old_bucket() {
    for was_a_spare in [false, true] {
        let stores = Stores::new().await;
        stores.open_with(stores.newcomer("first")).await.unwrap();
        let here = if was_a_spare { "second" } else { "first" };
        stores.restore_at(here, |_| {}).await;
        let old = stores.copy().await;
        let (token, _) = stores.observers_at(here).await;
        let (of_a_rehearsal, _) = stores.copy().await.observers_of_a_restore("spare").await;

        let restored = Stores { blobs: old.blobs.clone(), ..Stores::new().await };
        for _ in 0..2 {
            restored.restore_at(here, Restoring::replace_former_stores).await;
            restored.open_with(restored.newcomer(here)).await.unwrap();
        }
        let term = restored.open_with(restored.newcomer(here)).await.unwrap();
        term.hear(&of_a_rehearsal, &SECRET).await.unwrap();
        assert!(term.hear(&token, &SECRET).await.is_err(), "{was_a_spare}");

        restored.restore_at(here, Restoring::accept_loss).await;
        restored.open().await.unwrap().0.hear(&token, &SECRET).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn production_may_move_before_a_rehearsal_and_after_one_that_it_has_outlived() {
    let production = Stores::new().await;
    for address in ["first", "second"] {
        let term = production.open_with(production.newcomer(address)).await.unwrap();
        term.commit(vec![put("job/0", address)]).await.unwrap();
    }
    let rehearsal = production.copy().await;
    let (token, file) = rehearsal.observers_of_a_restore("spare").await;
    for address in ["second", "third"] {
        let term = production.open_with(HighWaterMark::load(&file, address)).await.unwrap();
        term.hear(&token, &SECRET).await.unwrap();
    }
}

/// Which mark is taken goes by the order of the addresses' hashes, so both orders are tried.
#[tokio::test(start_paused = true)]
async fn a_start_on_the_empty_stores_of_a_move_raises_no_alarm_after_a_rehearsal() {
    let mut refusals = Vec::new();
    for (home, spare) in [("first", "second"), ("second", "first")] {
        let production = Stores::new().await;
        production.open_with(production.newcomer(home)).await.unwrap();
        let rehearsal = production.copy().await;
        let (_, file) = rehearsal.observers_of_a_restore(spare).await;
        production.open_with(HighWaterMark::load(&file, home)).await.unwrap();
        let file = production.file_of(HighWaterMark::load(&file, home)).await;
        let moved = || HighWaterMark::load(&file, "new");
        // Without the early start, it accepts the copy.
        production.copy().await.open_with(moved()).await.unwrap();

        let early = moved();
        assert!(matches!(
            Stores::new().await.open_with(early.clone()).await,
            Err(Error::Refused(_))
        ));
        refusals.extend(production.copy().await.open_with(early).await.err());
    }
    assert!(refusals.is_empty(), "a sound copy is refused: {refusals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_witness_is_heard_after_any_number_of_terms() {
    let stores = Stores { blobs: shardproof_store::Blobs::in_memory(), ..Stores::new().await };
    stores.commit(vec![put("job/0", "live")]).await;
    let honest = stores.open().await.unwrap().0.token(&SECRET);
    let (records, marks) =
        (stores.raw.scan("").await.unwrap(), stores.blobs.list("").await.unwrap());
    let token = stores.open().await.unwrap().0.token(&SECRET);
    stores.raw.commit(records.into_iter().map(|(key, it)| put(&key, it)).collect()).await.unwrap();
    for later in stores.blobs.list("").await.unwrap().iter().filter(|it| !marks.contains(it)) {
        stores.blobs.delete(later).await.unwrap();
    }
    for _ in 0..520 {
        stores.open().await.unwrap();
    }
    let (term, records) = stores.open().await.unwrap();
    assert_eq!(Vec::from_iter(records.keys()), ["job/0"]);
    term.hear(&honest, &SECRET).await.unwrap();
    assert!(term.hear(&token, &SECRET).await.is_err(), "the rollback goes unnoticed");
}

//! Spans stay right though the archive cannot say what some batches were.

use std::{fs, path::PathBuf};

use shardproof_coordinator::opening::worth;
use shardproof_coordinator::records::{encode, key};
use shardproof_lab::damage::make_unreadable;
use shardproof_protocol::api::{JobState, NextSpan, SpanMode, SpanRange};
use shardproof_store::{Archive, Deployment};

use super::SHAPE;
use crate::backup::{embedded, restored, succeeds};
use crate::service::{Service, eventually};

impl Service {
    fn copies_of_job(&self, batch: u64) -> [PathBuf; 2] {
        ["archive", "archive/copy"]
            .map(|it| self.blob(&format!("{it}/{}", key::job("alice", batch))))
    }

    fn damage_job(&self, batch: u64) {
        self.copies_of_job(batch).iter().for_each(|copy| fs::write(copy, "damaged").unwrap());
    }

    fn delete_statements(&self) {
        for folder in ["archive", "archive/copy"] {
            fs::remove_dir_all(self.blob(&format!("{folder}/statement/alice"))).unwrap();
        }
    }

    /// As `restore --accept-loss` does.
    fn give_up_job(&self, batch: u64) {
        self.damage_job(batch);
        let folder = self.blob(&format!("given-up/archive/{}", key::job("alice", batch)));
        fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("note"), "")).unwrap();
    }

    /// One span has batches 0 to 3, which have no proofs. The first three are archived.
    async fn with_a_span() -> Self {
        let service = Self::spanning(SHAPE, SpanMode::Only).await;
        service.submit_each(0..4).await;
        service.span_until(4, "--only").await;
        service.await_archived("alice", 2).await;
        service
    }

    /// Leaves the archive as format 8 wrote it, and calls `then` before a leader has seen that.
    async fn go_back_to_format_8(&self, then: impl FnOnce()) {
        let stopped = self.stop().await;
        let sealed = fs::read(&self.copies_of_job(0)[0]).unwrap();
        let deployment = Deployment(sealed[1..17].try_into().unwrap());
        let archive = Archive::new(stopped.blobs.clone(), deployment, worth).in_format(8);
        for record in archive.list("job/alice").await.unwrap() {
            archive.replace(&record, &archive.get(&record).await.unwrap()).await.unwrap();
        }
        self.delete_statements();
        then();
        stopped.start().await;
    }

    /// Submits these as the batches from `first` on, and returns the spans that they get.
    async fn spans_for(&self, first: u64, statements: [u64; 4]) -> Vec<Vec<u64>> {
        let earlier = self.alice.spanning().await.unwrap().next_span;
        for (batch, statement) in (first..).zip(statements) {
            self.submit(batch, statement).await.unwrap();
        }
        self.span_until(first + 4, "--only").await;
        let mut spans = self.spans_of(&self.alice).await;
        assert_eq!(spans[0], [0, 1, 2, 3]);
        spans.split_off(earlier as usize)
    }
}

#[tokio::test]
async fn a_repeat_of_what_format_8_spanned_and_archived_is_a_span_by_itself() {
    let service = Service::with_a_span().await;
    // A job that was given up hides no other.
    service.go_back_to_format_8(|| service.give_up_job(0)).await;
    assert_eq!(service.spans_for(4, [4, 1, 5, 6]).await, [&[4][..], &[1], &[5, 6]]);
}

/// Batch 3 is proved first, so it is the one that is kept for a span.
#[tokio::test]
async fn so_is_a_kept_batch_that_repeats_what_format_8_published_and_archived() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.submit(3, 1).await.unwrap();
    let is_proved = async || service.alice.status(3).await.unwrap().state == JobState::Proved;
    eventually("it is proved", is_proved).await;
    service.submit_each([0, 1, 2, 4, 5]).await;
    service.await_archived("alice", 4).await;
    let stopped = service.stop().await;
    stopped.forge("spanning/alice", encode(&(SpanMode::Both, 0u64, None::<()>))).await;
    stopped.start().await;
    service.go_back_to_format_8(|| ()).await;
    service.span_until(6, "").await;
    assert_eq!(service.spans_of(&service.alice).await, [&[0][..], &[1], &[2], &[1], &[4, 5]]);
}

#[tokio::test]
async fn so_is_one_that_waited_for_its_span_through_a_backup_and_a_restore() {
    let service = Service::with_a_span().await;
    service.go_back_to_format_8(|| ()).await;
    service.submit(4, 4).await.unwrap();
    service.submit(5, 1).await.unwrap();
    succeeds(&service.stores(), "backup", "--out", &service.folder.path("backup")).await;
    let (_cluster, alice) = restored(&service, embedded(&service)).await;
    eventually("both are ready", async || alice.spanning().await.unwrap().ready.len() == 2).await;
    let alone = NextSpan::Ready { batches: SpanRange { first: 4, last: 4 }, can_grow: false };
    assert_eq!(alice.spanning().await.unwrap().next, alone);
}

#[tokio::test]
async fn so_is_a_repeat_of_an_old_job_that_was_mended_from_its_second_copy() {
    let service = Service::with_a_span().await;
    let firsts = [0, 1, 2].map(|batch| service.copies_of_job(batch)[0].clone());
    service.go_back_to_format_8(|| firsts.iter().for_each(|it| fs::remove_file(it).unwrap())).await;
    for batch in 0..3 {
        service.alice.status(batch).await.unwrap();
    }
    assert!(firsts.iter().all(|it| it.exists()));
    assert_eq!(service.spans_for(4, [4, 1, 5, 6]).await, [&[4][..], &[1], &[5, 6]]);
}

#[tokio::test]
async fn so_is_every_batch_while_such_a_job_cannot_be_read() {
    let service = Service::with_a_span().await;
    let ([first, second], mut sound) = (service.copies_of_job(1), Vec::new());
    let spoil = || {
        sound = fs::read(&first).unwrap();
        make_unreadable(&first).and_then(|()| make_unreadable(&second)).unwrap();
    };
    service.go_back_to_format_8(spoil).await;
    assert_eq!(service.spans_for(4, [4, 1, 5, 6]).await, [[4], [1], [5], [6]]);

    fs::remove_file(&first).and_then(|()| fs::write(&first, sound)).unwrap();
    assert_eq!(service.spans_for(8, [7, 8, 2, 9]).await, [&[7, 8][..], &[2], &[9]]);
}

#[tokio::test]
async fn or_is_lost_and_not_given_up() {
    let service = Service::with_a_span().await;
    service.go_back_to_format_8(|| service.damage_job(0)).await;
    assert_eq!(service.spans_for(4, [4, 0, 5, 6]).await, [[4], [0], [5], [6]]);

    service.give_up_job(0);
    assert_eq!(service.spans_for(8, [7, 8, 2, 9]).await, [&[7, 8][..], &[2], &[9]]);
}

#[tokio::test]
async fn a_lost_job_of_a_later_format_shortens_no_span() {
    let service = Service::with_a_span().await;
    let stopped = service.stop().await;
    service.damage_job(1);
    stopped.start().await;
    assert_eq!(service.spans_for(4, [4, 1, 5, 6]).await, [&[4][..], &[1], &[5, 6]]);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_repeat_is_a_span_by_itself_though_the_archive_has_lost_its_statement_for_good() {
    let service = Service::with_a_span().await;
    let stopped = service.stop().await;
    service.give_up_job(1);
    service.delete_statements();
    stopped.start().await;
    let spans = service.spans_for(4, [4, 1, 5, 6]).await;
    assert_eq!(spans.concat(), [4, 1, 5, 6]);
    assert!(spans.contains(&vec![1]), "known issue: the spans are {spans:?}");
}

/// A restore that catches up with the archive leaves the spans' record as the backup had it.
#[tokio::test]
async fn a_span_that_survives_a_restore_keeps_its_batches_behind_those_that_were_given_up() {
    let service = Service::spanning(SHAPE, SpanMode::Both).await;
    service.submit_each(0..7).await;
    service.span_until(7, "").await;
    service.await_archived("alice", 5).await;
    let stopped = service.stop().await;
    stopped.forge("spanning/alice", encode(&(SpanMode::Both, 0u64, None::<()>))).await;
    [0, 2, 3].into_iter().for_each(|batch| service.give_up_job(batch));
    stopped.start().await;
    assert_eq!(service.alice.spanning().await.unwrap().next_batch, 7);
    service.submit_each(7..9).await;
    service.span_until(9, "").await;
    assert_eq!(service.spans_of(&service.alice).await.concat(), Vec::from_iter(0..9));
}

#[tokio::test]
async fn spans_reach_past_a_batch_that_was_given_up_before_another_comes() {
    let service = Service::spanning(SHAPE, SpanMode::Off).await;
    service.submit_each([0]).await;
    service.alice.skip(1).await.unwrap();
    service.await_archived("alice", 0).await;
    service.give_up_job(0);
    service.span_until(2, "--from 0").await;
    let state = service.alice.spanning().await.unwrap();
    assert_eq!((state.next_batch, state.next), (0, NextSpan::Waiting { first: 2 }));
    service.submit_each(2..4).await;
    service.span_until(4, "").await;
    assert_eq!(service.alice.spanning().await.unwrap().next_batch, 4);
}

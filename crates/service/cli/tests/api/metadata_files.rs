//! Damage to the very files of the embedded metadata store, after a kill.

use std::fs;
use std::path::PathBuf;

use shardproof_protocol::api::JobState;

use crate::lone::{log, readiness, run_on, says};
use crate::service::{SMALL, Service, Shape, eventually};

const PAGE: usize = 4096;

pub fn files(service: &Service) -> Vec<PathBuf> {
    let all = fs::read_dir(service.disk("")).unwrap().map(|file| file.unwrap().path());
    all.filter(|file| file.extension().is_some_and(|ending| ending == "redb")).collect()
}

/// The bits are among those that the acknowledgement changed, which is where a flip does most harm.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_kill_and_a_flipped_bit_lose_nothing_that_was_acknowledged() {
    let service =
        Service::start(Shape { workers: 0, flags: "--recent-batches 999", ..SMALL }).await;
    let (coordinator, files) = (&service.cluster.coordinators[0], files(&service));
    let (mut lost, mut refused) = (0, 0);
    for batch in 0..150 {
        let file = &files[batch % files.len()];
        let before = fs::read(file).unwrap();
        service.alice.skip(batch as u64).await.unwrap();
        coordinator.process.kill();
        let sound: Vec<_> = files.iter().map(|file| (file, fs::read(file).unwrap())).collect();
        let mut bytes = fs::read(file).unwrap();
        let changed = (0..bytes.len()).filter(|&at| before.get(at) != Some(&bytes[at]));
        // Every third blow is to the header, which says which commit is the last.
        let changed: Vec<_> = changed.filter(|&at| batch % 3 > 0 || at < PAGE).collect();
        bytes[changed[batch * 7919 % changed.len()]] ^= 1 << (batch % 8);
        fs::write(file, bytes).unwrap();

        let seen = log(coordinator).len();
        coordinator.process.restart().unwrap();
        let is_decided = async || {
            !coordinator.process.is_running() || log(coordinator)[seen..].contains("leading")
        };
        eventually("an election", is_decided).await;
        let state = service.impatient("alice").status(batch as u64).await.map(|job| job.state);
        if !state.is_ok_and(|state| state == JobState::Skipped) {
            *if readiness(coordinator).await.is_ok() { &mut lost } else { &mut refused } += 1;
            coordinator.process.kill();
            sound.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
            run_on(&service.stores(), &["restore"]).await;
            coordinator.process.restart().unwrap();
        }
        service.cluster.leader().await.unwrap();
    }
    assert_eq!((lost, refused), (0, 0), "lost in silence, and refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_that_is_half_made_cut_short_old_or_gone_is_mended() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (process, mut batches) = (&service.cluster.coordinators[0].process, 0..);
    for file in files(&service) {
        process.freeze();
        let old = fs::read(&file).unwrap();
        process.thaw();
        // redb sets a new file's length first, and writes its magic number last.
        let unfinished = [&[0; 9], &old[9..]].concat();
        let halved = old[..old.len() / 2].to_vec();
        for left in [Some(vec![0; 1 << 20]), Some(unfinished), Some(halved), Some(old), None] {
            let batch = batches.next().unwrap();
            service.alice.skip(batch).await.unwrap();
            process.kill();
            left.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
            process.restart().unwrap();
            assert_eq!(service.alice.status(batch).await.unwrap().state, JobState::Skipped);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_file_readable_the_refusal_names_the_repair() {
    let service = Service::start(SMALL).await;
    let coordinator = &service.cluster.coordinators[0];
    coordinator.process.kill();
    files(&service).iter().for_each(|file| fs::write(file, "rubbish").unwrap());
    coordinator.process.restart().unwrap();
    says(coordinator, "move them away and run `shardproof restore`").await;

    coordinator.process.kill();
    files(&service).iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(run_on(&service.stores(), &["restore"]).await.status.success());
    coordinator.process.restart().unwrap();
    service.alice.register(&service.folder.path("circuit"), Some(64), |_| {}).await.unwrap();
    service.submit(0, 0).await.unwrap();
    service.proved(0, 0).await;
}

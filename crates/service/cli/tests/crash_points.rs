//! Kills a real coordinator before and after every durable write of a job, one write a job, and
//! reads in the workers' own logs what they were asked and what they computed.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::SubmitOptions;
use shardproof_lab::cluster::credentials::RECEIPT_KEY;
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role};
use shardproof_lab::faults::Faults;
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::operator::{await_workers, check_evidence};
use shardproof_lab::process::Process;
use shardproof_lab::rogue::read_logs;
use shardproof_lab::rogue::{Event, Record};
use shardproof_lab::scratch::Scratch;
use shardproof_lab::tenant::{Proved, Tenant};
use shardproof_pay::Tally;
use shardproof_protocol::Identity;
use shardproof_protocol::api::{Credit, ErrorCode, Receipt, WorkerReceipt};
use shardproof_prover::Scheme;
use shardproof_system::KeyFile;
use tokio::runtime::Builder;
use tokio::time::timeout;

/// Slices share blobs: one to four, as their timing falls.
const GATES: u64 = 1 << 12;
const GATES_FOR_LONG_SLICES: u64 = 1 << 14;
const CHUNKS: u64 = 4;
/// Their tables together are too large for a record, and go to the blob store.
const CHUNKS_FOR_A_BLOB: u64 = 16;
const WORKERS: usize = 3;
/// So many clusters share a test's crashes. Each crash is mostly a wait: the new leader gives the
/// frozen workers three seconds to report.
const LANES: u64 = 3;
const NO_LAG: &[&str] = &["--mark-lag", "0"];
/// Only there to end a test that would hang.
const FOR_EVER: Duration = Duration::from_secs(180);

struct Rig {
    cluster: Cluster,
    tenant: Tenant,
    fuse: PathBuf,
    lane: u64,
    gates: u64,
    chunks: u64,
    /// Whether a crash has left replies in the blob store.
    has_stored_replies: Cell<bool>,
    dir: Scratch,
}

fn in_each_lane(test: impl AsyncFn(u64) + Sync) {
    let run = &|lane| {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
        runtime.unwrap().block_on(test(lane))
    };
    thread::scope(|scope| (0..LANES).for_each(|lane| drop(scope.spawn(move || run(lane)))));
}

impl Rig {
    async fn start(lane: u64, scheme: Scheme, gates: u64, lie: Option<&str>) -> Self {
        let chunks = if lie == Some("lie:table") { CHUNKS_FOR_A_BLOB } else { CHUNKS };
        Self::with(&[], lane, scheme, (gates, chunks), lie).await
    }

    async fn with(
        options: &[&str],
        lane: u64,
        scheme: Scheme,
        (gates, chunks): (u64, u64),
        lie: Option<&str>,
    ) -> Self {
        let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_shardproof")), Scratch::new());
        let setup = OneMachine::new(binary, dir.path()).setup_under(scheme, gates).unwrap();
        let mut plan = ClusterConfig::new(binary, dir.path(), setup, vec!["tenant".into()]);
        let fuse = dir.path().join("fuse");
        // A hedge repeats work on purpose, and would hide work that a crash repeats.
        let command = ["fused-coordinator", "--no-hedging", "--fuse", fuse.to_str().unwrap()];
        plan.coordinator_command = command.iter().chain(options).map(|it| it.to_string()).collect();
        plan.worker_flags = vec!["--threads".into(), "1".into()];
        let cluster = Cluster::start(plan).await.unwrap();
        let mut flags = vec!["--log-requests".to_owned()];
        if let Some(lie) = lie {
            flags.extend(Faults::flags("sure-cheater@all", 1, &dir.path().join("parts")));
            flags.extend(["--lies", lie].map(String::from));
        }
        cluster.fleet.add(vec![Role::Rogue(flags); WORKERS]).unwrap();
        await_workers(&cluster.operator().unwrap(), WORKERS).await.unwrap();

        let (generator, circuit) =
            (Generator::new(Kind::Random, gates, 1).unwrap(), dir.path().join("circuit"));
        generator.write_circuit(&circuit).unwrap();
        let config = cluster.tenant("tenant").unwrap();
        let tenant = Tenant::register("tenant", config, generator, &circuit, Some(gates / chunks))
            .await
            .unwrap();
        Self {
            cluster,
            tenant,
            fuse,
            lane,
            gates,
            chunks,
            has_stored_replies: Cell::new(false),
            dir,
        }
    }

    /// The sides of the writes whose keys start with `aim` are numbered from 0. This proves a batch
    /// for each of this lane's, with a crash there, and one more, in which the fuse outlasts the
    /// receipt. Returns the number of that last one.
    async fn crash_at_each(&self, aim: &str, mut check: impl AsyncFnMut(Proved)) -> u64 {
        let mut point = self.lane;
        loop {
            let (proved, crashed) = self.prove_with_fuse(&format!("{point} {aim}")).await;
            check(proved).await;
            if !crashed {
                return point;
            }
            point += LANES;
        }
    }

    /// The same, where a job has exactly so many such writes.
    async fn crash_at_all(&self, writes: u64, aim: &str, check: impl AsyncFnMut(Proved)) {
        let beyond = (2 * writes..).find(|point| point % LANES == self.lane);
        assert_eq!(Some(self.crash_at_each(aim, check).await), beyond, "crashes at {aim}");
    }

    /// Returns once the batch's last write, its receipt, is durable, and says if the fuse blew.
    async fn prove_with_fuse(&self, fuse: &str) -> (Proved, bool) {
        let batch = self.tenant.batches.next(1, self.dir.path()).unwrap();
        fs::write(&self.fuse, fuse).unwrap();
        let options =
            SubmitOptions { deadline: Some(Duration::from_secs(120)), ..SubmitOptions::default() };
        let operator = self.cluster.operator().unwrap();
        let mut job = Box::pin(timeout(FOR_EVER, async {
            let proved = self.tenant.prove(&batch, options, Instant::now()).await;
            let proved = proved.unwrap_or_else(|error| panic!("with the fuse {fuse}: {error:#}"));
            while operator.receipts(batch.number).await.unwrap().is_empty() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            proved
        }));
        let process = &self.cluster.coordinators[0].process;
        let done = tokio::select! {
            _ = self.cluster.first_to_stop() => None,
            done = &mut job => Some(done),
        };
        // A write that belongs to no job could still burn the fuse, so it is taken from a dead one.
        process.kill();
        let journals = fs::read_dir(self.dir.path().join("coordinator-0/blobs/_journals"));
        self.has_stored_replies.update(|it| it || journals.is_ok_and(|all| all.count() > 0));
        let crashed = fs::remove_file(&self.fuse).is_err();
        assert!(crashed || done.is_some(), "it died of something else:\n{}", process.last_words());
        self.restart_and_compare_with_journal(process, batch.number).await;
        let done = match done {
            Some(done) => done,
            None => job.await,
        };
        let proved = done.unwrap_or_else(|_| panic!("no proof and receipt with the fuse {fuse}"));
        assert_eq!(self.tenant.client.proof(batch.number).await.unwrap().proof, proved.proof);
        (proved, crashed)
    }

    /// Honest answers give the same challenges whenever they are sent, so a challenge that left too
    /// early would not show as a second one. With the workers frozen, the journal can be asked.
    async fn restart_and_compare_with_journal(&self, coordinator: &Process, batch: u64) {
        let workers = self.cluster.fleet.workers();
        workers.iter().for_each(|worker| worker.process.freeze());
        coordinator.restart().unwrap();
        let (passed, attempts) = match self.tenant.client.status(batch).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => (0, 1),
            status => status.map(|status| (status.barriers_passed, status.attempts)).unwrap(),
        };
        let seen = self.records(Event::Seen).into_iter().filter(|seen| seen.batch == batch);
        let steps: BTreeSet<_> = seen.map(|seen| (seen.step, seen.bound)).collect();
        // A verdict rewinds the journal behind what workers have seen.
        assert!(
            steps.len() <= passed as usize + 1 || attempts > 1,
            "workers saw {steps:?} with {passed} barriers on record"
        );
        workers.iter().for_each(|worker| worker.process.thaw());
    }

    fn records(&self, event: Event) -> Vec<Record> {
        let records = read_logs(&self.cluster.logs()).unwrap();
        records.into_iter().filter(|record| record.event == event).collect()
    }

    /// Checks that no request was computed twice, and counts them.
    fn computed_once_each(&self) -> u64 {
        let mut computed = BTreeSet::new();
        for Record { batch, step, bound, chunk, .. } in self.records(Event::Computed) {
            assert!(
                computed.insert((batch, step, bound, chunk)),
                "the crash in batch {batch} redid {step} of chunk {chunk}"
            );
        }
        computed.len() as u64
    }

    /// Checks that each of the first `jobs` has one valid receipt, and adds them up.
    async fn receipts(&self, jobs: u64) -> (Vec<Receipt>, Tally) {
        let feed = self.cluster.operator().unwrap().receipts(0).await.unwrap();
        let key = Identity::load(self.cluster.credentials.file(RECEIPT_KEY)).unwrap();
        let mut tally = Tally::new(key.address());
        feed.iter().for_each(|entry| tally.add(entry).unwrap());
        let mut receipts: Vec<_> = feed.into_iter().map(|entry| entry.receipt.receipt).collect();
        receipts.sort_by_key(|receipt| receipt.batch);
        assert!(receipts.iter().map(|receipt| receipt.batch).eq(0..jobs));
        (receipts, tally)
    }

    /// For each batch, the most different challenges that workers saw for one of its steps.
    fn challenges_shown(&self) -> BTreeMap<u64, usize> {
        let mut shown = BTreeMap::<_, BTreeSet<_>>::new();
        for seen in self.records(Event::Seen) {
            shown.entry((seen.batch, seen.step, seen.bound)).or_default().insert(seen.challenges);
        }
        let mut most = BTreeMap::new();
        for ((batch, ..), challenges) in shown {
            let so_far = most.entry(batch).or_insert(0);
            *so_far = challenges.len().max(*so_far);
        }
        most
    }
}

#[test]
fn no_crash_shows_a_second_challenge_or_redoes_a_chunk() {
    in_each_lane(async |lane| {
        crash_at_every_write(Rig::start(lane, Scheme::Pst, GATES_FOR_LONG_SLICES, None).await).await
    });
}

#[test]
fn nor_does_one_while_each_challenge_waits_for_its_mark() {
    in_each_lane(async |lane| {
        let rig = Rig::with(NO_LAG, lane, Scheme::Pst, (GATES, CHUNKS_FOR_A_BLOB), None).await;
        crash_at_every_write(rig).await
    });
}

#[test]
fn nor_does_one_while_small_slices_share_blobs() {
    in_each_lane(async |lane| {
        crash_at_every_write(Rig::start(lane, Scheme::Pst, GATES, None).await).await
    });
}

/// Their tables die with the leader, and the next has them from the workers' caches.
#[test]
fn nor_does_one_that_loses_the_bodies_of_replies() {
    in_each_lane(async |lane| {
        let rig = Rig::with(&[], lane, Scheme::Powers, (GATES, CHUNKS_FOR_A_BLOB), None).await;
        crash_at_every_write(rig).await
    });
}

#[test]
fn nor_does_one_under_powers_of_tau() {
    in_each_lane(async |lane| {
        crash_at_every_write(Rig::start(lane, Scheme::Powers, GATES, None).await).await
    });
}

/// In a fleet's first job, a stranger may do only the first step of another worker's chunk.
#[test]
fn nor_does_one_just_after_a_strangers_trial() {
    in_each_lane(async |lane| {
        let rig = Rig::start(lane, Scheme::Pst, GATES, None).await;
        let (Proved { status, .. }, crashed) = rig.prove_with_fuse("2 entry/").await;
        assert!(crashed);
        assert_eq!(rig.computed_once_each(), u64::from(status.barriers) * CHUNKS);
    });
}

async fn crash_at_every_write(rig: Rig) {
    let (mut jobs, barriers) = (0, Cell::new(0));
    let mut check = async |Proved { status, .. }| {
        assert_eq!((status.tries, status.attempts), (1, 1));
        jobs += 1;
        barriers.set(u64::from(status.barriers));
    };
    let anywhere = rig.crash_at_each("", &mut check).await;
    let barriers = barriers.get();
    assert!(anywhere >= 2 * (barriers + 4), "no crash at point {anywhere}");
    // Other writes come between a job's own, so counting all may pass over one of these.
    for (aim, writes) in [("upload/", 1), ("run/", 2), ("receipt/", 1), ("entry/", barriers)] {
        rig.crash_at_all(writes, aim, &mut check).await;
    }
    assert_eq!(rig.challenges_shown(), (0..jobs).map(|batch| (batch, 1)).collect());

    assert_eq!(rig.computed_once_each(), jobs * barriers * rig.chunks);
    assert_eq!(rig.cluster.operator().unwrap().verdicts(0).await.unwrap(), []);

    let (_, tally) = rig.receipts(jobs).await;
    let credited = tally.proved.values().flatten();
    assert!(credited.clone().all(|(credit, _)| *credit == Credit::Used));
    assert_eq!(credited.map(|(_, rows)| rows).sum::<u64>(), jobs * barriers * rig.gates);
}

#[test]
fn no_crash_during_blame_lets_a_liar_go_or_shows_a_challenge_without_a_verdict() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Pst, "lie:helper").await
    });
}

#[test]
fn nor_does_one_while_a_false_opening_is_repaired_in_place() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Pst, "lie:open").await
    });
}

#[test]
fn nor_does_one_while_a_malformed_answer_is_replayed_at_once() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Pst, "malformed").await
    });
}

#[test]
fn nor_does_one_while_a_false_fold_is_traced() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Powers, "lie:fold").await
    });
}

#[test]
fn nor_does_one_while_a_false_division_is_repaired_in_place() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Powers, "lie:open").await
    });
}

#[test]
fn nor_does_one_while_a_false_table_is_stored() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Pst, "lie:table").await
    });
}

#[test]
fn nor_does_one_after_a_false_round() {
    in_each_lane(async |lane| {
        crash_at_every_write_with_a_liar(lane, Scheme::Pst, "lie:rounds").await
    });
}

async fn crash_at_every_write_with_a_liar(lane: u64, scheme: Scheme, lie: &str) {
    let rig = Rig::start(lane, scheme, GATES, Some(lie)).await;
    let (operator, mut verdicts) = (rig.cluster.operator().unwrap(), 0);
    let mut check = async |proved: Proved| {
        let batch = proved.status.batch;
        let new = operator.verdicts(verdicts).await.unwrap();
        let lies = rig.records(Event::Lie).into_iter().filter(|lie| lie.batch == batch);
        let liars: BTreeSet<_> = lies.map(|lie| lie.worker).collect();
        assert_eq!(liars.len(), 1, "batch {batch}");
        assert_eq!(liars, new.iter().map(|verdict| verdict.worker).collect(), "batch {batch}");
        assert!(rig.challenges_shown()[&batch] <= 2, "batch {batch}");
        for verdict in new {
            check_evidence(&operator, &verdict).await.unwrap();
            rig.cluster.fleet.replace(verdict.worker).unwrap();
            verdicts += 1;
        }
    };
    rig.crash_at_each("", &mut check).await;
    for aim in ["verdict/", "receipt/"] {
        rig.crash_at_all(1, aim, &mut check).await;
    }
    assert!(rig.has_stored_replies.get() || lie != "lie:table", "the tables fit in a record");

    let (receipts, _) = rig.receipts(verdicts).await;
    let verdicts = operator.verdicts(0).await.unwrap();
    for receipt in &receipts {
        let convict = verdicts.iter().find(|it| it.batch == receipt.batch).unwrap().worker;
        for WorkerReceipt { worker, lines } in &receipt.workers {
            let lied = *worker == convict;
            let is_fair = lines.iter().all(|line| lied == (line.credit == Credit::Forfeited));
            assert!(is_fair, "batch {}: {worker} has {lines:?}", receipt.batch);
        }
    }
}

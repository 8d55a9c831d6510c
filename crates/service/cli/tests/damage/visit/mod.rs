//! One case: damage a copy of the stores, use all of the service, and mend what it names.

mod reading;

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use shardproof_client::Client;
use shardproof_lab::cluster::{Cluster, Role};
use shardproof_lab::damage::{Changes, Place, make_unreadable};
use shardproof_protocol::api::{ErrorCode, JobState};
use tokio::time::timeout;

use crate::batches::{self, Batch, CANCELLED, SKIPPED, Shape};
use crate::cases::Case;
use crate::judge::{Breach, Judge};
use crate::original::{CONVICTS, Original, WORKERS};
use crate::site::{Site, impatient, stop};
use crate::{FOR_EVER, TENANTS, until};

/// A swap harms two keys, and the second may be named only once the first is mended.
const REMEDIES: usize = 2;
/// With no copy of this, nothing says whose stores they are, or what else is missing.
const STOPS_EVERYBODY: &str = "deployment";

/// What a coordinator says when it has been elected, and will not lead.
const WHY_NOT: [&str; 2] = ["cannot recover", "the stores are refused"];

/// The breaches, and where the logs are if there was any.
pub async fn run(original: &Original, case: &Case) -> Result<BTreeMap<Breach, String>> {
    let site = original.blank_copy().await?;
    let sound = original.contents.iter().map(|(place, bytes)| (place.clone(), Some(bytes.clone())));
    let mut contents: Changes = sound.chain(case.changes.clone()).collect();
    contents.retain(|_, bytes| bytes.is_some());
    site.raw.apply(contents).await?;
    for place in case.changes.keys().filter(|_| case.gives_errors) {
        let file = site.path("coordinator-0/blobs").join(place.key());
        fs::create_dir_all(file.parent().context("a blob is in a folder")?)?;
        make_unreadable(&file)?;
    }
    let cluster = site.serve(&original.setup).await?;
    let connect = |name| Ok((name, impatient(cluster.tenant(name)?)?));
    let mut visit = Visit {
        original,
        case,
        site: &site,
        cluster: &cluster,
        tenants: TENANTS.into_iter().map(connect).collect::<Result<_>>()?,
        operator: impatient(cluster.credentials.operator(&cluster.urls())?)?,
        judge: Judge::new(case, original.jobs.clone()),
    };
    let done = timeout(3 * FOR_EVER, visit.use_and_mend()).await.context("a call never ended");
    if let Err(error) = done.flatten() {
        visit.judge.hold(Breach::Stuck, false, format_args!("{error:#}"));
    }
    let mut breaches = visit.judge.breaches;
    if let Some(mut gravest) = breaches.first_entry() {
        let logs =
            tempfile::TempDir::with_prefix_in("damage-", env!("CARGO_TARGET_TMPDIR"))?.keep();
        for log in fs::read_dir(cluster.logs())?.flatten() {
            fs::copy(log.path(), logs.join(log.file_name()))?;
        }
        gravest.get_mut().insert_str(0, &format!("(logs in {}) ", logs.display()));
    }
    Ok(breaches)
}

struct Visit<'a> {
    original: &'a Original,
    case: &'a Case,
    site: &'a Site,
    cluster: &'a Cluster,
    tenants: BTreeMap<&'static str, Client>,
    operator: Client,
    judge: Judge<'a>,
}

impl Visit<'_> {
    async fn use_and_mend(&mut self) -> Result<()> {
        for remedies in 0..=REMEDIES {
            if self.has_leader().await? {
                self.read_batches().await?;
                self.try_to_replace_batches().await;
                self.read_circuits().await;
                self.prove_everything().await?;
                self.read_batches().await?;
                self.read_feeds().await;
            }
            if !self.judge.breaches.is_empty() {
                return Ok(());
            } else if self.judge.named.is_empty() {
                return self.close().await;
            } else if remedies < REMEDIES {
                self.mend().await?;
            }
        }
        let named = std::mem::take(&mut self.judge.named);
        self.judge.hold(Breach::NotMended, false, named);
        Ok(())
    }

    async fn has_leader(&mut self) -> Result<bool> {
        let mut why = None;
        until("an election", async || {
            why = self.operator.leader().await.err();
            why.as_ref()
                .is_none_or(|why| WHY_NOT.iter().any(|words| why.to_string().contains(words)))
        })
        .await?;
        match &why {
            Some(why) if self.case.harms_both_copies_of(STOPS_EVERYBODY) => {
                self.judge.owned("operator", "an election", &why.to_string());
            }
            _ => self.judge.hold(Breach::Bystander, why.is_none(), &why),
        }
        Ok(why.is_none())
    }

    fn client(&self, shape: Shape) -> Client {
        self.tenants[shape.tenant()].clone()
    }

    fn acknowledged(&self) -> Vec<(Batch, JobState)> {
        let known = |batch: Batch| Some((batch, self.judge.jobs.get(&batch.name())?.state));
        batches::all().into_iter().filter_map(known).collect()
    }

    async fn try_to_replace_batches(&mut self) {
        for (batch, state) in self.acknowledged() {
            let client = self.client(batch.shape);
            if matches!(state, JobState::Proved | JobState::Published | JobState::Skipped) {
                let rival =
                    self.case.insist(|| batch.rival().submit(&client, self.original.files())).await;
                self.judge.refusal(batch, "another statement", ErrorCode::Conflict, rival);
            }
            if matches!(state, JobState::Proved | JobState::Published) {
                let skip = self.case.insist(|| client.skip(batch.number)).await;
                self.judge.refusal(batch, "a skip", ErrorCode::Conflict, skip);
            }
        }
    }

    /// The convicts come too, and now behave. Every batch is sent, also those that were before.
    async fn prove_everything(&mut self) -> Result<()> {
        if self.cluster.fleet.workers().is_empty() {
            self.cluster.fleet.add(vec![Role::Worker; WORKERS])?;
        }
        let mut sent = Vec::new();
        for batch in batches::all().into_iter().filter(|batch| !SKIPPED.contains(batch)) {
            let client = self.client(batch.shape);
            let mut answer =
                self.case.insist(|| batch.submit(&client, self.original.files())).await;
            let failure = answer.as_ref().ok().and_then(|job| job.failure.as_ref());
            if failure.is_some()
                && failure == self.original.jobs[&CANCELLED.name()].failure.as_ref()
            {
                answer = self.case.insist(|| client.retry(batch.number)).await;
            }
            sent.extend(self.judge.status(batch, answer).map(|_| batch));
        }
        for batch in sent {
            let (client, judge) = (self.client(batch.shape), &mut self.judge);
            until(&format!("the end of {batch:?}"), async || {
                let state =
                    judge.status(batch, self.case.insist(|| client.status(batch.number)).await);
                !matches!(state, Some(JobState::Queued | JobState::Proving))
            })
            .await?;
        }
        Ok(())
    }

    /// As `docs/recovery.md` says. What a job needs comes back when it is submitted again.
    async fn mend(&mut self) -> Result<()> {
        let mut from_backup = Changes::new();
        for place in std::mem::take(&mut self.judge.named) {
            match place.key().split('/').next() {
                Some("keys" | "cuts") => {
                    for shape in [Shape::Wide, Shape::Dense] {
                        let done = shape.register(&self.client(shape), self.original.files()).await;
                        self.judge.hold(Breach::NotMended, done.is_ok(), done);
                    }
                }
                Some("_uploads" | "_journals" | "run" | "entry" | "upload") => {}
                _ => {
                    _ = from_backup
                        .insert(place.clone(), self.original.contents.get(place).cloned())
                }
            }
        }
        if !from_backup.is_empty() {
            let coordinator = &self.cluster.coordinators[0].process;
            stop(coordinator).await?;
            self.site.raw.apply(from_backup).await?;
            coordinator.restart()?;
        }
        Ok(())
    }

    /// Only a verdict may rewind a journal, and here nobody lies. So it must have been a new run.
    async fn check_that_no_run_went_back(&mut self) -> Result<()> {
        for name in std::mem::take(&mut self.judge.went_back) {
            let mut run = None;
            until("a receipt", async || {
                let feed = self.operator.receipts(self.original.receipts.len() as u64).await;
                let mut feed = feed.into_iter().flatten().map(|entry| entry.receipt.receipt);
                let proved = feed.find(|each| each.proved && (&*each.tenant, each.batch) == name);
                run = proved.map(|receipt| format!("entry/{}", receipt.run));
                run.is_some()
            })
            .await?;
            let run = run.unwrap_or_default();
            let is_old = self.original.contents.keys().any(|place| place.key().starts_with(&run));
            self.judge.hold(Breach::Batch, !is_old, (name, "went back within", run));
        }
        Ok(())
    }

    /// No answer has spoken of damage, so all must be as if there had been none.
    async fn close(&mut self) -> Result<()> {
        for batch in batches::all() {
            let state = self.judge.jobs.get(&batch.name()).map(|job| job.state);
            let is_final = matches!(state, Some(JobState::Published | JobState::Skipped));
            self.judge.hold(Breach::NotMended, is_final, (batch, state));
        }
        let log = fs::read_to_string(self.cluster.coordinators[0].process.log())?;
        for (place, left) in &self.case.changes {
            let was_read = matches!(place, Place::Record(_)) && left.is_some();
            self.judge.hold(
                Breach::NotNamed,
                !was_read || place.is_named_in(&log),
                (place, "is not logged"),
            );
        }
        self.check_that_no_run_went_back().await?;
        let convicts = &self.cluster.fleet.workers()[..CONVICTS];
        let are_gone = async || convicts.iter().all(|convict| !convict.process.is_running());
        until("the convicts' being turned away", are_gone).await
    }
}

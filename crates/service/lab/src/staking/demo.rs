//! A market's whole life, with a liar, a staller and a conspiracy. Each step is checked.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shardproof_market::{MarketClient, Standing, U256, Vote, calls, ether, parse_units};
use shardproof_protocol::{Address, Evidence, Identity};
use shardproof_system::KeyFile;
use shardproof_worker::IDENTITY_FILE;

use super::{FalseCoordinator, Member, STAKE, Stage, WINDOW_SECONDS, frame, until, wallet};
use crate::process::Process;

const UNBONDING_SECONDS: u64 = 7 * 24 * 3600;

/// What the demo showed.
#[derive(Serialize)]
pub struct Summary {
    /// Whose stake was slashed.
    pub slashed: Address,
    /// Whose stakes came back.
    pub withdrawn: Vec<Address>,
    /// What reached each honest worker's owner, in wei.
    pub collected: BTreeMap<Address, String>,
}

struct Demo {
    stage: Stage,
    start: Instant,
}

/// `dir` is an empty folder with an absolute path.
#[shardproof_store::boxed(?Send)]
pub async fn demo(binary: &Path, dir: &Path, repository: &Path) -> Result<Summary> {
    let start = Instant::now();
    let demo = Demo { stage: Stage::set(binary, dir, repository, &[]).await?, start };
    let stage = &demo.stage;
    demo.say("anvil, a service of two cells, a market and five judges are running.");
    let mut members = Vec::new();
    for name in ["liar", "staller", "honest-0", "honest-1", "honest-2"] {
        members.push(stage.enrol(name).await?);
    }
    let [liar, staller, honest @ ..] = &members[..] else { unreachable!("there are five") };
    demo.say(format!("Five owners have staked a worker each, with {STAKE} ether."));

    let ((), _workers) = tokio::try_join!(stage.prove(1), demo.work(liar, staller, honest))?;
    for cell in [0, 1, 0] {
        stage.prove(cell).await?;
    }
    demo.say("The honest workers have proved two batches in each cell.");
    stage.await_slashing(liar).await?;
    demo.say("The judges replayed the lie and voted. Two days later the liar's stake was slashed.");

    demo.conspire(&honest[0]).await?;
    let collected = demo.pay(honest).await?;
    let withdrawn = demo.leave(liar, &members[1..]).await?;
    Ok(Summary { slashed: liar.address, withdrawn, collected })
}

impl Demo {
    /// The rogues join first and one at a time, so each is sure to be asked.
    async fn work(
        &self,
        liar: &Member,
        staller: &Member,
        honest: &[Member],
    ) -> Result<Vec<Process>> {
        let stage = &self.stage;
        let _liar = stage.start(liar, Some("lie:wires,insist"))?;
        let is_convicted = async || Ok(!stage.operator.verdicts(0).await?.is_empty());
        until("the liar is convicted", is_convicted).await?;
        self.say(format!("{} got its ticket, signed a false answer and was banned.", liar.address));
        let mut workers = vec![stage.start(staller, Some("wait:3600000"))?];
        let owes = async || Ok(stage.session(staller).await?.is_some_and(|it| it.outstanding > 0));
        until("the staller is asked", owes).await?;
        self.say(format!("{} takes requests, and answers none.", staller.address));
        for member in honest {
            workers.push(stage.start(member, None)?);
        }
        Ok(workers)
    }

    async fn conspire(&self, victim: &Member) -> Result<()> {
        let (stage, worker) = (&self.stage, victim.address);
        let ((upright, _), colluders) = stage.judges.split_last().context("no judge")?;
        colluders.iter().for_each(|(process, _)| process.kill());
        let verdict = stage.operator.verdicts(0).await?.remove(0);
        let evidence = Evidence::from_bytes(&stage.operator.evidence(verdict.evidence).await?)?;
        let (evidence, charge) = frame(&Identity::load(victim.dir.join(IDENTITY_FILE))?, evidence)?;
        let coordinator = FalseCoordinator::start(verdict, &evidence).await?;
        upright.restart_once_with(|launch| launch.flag("--url", &coordinator.url))?;
        self.say(format!("The coordinator and four judges now say that honest {worker} has lied."));
        let acquits =
            async || Ok(fs::read_to_string(upright.log())?.contains("signed the true answer"));
        until("the fifth judge has replayed the bundle", acquits).await?;

        let market = MarketClient::new(&stage.market_url.parse()?)?;
        for (_, key) in colluders {
            market.vote(&Vote::cast(key, charge, &stage.contract.terms().await?)).await?;
        }
        let objects = async || Ok(stage.contract.worker(worker).await?.objections != 0);
        until("the fifth judge objects", objects).await?;
        stage.chain.pass(2 * WINDOW_SECONDS).await?;
        let slash = calls::slashCall { worker: worker.0.into() };
        let slashed = wallet(&colluders[0].1).send(&stage.contract, slash, U256::ZERO).await;
        ensure!(
            slashed.is_err_and(|error| format!("{error:#}").contains("no accusation stands"))
                && stage.standing(victim).await? == Standing::Admitted,
            "the conspiracy has worked"
        );
        self.say(
            "The fifth judge found the answer true, and objected. Nobody can slash that worker.",
        );
        Ok(())
    }

    async fn pay(&self, honest: &[Member]) -> Result<BTreeMap<Address, String>> {
        let (tally, mut collected) = (self.stage.tally().await?, BTreeMap::new());
        for member in honest {
            let (worker, earned) = (member.address, tally.get(&member.address));
            let earned = earned.copied().unwrap_or_default();
            let got = self.stage.collect(member, earned).await?;
            ensure!(got == earned, "{worker} got {got} wei, and `tally` says {earned}");
            self.say(format!("{worker} collected {}, as `tally` says.", ether(got)));
            collected.insert(worker, got.to_string());
        }
        ensure!(collected.values().any(|wei| wei != "0"), "nobody has earned anything");
        Ok(collected)
    }

    async fn leave(&self, liar: &Member, others: &[Member]) -> Result<Vec<Address>> {
        let stage = &self.stage;
        for member in others {
            stage.run(&format!("stake leave --worker {}", member.address), &member.owner).await?;
            until("it is sent away", async || Ok(stage.session(member).await?.is_none())).await?;
        }
        self.say("All the others have left, and the market has revoked their tickets.");
        stage.chain.pass(UNBONDING_SECONDS).await?;
        let withdraw = async |member: &Member| {
            let (owner, agent) = (member.owner.address(), stage.chain.account().await?);
            let before = stage.chain.balance(owner).await?;
            stage.run(&format!("stake withdraw --worker {}", member.address), &agent).await?;
            anyhow::Ok(stage.chain.balance(owner).await? - before)
        };
        for member in others {
            ensure!(Some(withdraw(member).await?) == parse_units(STAKE, 18), "a stake is short");
        }
        ensure!(withdraw(liar).await.is_err(), "the liar has had its stake back");
        self.say("A week later they have their stakes back, the staller too. The liar has not.");
        Ok(others.iter().map(|member| member.address).collect())
    }

    fn say(&self, line: impl AsRef<str>) {
        eprintln!("{:5.1} s  {}", self.start.elapsed().as_secs_f64(), line.as_ref());
    }
}

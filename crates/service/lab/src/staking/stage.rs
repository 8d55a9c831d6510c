//! A service of two cells that admits by stake, a market and five judges, set up as their users would.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_client::{Client, SubmitOptions};
use shardproof_local::binaries::LAB;
use shardproof_market::{Contract, Standing, U256};
use shardproof_protocol::api::WorkerStatus;
use shardproof_protocol::{Address, Identity};
use shardproof_system::KeyFile;

use super::{Chain, STAKE, WINDOW_SECONDS, until, within};
use crate::cluster::credentials::{CA, RECEIPT_KEY, TOKENS};
use crate::cluster::{Cluster, ClusterConfig};
use crate::one_machine::OneMachine;
use crate::process::{Launch, Process, free_port};
use crate::tenant::Tenant;
use shardproof_system::command;

const GATES: u64 = 1 << 10;
const CHUNKS: u64 = 4;
/// One for each cell.
const TENANTS: [&str; 2] = ["tollgate", "turnpike"];
const JUDGES: usize = 5;
/// For a second of one core. That is 5,000 wei a microsecond.
const PRICE_GWEI: u64 = 5;
const POLL_EVERY: [&str; 2] = ["--poll-every", "0.5"];

/// A staked worker, which need not be running.
pub struct Member {
    /// Its key's.
    pub address: Address,
    /// Its folder.
    pub dir: PathBuf,
    /// Who staked it.
    pub owner: Identity,
}

/// Dropping it ends every process.
pub struct Stage {
    /// `shardproof market`.
    pub market: Process,
    /// Where that listens.
    pub market_url: String,
    /// Each `shardproof judge`, with its key.
    pub judges: Vec<(Process, Identity)>,
    /// The service, with no workers.
    pub cluster: Cluster,
    /// It has the operator's token.
    pub operator: Client,
    /// That of each cell.
    pub tenants: Vec<Tenant>,
    /// The market's.
    pub contract: Contract,
    /// That contract's.
    pub address: Address,
    /// The market's account.
    pub payer: Identity,
    /// Where the contract is.
    pub chain: Chain,
    shell: Shell,
}

/// The binary, with the variables that a user would export.
struct Shell {
    binary: PathBuf,
    dir: PathBuf,
    variables: Vec<(&'static str, String)>,
}

impl Shell {
    async fn run(&self, words: &str, more: &[(&str, String)]) -> Result<Value> {
        let mut command = tokio::process::Command::from(command(&self.binary));
        command.args(words.split_whitespace()).arg("--json").current_dir(&self.dir);
        command.envs(self.variables.iter().chain(more).cloned()).kill_on_drop(true);
        let output = within(async { Ok(command.output().await?) }).await;
        let output = output.with_context(|| format!("`shardproof {words}` did not end"))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`shardproof {words}` failed: {}", complaint.trim());
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// `name` is that of its log and of its folder.
    fn launch(&self, binary: &Path, command: &str, name: &str) -> Launch {
        let launch = Launch::new(binary, self.dir.join(format!("logs/{name}.log")));
        let launch = launch.args([command]).flag("--dir", self.dir.join(name));
        self.variables.iter().fold(launch, |launch, (name, value)| launch.env(name, value))
    }
}

fn paying(key: &Identity) -> (&'static str, String) {
    ("PRIVATE_KEY", hex::encode(key.secret()))
}

impl Stage {
    /// `dir` is an empty folder with an absolute path. `terms` are flags of `examples/market.mjs`.
    pub async fn set(binary: &Path, dir: &Path, repository: &Path, terms: &[&str]) -> Result<Self> {
        let tickets = Identity::load_or_create(dir.join("market.key"))?.address();
        let setup = OneMachine::new(binary, dir).setup(GATES)?;
        let mut plan = ClusterConfig::new(binary, dir, setup, TENANTS.map(String::from).into());
        plan.cells = TENANTS.len() as u32;
        plan.coordinator_command.extend(["--market".into(), tickets.to_string()]);
        let cluster = Cluster::start(plan).await?;
        let operator = cluster.operator()?;
        until("each cell is there", async || Ok(operator.cells().await?.len() == TENANTS.len()))
            .await?;
        let mut tenants = Vec::new();
        for name in TENANTS {
            let (generator, circuit) =
                (Generator::new(Kind::Random, GATES, 1)?, dir.join("circuit"));
            generator.write_circuit(&circuit)?;
            let (config, chunk) = (cluster.tenant(name)?, Some(GATES / CHUNKS));
            tenants.push(within(Tenant::register(name, config, generator, &circuit, chunk)).await?);
        }
        Ok(Self { tenants, ..Self::around(cluster, binary, dir, repository, terms).await? })
    }

    /// The same, for a service that runs already. It has no `tenants`.
    #[shardproof_store::boxed(?Send)]
    pub async fn around(
        cluster: Cluster,
        binary: &Path,
        dir: &Path,
        repository: &Path,
        terms: &[&str],
    ) -> Result<Self> {
        let chain = Chain::start(repository, dir).await?;
        let key_file = |name: &str| dir.join(format!("{name}.key"));
        Identity::load_or_create(key_file("market"))?;
        let (payer, mut keys) = (chain.account().await?, Vec::new());
        for seat in 0..JUDGES {
            let key = Identity::load_or_create(key_file(&format!("judge-{seat}")))?;
            keys.push(chain.fund(key).await?);
        }
        let (address, contract) = chain.deploy(&payer, &keys, terms).await?;

        let (operator, file) = (cluster.operator()?, |name| cluster.credentials.file(name));
        let listen = format!("127.0.0.1:{}", free_port()?);
        let market_url = format!("http://{listen}");
        let variables = vec![
            ("RPC_URL", chain.url.clone()),
            ("SHARDPROOF_CONTRACT", address.to_string()),
            ("SHARDPROOF_MARKET_URL", market_url.clone()),
            ("SHARDPROOF_URL", cluster.urls().join(",")),
            ("SHARDPROOF_COORDINATORS", cluster.gateways().join(",")),
            ("SHARDPROOF_CA", file(CA).display().to_string()),
            ("SHARDPROOF_TENANTS", file(TOKENS).display().to_string()),
        ];
        let mut shell = Shell { binary: binary.into(), dir: dir.into(), variables };
        let token = async |role: &str| {
            let added = shell.run(&format!("token add --{role}"), &[]).await?;
            anyhow::Ok(added["token"].as_str().context("no token")?.to_owned())
        };
        let (markets, judges_token) = (token("market").await?, token("judge").await?);
        shell.variables.push(("SHARDPROOF_TOKEN", markets));
        let as_judge = [("SHARDPROOF_TOKEN", judges_token.clone())];
        until("the tokens count", async || shell.run("verdicts", &as_judge).await.and(Ok(true)))
            .await?;
        let signer = Identity::load(file(RECEIPT_KEY))?.address().to_string();
        let (variable, secret) = paying(&payer);
        let market = (shell.launch(binary, "market", "market").env(variable, secret))
            .args(["--listen", &listen, "--signer", &signer, "--confirmations", "2"])
            .args(["--price-gwei", &PRICE_GWEI.to_string(), "--pay-every", "0"])
            .args(POLL_EVERY)
            .flag("--key", key_file("market"))
            .start()?;
        let judge = |(seat, key)| {
            let name = format!("judge-{seat}");
            let launch = shell.launch(binary, "judge", &name).args(POLL_EVERY);
            let launch = launch.flag("--key", key_file(&name));
            anyhow::Ok((launch.env("SHARDPROOF_TOKEN", &judges_token).start()?, key))
        };
        let judges = keys.into_iter().enumerate().map(judge).collect::<Result<_>>()?;
        Ok(Self {
            market,
            market_url,
            judges,
            cluster,
            operator,
            tenants: Vec::new(),
            contract,
            address,
            payer,
            chain,
            shell,
        })
    }

    /// Runs `shardproof WORDS --json` in the stage's folder, with this account paying.
    pub async fn run(&self, words: &str, account: &Identity) -> Result<Value> {
        self.shell.run(words, &[paying(account)]).await
    }

    /// A new owner stakes a new worker, whose folder has this name.
    pub async fn enrol(&self, name: &str) -> Result<Member> {
        let owner = self.chain.account().await?;
        let mut staked =
            self.run(&format!("stake deposit --dir {name} --ether {STAKE}"), &owner).await?;
        let address = serde_json::from_value(staked["worker"].take())?;
        Ok(Member { address, dir: self.shell.dir.join(name), owner })
    }

    /// Starts it with no ticket, as the real worker or with a rogue's `--behaviour`.
    pub fn start(&self, member: &Member, behaviour: Option<&str>) -> Result<Process> {
        let (shell, name) = (&self.shell, member.dir.file_name().context("no name")?);
        let name = &name.to_string_lossy();
        let launch = match behaviour {
            None => shell.launch(&shell.binary, "worker", name),
            Some(it) => shell
                .launch(&shell.binary.with_file_name(LAB), "rogue", name)
                .flag("--behaviour", it),
        };
        launch.flag("--threads", "1").start()
    }

    /// As the service sees it, if it is connected.
    pub async fn session(&self, member: &Member) -> Result<Option<WorkerStatus>> {
        let mut workers = self.operator.workers().await?.into_iter();
        Ok(workers.find(|it| it.address == member.address && it.connected))
    }

    /// Returns once that cell's next batch has a proof that verifies, and a receipt.
    pub async fn prove(&self, cell: usize) -> Result<()> {
        let (tenant, feed) = (&self.tenants[cell], self.operator.in_cell(cell as u32));
        let batch = tenant.batches.next(1, &self.shell.dir)?;
        within(tenant.prove(&batch, SubmitOptions::default(), Instant::now())).await?;
        let has_receipt = async || {
            Ok(feed.receipts(0).await?.iter().any(|it| it.receipt.receipt.batch == batch.number))
        };
        until("the batch has a receipt", has_receipt).await
    }

    /// By the contract.
    pub async fn standing(&self, member: &Member) -> Result<Standing> {
        Ok(self.contract.worker(member.address).await?.standing())
    }

    /// Lets the window pass as often as it takes. A slow judge may object at first, which renews it.
    pub async fn await_slashing(&self, member: &Member) -> Result<()> {
        until("the liar is slashed", async || {
            let standing = self.standing(member).await?;
            if standing == Standing::Accused {
                self.chain.pass(WINDOW_SECONDS).await?;
            }
            Ok(standing == Standing::Slashed)
        })
        .await
    }

    /// What `receipts` and `tally` say that each worker has earned, in wei.
    pub async fn tally(&self) -> Result<BTreeMap<Address, U256>> {
        let receipts = self.shell.run("receipts", &[]).await?;
        fs::write(self.shell.dir.join("receipts.json"), receipts.to_string())?;
        let signer = Identity::load(self.cluster.credentials.file(RECEIPT_KEY))?.address();
        let words = format!("tally --from 0 --signer {signer} receipts.json");
        let (tally, mut earned) = (self.shell.run(&words, &[]).await?, BTreeMap::new());
        for runs in ["proved_cost", "unproved_cost"] {
            for (worker, costs) in tally[runs].as_object().context("no costs")? {
                let paid = ["used", "used_hedge", "spare", "redone"].map(|it| costs[it].as_u64());
                let wei = paid.into_iter().flatten().sum::<u64>() * PRICE_GWEI * 1000;
                *earned.entry(worker.parse()?).or_default() += U256::from(wei);
            }
        }
        Ok(earned)
    }

    /// Waits until all that it has earned is posted, and collects. Returns what reached its owner.
    pub async fn collect(&self, member: &Member, earned: U256) -> Result<U256> {
        // Another account pays for the gas, so the owner's balance changes by the pay alone.
        let (agent, whose) = (self.chain.account().await?, format!("--worker {}", member.address));
        let before = self.chain.balance(member.owner.address()).await?;
        until("its pay is posted", async || {
            let status = self.run(&format!("stake status {whose}"), &agent).await?;
            let wei =
                |name: &str| anyhow::Ok(status[name].as_str().context("none")?.parse::<U256>()?);
            Ok(wei("due")? + wei("collected")? >= earned)
        })
        .await?;
        self.run(&format!("stake collect {whose}"), &agent).await?;
        Ok(self.chain.balance(member.owner.address()).await? - before)
    }
}

//! anvil, and `contracts/Market.sol` on it.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use shardproof_local::ready::{PATIENCE, POLL};
use shardproof_market::{Contract, U256, Wallet};
use shardproof_protocol::{Address, Identity};
use shardproof_relay::Signer;
use shardproof_system::KeyFile;

use super::{until, within};
use crate::process::{Launch, Process, free_port};
use shardproof_system::command;

/// In ether.
pub const STAKE: &str = "0.1";
/// The default of `examples/market.mjs`.
pub const WINDOW_SECONDS: u64 = 2 * 24 * 3600;

/// It mines each transaction at once, and a block each second.
pub struct Chain {
    /// Its JSON-RPC endpoint.
    pub url: String,
    process: Process,
    repository: PathBuf,
    http: reqwest::Client,
}

/// For calling the contract with this key.
pub fn wallet(key: &Identity) -> Wallet {
    let signer = Signer::from_key(&hex::encode(key.secret())).expect("an identity is a key");
    Wallet::dedicated(signer, u128::MAX)
}

impl Chain {
    /// Its log goes in `dir`.
    pub async fn start(repository: &Path, dir: &Path) -> Result<Self> {
        let (anvil, port) = (repository.join("node_modules/.bin/anvil"), free_port()?.to_string());
        let missing = "run scripts/install/npm in the repository, and name that with --repository";
        ensure!(anvil.exists(), "{} is missing: {missing}", anvil.display());
        let launch = Launch::new(anvil, dir.join("logs/anvil.log")).flag("--port", &port);
        let process = launch.args(["--block-time", "1", "--mixed-mining", "--quiet"]).start()?;
        let (url, http) = (format!("http://127.0.0.1:{port}"), reqwest::Client::new());
        let chain = Self { url, process, repository: repository.into(), http };
        until("anvil listens", async || chain.call("eth_chainId", json!([])).await.and(Ok(true)))
            .await?;
        Ok(chain)
    }

    /// Any call of the node.
    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        let request = json!({ "jsonrpc": "2.0", "id": 0, "method": method, "params": params });
        let mut answer: Value =
            self.http.post(&self.url).timeout(PATIENCE).json(&request).send().await?.json().await?;
        ensure!(answer["error"].is_null(), "{method}: {answer}");
        Ok(answer["result"].take())
    }

    /// Gives it 100 ether.
    pub async fn fund(&self, key: Identity) -> Result<Identity> {
        let wei = format!("{:#x}", 100u128 * 10u128.pow(18));
        self.call("anvil_setBalance", json!([key.address(), wei])).await.and(Ok(key))
    }

    /// A new one, with ether.
    pub async fn account(&self) -> Result<Identity> {
        self.fund(Identity::generate()).await
    }

    /// In wei.
    pub async fn balance(&self, account: Address) -> Result<U256> {
        Ok(serde_json::from_value(self.call("eth_getBalance", json!([account, "latest"])).await?)?)
    }

    /// Moves the chain's clock on.
    pub async fn pass(&self, seconds: u64) -> Result<()> {
        self.call("evm_increaseTime", json!([seconds])).await?;
        self.call("evm_mine", json!([])).await.map(drop)
    }

    /// As a market's founder does. `flags` are further ones of `examples/market.mjs`.
    pub async fn deploy(
        &self,
        payer: &Identity,
        judges: &[Identity],
        flags: &[&str],
    ) -> Result<(Address, Contract)> {
        let mut node = tokio::process::Command::from(command("node"));
        node.arg(self.repository.join("examples/market.mjs")).args(["--ether", STAKE]).args(flags);
        node.args(judges.iter().map(|judge| judge.address().to_string()));
        node.env("RPC_URL", &self.url).env("PRIVATE_KEY", hex::encode(payer.secret()));
        let output = within(async { Ok(node.kill_on_drop(true).output().await?) }).await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let address: Address = String::from_utf8(output.stdout)?.trim().parse()?;
        Ok((address, Contract::new(self.url.parse()?, address.0.into())?))
    }
}

impl Drop for Chain {
    /// The npm wrapper passes SIGTERM on to anvil, which SIGKILL would leave running.
    fn drop(&mut self) {
        self.process.terminate();
        let start = std::time::Instant::now();
        while self.process.is_running() && start.elapsed() < PATIENCE {
            std::thread::sleep(POLL);
        }
    }
}

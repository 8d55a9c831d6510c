//! What the commands that send transactions share.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::ArgGroup;
use shardproof_relay::{Address, Signer, Url};

const GWEI: f64 = 1e9;

/// The three ways to name the account that pays.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("signer").required(true)))]
pub struct Account {
    /// The key of the account that pays, in hexadecimal.
    #[arg(long, env = "PRIVATE_KEY", hide_env_values = true, group = "signer")]
    private_key: Option<String>,
    /// That key as an encrypted keystore, such as geth or `cast wallet` writes.
    #[arg(long, value_name = "FILE", group = "signer", requires = "password_file")]
    keystore: Option<PathBuf>,
    /// A file whose first line is the keystore's password.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["private_key", "signer_url"])]
    password_file: Option<PathBuf>,
    /// A JSON-RPC endpoint that keeps that key, and answers eth_signTransaction.
    #[arg(
        long,
        env = "SIGNER_URL",
        hide_env_values = true,
        group = "signer",
        requires = "account",
        value_parser = node_url
    )]
    signer_url: Option<Url>,
    /// The account that the endpoint signs for.
    #[arg(long, conflicts_with_all = ["private_key", "keystore"])]
    account: Option<Address>,
}

impl Account {
    pub fn signer(&self) -> Result<Signer> {
        if let Some((keystore, file)) = self.keystore.as_ref().zip(self.password_file.as_ref()) {
            let password = fs::read_to_string(file)
                .with_context(|| format!("cannot read {}", file.display()))?;
            return Signer::from_keystore(keystore, password.lines().next().unwrap_or_default());
        }
        if let Some((url, account)) = self.signer_url.clone().zip(self.account) {
            return Signer::remote(url, account);
        }
        // Not parsed with the other options, since their errors repeat the value.
        Signer::from_key(self.private_key.as_deref().expect("one signer is required"))
    }
}

/// Reads the address of a JSON-RPC endpoint.
pub fn node_url(text: &str) -> Result<Url, &'static str> {
    let url = text.trim().parse::<Url>().ok().filter(|it| matches!(it.scheme(), "http" | "https"));
    url.ok_or("give an address that starts with http:// or https://; WebSockets are not supported")
}

/// Reads a price in gwei, and gives it in wei.
pub fn wei(gwei: &str) -> Result<u128, &'static str> {
    let gwei = gwei.parse::<f64>().ok().filter(|gwei| *gwei >= 0.0);
    gwei.map(|gwei| (gwei * GWEI) as u128).ok_or("give a number of gwei, such as 0.5")
}

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, Result};
use shardproof_relay::{Accepted, Address, Config, Url, relay};

use crate::output::{Outcome, Output};
use crate::service::Service;

const GWEI: f64 = 1e9;

/// Post a tenant's published proofs to a rollup contract, in order.
///
/// It keeps no state, so it can be killed at any moment, and several can run at once. It exits with 1
/// at a batch that the contract will never take.
#[derive(clap::Args)]
pub struct Args {
    /// The address of a contract like contracts/Rollup.sol.
    #[arg(long, env = "SHARDPROOF_ROLLUP")]
    rollup: Address,
    /// An Ethereum node's JSON-RPC endpoint.
    #[arg(long, env = "RPC_URL", hide_env_values = true, default_value = "http://127.0.0.1:8545")]
    rpc_url: Url,
    /// The key of the account that pays, in hexadecimal. Nothing but relays may use that account.
    #[arg(long, env = "PRIVATE_KEY", hide_env_values = true)]
    private_key: String,
    /// A batch is accepted once it is in so many blocks, its own included.
    #[arg(long, default_value = "12")]
    confirmations: NonZero<u64>,
    /// The most batches in one transaction.
    #[arg(long, default_value = "16")]
    max_batches: NonZero<u16>,
    /// The most that is ever offered for a unit of gas.
    #[arg(long, default_value_t = 200.0)]
    max_fee_gwei: f64,
    /// Seconds after which a transaction that is not mined is sent again, with higher fees.
    #[arg(long, default_value_t = 40)]
    resend_after: u64,
    /// The first of the service's batches to read. Earlier ones are never posted.
    #[arg(long, value_name = "BATCH", default_value_t = 0, requires = "at")]
    from: u64,
    /// The contract's number for that batch.
    #[arg(long, value_name = "NUMBER", default_value_t = 0, requires = "from")]
    at: u64,
    /// Stop once the contract has accepted so many batches.
    #[arg(long, value_name = "COUNT")]
    until: Option<u64>,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let config = Config {
        rpc_url: args.rpc_url,
        rollup: args.rollup,
        // Not parsed with the other options, since their errors repeat the value.
        signer: args.private_key.parse().ok().context("a private key is 64 hexadecimal digits")?,
        confirmations: args.confirmations,
        max_batches: args.max_batches,
        max_fee: (args.max_fee_gwei * GWEI) as u128,
        resend_after: Duration::from_secs(args.resend_after),
        from: args.from,
        at: args.at,
        until: args.until,
    };
    let report = |accepted: Accepted| {
        let Accepted { batch, position } = accepted;
        // Posting matters more than a closed pipe.
        drop(output.yes(accepted, format!("batch {batch} accepted as the contract's {position}")));
    };
    match args.service.call(async |client| relay(&client, &config, report).await)? {
        Ok(()) => Ok(Outcome::Yes),
        Err(refusal) => output.no(&refusal, &refusal),
    }
}

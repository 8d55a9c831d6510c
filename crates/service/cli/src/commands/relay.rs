use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use shardproof_relay::{Accepted, Address, CheapGas, Config, Confirmations, Target, Url, relay};

use crate::account::{Account, wei};
use crate::output::{Outcome, Output};
use crate::service::{Series, Service};

/// Post a tenant's published proofs to a registry or a rollup contract, in order.
///
/// It keeps no state, so it can be killed at any moment, and several can run at once. It exits with 1
/// at a batch that the contract will never take. Nothing but relays may use its account.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("target").required(true)))]
pub struct Args {
    /// The address of contracts/Registry.sol, which records any circuit's statements.
    #[arg(long, env = "SHARDPROOF_REGISTRY", group = "target", requires = "verifier")]
    registry: Option<Address>,
    /// With --registry: the address of the verifier of each of the tenant's circuits.
    #[arg(long, env = "SHARDPROOF_VERIFIER", value_delimiter = ',')]
    verifier: Vec<Address>,
    /// The address of a contract like contracts/Rollup.sol, which verifies proofs itself.
    #[arg(long, env = "SHARDPROOF_ROLLUP", group = "target")]
    rollup: Option<Address>,
    /// An Ethereum node's JSON-RPC endpoint.
    #[arg(long, env = "RPC_URL", hide_env_values = true, default_value = "http://127.0.0.1:8545")]
    rpc_url: Url,
    #[command(flatten)]
    account: Account,
    /// A batch is accepted once it is in so many blocks, its own included, or once it is `finalized`.
    #[arg(long, default_value = "12")]
    confirmations: Confirmations,
    /// Post only while the base fee is at most this, or once a batch has waited for --max-wait.
    #[arg(long, value_parser = wei, requires = "max_wait")]
    cheap_gwei: Option<u128>,
    /// Seconds after its submission at which a batch stops waiting for cheap gas.
    #[arg(long, value_name = "SECONDS", requires = "cheap_gwei")]
    max_wait: Option<u64>,
    /// The most batches in one transaction.
    #[arg(long, default_value = "16")]
    max_batches: NonZero<u16>,
    /// The most that is ever offered for a unit of gas.
    #[arg(long, value_parser = wei, default_value = "200")]
    max_fee_gwei: u128,
    /// Seconds after which a transaction that is not mined is sent again, with higher fees.
    #[arg(long, default_value_t = 40)]
    resend_after: u64,
    /// The first of the service's batches to read. Earlier ones are never posted.
    #[arg(long, value_name = "BATCH")]
    from: Option<u64>,
    /// With --rollup: the contract's number for that batch.
    #[arg(long, value_name = "NUMBER", requires = "from", conflicts_with = "registry")]
    at: Option<u64>,
    /// Stop once the contract has accepted so many batches. For a registry, those before --from count. For a
    /// rollup, so do the numbers before its first.
    #[arg(long, value_name = "COUNT")]
    until: Option<u64>,
    #[command(flatten)]
    series: Series,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let noun = args.series.noun();
    ensure!(
        args.rollup.is_none() || args.from.is_some() == args.at.is_some(),
        "with --rollup, --from needs --at, the contract's number for that {noun}"
    );
    let cheap_gas = |(base_fee, wait)| CheapGas { base_fee, max_wait: Duration::from_secs(wait) };
    let config = Config {
        signer: args.account.signer()?,
        rpc_url: args.rpc_url,
        target: match args.registry {
            Some(registry) => Target::Registry(registry, args.verifier),
            None => Target::Rollup(args.rollup.expect("one target is required")),
        },
        spans: args.series.spans,
        confirmations: args.confirmations,
        cheap_gas: args.cheap_gwei.zip(args.max_wait).map(cheap_gas),
        max_batches: args.max_batches,
        max_fee: args.max_fee_gwei,
        resend_after: Duration::from_secs(args.resend_after),
        from: args.from.unwrap_or(0),
        at: args.at.or(args.from).unwrap_or(0),
        until: args.until,
    };
    let report = |accepted: Accepted| {
        let Accepted { batch, position, statement } = accepted;
        let line = match config.target {
            Target::Rollup(_) => format!("{noun} {batch} accepted as the contract's {position}"),
            Target::Registry(..) => format!("{noun} {batch} recorded as statement {statement}"),
        };
        // Posting matters more than a closed pipe.
        drop(output.yes(accepted, line));
    };
    let Err(refusal) =
        args.service.call(async |client| relay(&client, &config, &mut { report }).await)?
    else {
        return Ok(Outcome::Yes);
    };
    let remedy = match config.target {
        Target::Rollup(_) => format!(
            "To go on, withdraw it with `shardproof rewind`, and submit what follows the contract's \
             root in its place. Or submit that as a later {noun} N, and start every relay with \
             `--from N --at {}`",
            refusal.at
        ),
        Target::Registry(..) => {
            format!("To pass over it, start every relay with `--from {}`", refusal.batch + 1)
        }
    };
    let (number, reason) = (refusal.batch, &refusal.reason);
    output.no(&refusal, format!("the contract will never take {noun} {number}: {reason}. {remedy}"))
}

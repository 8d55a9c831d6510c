use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use shardproof_relay::{
    Accepted, Address, Cause, CheapGas, Config, Confirmations, Fees, Refusal, Target, Url,
    Verifiers, relay,
};

use crate::account::{Account, node_url, wei};
use crate::output::{Outcome, Output};
use crate::service::{Series, Service};

/// Post a tenant's published proofs to a registry or a rollup contract, in order.
///
/// It keeps no state, so it can be killed at any moment, and several can run at once. It exits with 1
/// at a batch that the contract will never take. Nothing but relays may use its account.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("target").required(true)))]
#[command(group(ArgGroup::new("verifiers").multiple(true)))]
pub struct Args {
    /// The address of contracts/Registry.sol, which records any circuit's statements.
    #[arg(long, env = "SHARDPROOF_REGISTRY", group = "target", requires = "verifiers")]
    registry: Option<Address>,
    /// With --registry: the address of the verifier of each of the tenant's circuits.
    #[arg(long, env = "SHARDPROOF_VERIFIER", value_delimiter = ',', group = "verifiers")]
    verifier: Vec<Address>,
    /// A file of such addresses, one a line. At a circuit that has none, the relay waits until it
    /// is added there.
    #[arg(long, env = "SHARDPROOF_VERIFIER_FILE", value_name = "FILE", group = "verifiers")]
    verifier_file: Option<PathBuf>,
    /// The address of a contract like contracts/Rollup.sol, which verifies proofs itself.
    #[arg(long, env = "SHARDPROOF_ROLLUP", group = "target")]
    rollup: Option<Address>,
    /// The JSON-RPC endpoints of Ethereum nodes, separated by commas. One that is furthest ahead is
    /// read, and transactions go to all.
    #[arg(long, env = "RPC_URL", hide_env_values = true, default_value = "http://127.0.0.1:8545")]
    #[arg(value_delimiter = ',', value_parser = node_url)]
    rpc_url: Vec<Url>,
    /// Use no node of another chain [default: that of the first node that answers].
    #[arg(long, env = "SHARDPROOF_CHAIN_ID", value_name = "NUMBER")]
    chain_id: Option<u64>,
    /// Serve /metrics and /healthz at this address, such as 127.0.0.1:7402. They ask for no token.
    #[arg(long, env = "SHARDPROOF_RELAY_METRICS", value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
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
    /// The least tip for a unit of gas. It is more if recent blocks or the node say so [default: 0.001].
    #[arg(long, value_parser = wei)]
    min_tip_gwei: Option<u128>,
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
        rpc_urls: args.rpc_url,
        chain_id: args.chain_id,
        metrics: args.metrics,
        target: match args.registry {
            Some(registry) => Target::Registry(
                registry,
                Verifiers { addresses: args.verifier, file: args.verifier_file },
            ),
            None => Target::Rollup(args.rollup.expect("one target is required")),
        },
        spans: args.series.spans,
        confirmations: args.confirmations,
        cheap_gas: args.cheap_gwei.zip(args.max_wait).map(cheap_gas),
        max_batches: args.max_batches,
        max_fee: args.max_fee_gwei,
        min_tip: args.min_tip_gwei.unwrap_or(Fees::LEAST_TIP),
        resend_after: Duration::from_secs(args.resend_after),
        from: args.from.unwrap_or(0),
        at: args.at.or(args.from).unwrap_or(0),
        until: args.until,
    };
    let report = |accepted: Accepted| {
        let Accepted { batch, position, statement, .. } = accepted;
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
    let remedy = remedy(&refusal, &config.target, args.series);
    let (number, reason) = (refusal.batch, &refusal.reason);
    output.no(&refusal, format!("the contract will never take {noun} {number}: {reason}. {remedy}"))
}

/// None gives up a proof that a contract could take.
fn remedy(refusal: &Refusal, target: &Target, series: Series) -> String {
    let (noun, at) = (series.noun(), refusal.at);
    match (refusal.cause, target) {
        (Cause::Verifier, Target::Registry(..)) => {
            "The proof is good. Name just one verifier that \
            `shardproof contract` wrote for its circuit, with --verifier or in a --verifier-file"
                .into()
        }
        (Cause::Verifier, Target::Rollup(_)) => "The proof is good. Check --rollup, and that its \
            verifier is what `shardproof contract` writes for that circuit. If the circuit is the \
            mistake, run `shardproof rewind`, and submit the batches for the right one"
            .into(),
        (Cause::Size, _) if series.spans => "To go on, start `span` with a lower --size, withdraw \
            this one with `shardproof rewind`, and submit its batches again"
            .into(),
        (Cause::Size, _) => {
            "To go on, withdraw it with `shardproof rewind`, and submit it again as \
            batches of fewer witnesses"
                .into()
        }
        (Cause::Statement, _) => format!(
            "To go on, withdraw it with `shardproof rewind`, and submit what follows the contract's \
             root in its place. Or submit that as a later {noun} N, and start every relay with \
             `--from N --at {at}`"
        ),
    }
}

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;

use shardproof_api::http::{HttpConfig, IntakeConfig};

#[derive(clap::Args)]
#[command(next_help_heading = "API")]
pub struct ApiOptions {
    /// Where the HTTP API listens
    #[arg(long, env = "SHARDPROOF_API", default_value = "127.0.0.1:7400")]
    api: SocketAddr,
    // It keeps tokens and witnesses secret on the network. Its cost was not measured. Off, since
    // the API listens on loopback by default. Turn it on for any other address. See
    // journal/bugs/plain-http-by-default.md.
    /// Serve the API over TLS, with the certificate that workers are shown
    #[arg(long, env = "SHARDPROOF_API_TLS")]
    api_tls: bool,
    // It lets a proxy in front do the TLS. Off, since whoever is on the network can then read tokens
    // and witnesses. See journal/bugs/plain-http-by-default.md.
    /// Serve the API without TLS on an address other than loopback, as behind a proxy
    #[arg(long, env = "SHARDPROOF_ALLOW_PLAIN_HTTP")]
    allow_plain_http: bool,
    /// The authority of the other coordinators' certificates, to forward calls to a leader over TLS
    #[arg(long, env = "SHARDPROOF_API_CA")]
    api_ca: Option<PathBuf>,
    /// TOML file with the tokens of tenants, operators and markets, or their hashes. Changes need no restart
    #[arg(long, env = "SHARDPROOF_TENANTS")]
    tenants: PathBuf,
    #[command(flatten)]
    intake: IntakeOptions,
}

impl From<ApiOptions> for HttpConfig {
    fn from(options: ApiOptions) -> Self {
        Self {
            api: options.api,
            api_tls: options.api_tls,
            allow_plain_http: options.allow_plain_http,
            api_ca: options.api_ca,
            tenants: options.tenants,
            intake: options.intake.into(),
        }
    }
}

#[derive(clap::Args)]
struct IntakeOptions {
    /// The setup from which circuits' keys are generated. Repeat it for a second commitment scheme; the first is the default
    #[arg(long, env = "SHARDPROOF_SRS", required = true)]
    srs: Vec<PathBuf>,
    // It lets a service run with no ceremony; the time saved was not measured. Off, since whoever
    // knows the seed can forge proofs. Turn it on only for tests and benchmarks. See
    // journal/trusting-a-setup.md.
    /// Accept a setup made from a seed, although whoever knows the seed can forge proofs
    #[arg(long, env = "SHARDPROOF_ALLOW_INSECURE_SETUP")]
    allow_insecure_setup: bool,
    /// Largest circuit file, in MiB
    #[arg(long, default_value_t = 16 << 10)]
    max_circuit_mib: u32,
    /// Most public inputs of a circuit; each upload and proof holds them all in memory
    #[arg(long, default_value_t = 4096)]
    max_public_inputs: u32,
    /// Most threads that slice one tenant's plain .wtns uploads; all tenants have half as many again.
    /// As many run one tenant's calculators
    #[arg(long, default_value = "16")]
    slicing_threads: NonZero<u16>,
    /// Memory for calculating witnesses from tenants' inputs; one tenant may take half
    /// [default: half of the machine's, up to 8192]
    #[arg(long)]
    calculator_memory_mib: Option<u32>,
    /// Seconds that the received part of a broken .wtns upload is kept
    #[arg(long, default_value_t = 600)]
    spool_expiry: u64,
}

impl From<IntakeOptions> for IntakeConfig {
    fn from(options: IntakeOptions) -> Self {
        let machine_bytes = super::machine_bytes();
        let half_mib = (machine_bytes >> 21).min(8192) as u32;
        Self {
            srs: options.srs,
            allow_insecure_setup: options.allow_insecure_setup,
            max_circuit_mib: options.max_circuit_mib,
            max_public_inputs: options.max_public_inputs,
            slicing_threads: options.slicing_threads,
            calculator_memory_mib: options.calculator_memory_mib.unwrap_or(half_mib),
            machine_bytes,
            spool_expiry: options.spool_expiry,
        }
    }
}

//! A client of the HTTP API, for tenants, operators and markets.
//!
//! It finds the leader among the coordinators it is given, follows it when it changes, and
//! repeats calls that fail for passing reasons. `docs/api.md` describes the API itself.
//!
//! ```no_run
//! # use std::path::Path;
//! # use shardproof_client::{Client, ClientConfig, Error, SubmitOptions};
//! # async fn prove() -> Result<(), Error> {
//! let client = Client::new(ClientConfig::new(vec!["http://localhost:7400".into()], "TOKEN"))?;
//! let circuit = client.register(Path::new("rollup.r1cs"), None, |_| {}).await?;
//! let job = client.submit(circuit.id, 0, Path::new("0.wtns"), SubmitOptions::default()).await?;
//! let proof = client.proof_of(&job).await?;
//! # Ok(()) }
//! ```

mod batch;
mod cells;
mod circuits;
mod coordinators;
mod deletion;
mod error;
mod feeds;
mod fleet;
mod generations;
mod inputs;
mod jobs;
mod line;
mod marks;
mod plain;
mod shards;
mod silence;
mod sliced;
mod source;
mod spans;
mod submit;
mod transport;
mod usage;
mod way;

use async_recursion::async_recursion as boxed;
use std::{path::PathBuf, sync::Arc, time::Duration};

pub use circuits::RegisterOptions;
pub use error::Error;
pub use jobs::Follower;
pub use shardproof_calculator::{Input, OwnCalculator};
pub use shardproof_protocol::api::{CircuitInfo, NumberedReceipt, Registration};
pub use submit::{SubmitOptions, Submitted};
pub use way::Slicing;

use crate::{shards::KeyCache, transport::Transport};

/// Where the service is, and how to speak to it.
#[derive(Clone)]
pub struct ClientConfig {
    /// Every coordinator's address, such as `https://prover-1:7400`.
    pub urls: Vec<String>,
    /// A tenant's or the operator's.
    pub token: String,
    /// PEM certificates to trust, beside the system's.
    pub ca: Option<PathBuf>,
    // It saves fetching the shards again in each process, 805 MB for `rollup` at 2^25 gates
    // (journal/blame-at-scale.md); the time was not measured. Off, since a library should not
    // choose a folder. Set it in any program that slices witnesses and is restarted.
    /// Where circuits' shards are kept between runs. Without it, in a temporary folder.
    pub cache: Option<PathBuf>,
    /// How long a call is repeated while it fails for passing reasons.
    pub patience: Duration,
    /// A try in which no byte moves for so long is given up, and the next gets twice as long. The
    /// service holds a call for up to 20 s while there is no news.
    pub silence: Duration,
    // It saves the twelve seconds of silence after which the client asks for that by itself; the
    // gain was not measured. Off, since uploads would then make two hops. Turn it on if the leader
    // may be out of reach. See journal/coordinator.md.
    /// Asks for every call to be forwarded, for a client that is given only some coordinators.
    pub forward: bool,
}

impl ClientConfig {
    /// With defaults for all else.
    pub fn new(urls: Vec<String>, token: impl Into<String>) -> Self {
        let (patience, silence) = (Duration::from_secs(60), Duration::from_secs(45));
        Self { urls, token: token.into(), ca: None, cache: None, patience, silence, forward: false }
    }
}

/// Clones share connections, caches and their generation.
#[derive(Clone)]
pub struct Client {
    transport: Arc<Transport>,
    keys: Arc<KeyCache>,
    /// The one whose feeds it reads, if it reads only one.
    cell: Option<u32>,
    reads_spans: bool,
    /// The tenant whose jobs an operator's client reads.
    tenant: Option<String>,
    generation: Arc<generations::Known>,
}

impl Client {
    /// It connects only when it is first used.
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        let transport = Arc::new(Transport::new(&config)?);
        Ok(Self {
            transport,
            keys: Arc::new(KeyCache::new(config.cache)),
            cell: None,
            reads_spans: false,
            tenant: None,
            generation: Arc::default(),
        })
    }

    /// The address of the coordinator that leads the client's cell now. An operator's is cell 0.
    pub async fn leader(&self) -> Result<String, Error> {
        match self.cell {
            None => self.transport.leader().await,
            Some(cell) => self.transport.leader_of(cell).await,
        }
    }
}

//! A cluster of real processes on one machine: one coordinator on the embedded stores, or several
//! on etcd and S3, and any number of workers.

pub mod authority;
pub mod credentials;
mod fleet;
mod link;
mod network;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail};
use shardproof_client::{Client, ClientConfig};

use crate::binaries::with_command;
use crate::process::{Launch, Process, Usage, free_port};
use crate::stores::Stores;
use credentials::{CA, CERTIFICATE, CERTIFICATE_KEY, Credentials, RECEIPT_KEY, TOKENS};
use fleet::Gateways;
use network::{Endpoint, Network, behind};
use shardproof_system::files;

pub use fleet::{Fleet, ROGUE_LOG_SUFFIX, Role, Worker};
pub use link::{Cut, Link};
pub use network::{Access, Topology};

const HOST: &str = "127.0.0.1";
/// This file is in a new folder until a coordinator has led, so a first start can be tried again.
const FOUNDING: &str = "founding";

/// What a cluster is to be made of.
pub struct ClusterConfig {
    /// The `shardproof` binary. Commands of the lab are run with `shardproof-lab` beside it.
    pub binary: PathBuf,
    /// Where its disks, credentials and logs go.
    pub dir: PathBuf,
    /// The file from which keys are made.
    pub setup: PathBuf,
    /// The names for which tokens are made.
    pub tenants: Vec<String>,
    /// How many. Several need etcd and S3, which are then started too.
    pub coordinators: usize,
    /// How many cells they are to have.
    pub cells: u32,
    /// The subcommand that runs a coordinator, and flags of its own.
    pub coordinator_command: Vec<String>,
    /// The CPUs that the coordinators share, if they are not those of this process.
    pub coordinator_cpus: Option<String>,
    /// Given to every worker.
    pub worker_flags: Vec<String>,
    /// Added to every round trip between a worker and a coordinator.
    pub link_delay: Duration,
    /// Added to every round trip to S3.
    pub bucket_delay: Duration,
    /// The round trip between three regions, each with a coordinator and a member of each store. It
    /// goes with no other delay, topology or cut.
    pub regions: Option<Duration>,
    // It lets a test partition a coordinator. Off, since every byte then passes a proxy, at a cost
    // that was not measured. Turn it on for tests of cuts. See journal/coordinator.md.
    /// Gives each coordinator links of its own to workers and stores, so that it can be cut off.
    pub cuttable: bool,
    // It lets a test cut or narrow a client's link. Off for the same reason, with no cost measured.
    // Turn it on for tests of forwarding and of slow uploads. See journal/coordinator.md and
    // journal/narrow-links.md.
    /// Puts links in front of each coordinator's API too: one for clients, one for the others.
    pub cuttable_api: bool,
    /// Puts every process on a machine of its own, in effect. It does not go with `cuttable`.
    pub topology: Option<Topology>,
    /// Variables that replace those of the cluster's own stores, to try another S3.
    pub store_variables: Vec<(&'static str, String)>,
}

impl ClusterConfig {
    /// One coordinator on its embedded stores, with no delays.
    pub fn new(binary: &Path, dir: &Path, setup: PathBuf, tenants: Vec<String>) -> Self {
        Self {
            binary: binary.to_owned(),
            dir: dir.to_owned(),
            setup,
            tenants,
            coordinators: 1,
            cells: 1,
            coordinator_command: vec!["coordinator".into()],
            coordinator_cpus: None,
            worker_flags: Vec::new(),
            link_delay: Duration::ZERO,
            bucket_delay: Duration::ZERO,
            regions: None,
            cuttable: false,
            cuttable_api: false,
            topology: None,
            store_variables: Vec::new(),
        }
    }
}

/// One coordinator, and the links by which it can be cut off.
pub struct Coordinator {
    /// What runs it.
    pub process: Process,
    /// The URL of its HTTP API.
    pub api: String,
    /// Where workers dial.
    pub gateway: String,
    /// Its own folder.
    pub disk: PathBuf,
    /// In front of its gateway.
    pub from_workers: Option<Link>,
    /// In front of its API, for clients.
    pub from_clients: Option<Link>,
    /// In front of its API, for the calls that other coordinators forward.
    pub from_standbys: Option<Link>,
    /// One for each member, if the plan is cuttable.
    pub to_etcd: Vec<Link>,
    /// One for each storage node, likewise.
    pub to_storage: Vec<Link>,
    /// Under a topology: where workers' links end, and its own way to other servers.
    on_network: Option<(Endpoint, Link)>,
}

/// Dropping it kills every process. Each has a log in [`Cluster::logs`].
pub struct Cluster {
    /// Its workers.
    pub fleet: Fleet,
    /// The leader and the standbys.
    pub coordinators: Vec<Coordinator>,
    /// Absent if the one coordinator has its own.
    pub stores: Option<Stores>,
    /// Its certificates and tokens.
    pub credentials: Credentials,
    dir: PathBuf,
    _to_storage: Vec<Link>,
}

impl Cluster {
    /// Returns once a coordinator leads. There are no workers until [`Fleet::add`].
    pub async fn start(plan: ClusterConfig) -> Result<Self> {
        let cluster = Self::launch(plan).await?;
        tokio::select! {
            leader = cluster.leader() => leader?,
            stopped = cluster.first_to_stop() => bail!("a coordinator stopped:\n{}", stopped.process.last_words()),
        };
        if cluster.dir.join(FOUNDING).exists() {
            fs::remove_file(cluster.dir.join(FOUNDING))?;
            fs::File::open(&cluster.dir)?.sync_all()?;
        }
        Ok(cluster)
    }

    /// Like `start`, for stores on which perhaps nobody can lead.
    pub async fn launch(plan: ClusterConfig) -> Result<Self> {
        let config = plan.dir.join("config");
        let credentials = match config.join(TOKENS).exists() {
            true => Credentials::open(&config)?,
            false => {
                Credentials::create(&config, &[HOST.into(), "localhost".into()], &plan.tenants)?
            }
        };
        let credentials = credentials.remembered_in(&plan.dir.join("own-tokens.toml"))?;
        fs::create_dir_all(plan.dir.join("logs"))?;
        let traces = ["coordinator-0", "logs/coordinator-0.log", "workers"];
        if !traces.iter().any(|trace| plan.dir.join(trace).exists()) {
            files::write(&plan.dir.join(FOUNDING), [], files::SECRET)?;
        }
        let stores = match plan.coordinators {
            1 => None,
            _ => Some(Stores::start_apart(&plan.dir.join("stores"), plan.regions).await?),
        };
        let mut store_env = stores.as_ref().map(Stores::environment).unwrap_or_default();
        store_env.retain(|(name, _)| plan.store_variables.iter().all(|(other, _)| other != name));
        store_env.extend(plan.store_variables.clone());
        let network = plan.topology.clone().map(Network::new).map(Arc::new);
        let mut _to_storage = Vec::new();
        if (network.is_some() || !plan.bucket_delay.is_zero())
            && let Some((_, urls)) = store_env.iter_mut().find(|(name, _)| *name == "SHARDPROOF_S3")
        {
            _to_storage = reroute(urls, |port| match &network {
                Some(network) => {
                    let machine = network.new_distant_server(plan.bucket_delay);
                    network.publish(Endpoint { machine, port })
                }
                None => Link::to(port, plan.bucket_delay),
            })?;
        }
        let start = |number| {
            let own = plan.regions.and(stores.as_ref()).map(|it| it.environment_of(number));
            let store_env = own.as_ref().unwrap_or(&store_env);
            Coordinator::start(&plan, number, &credentials, store_env, network.as_ref())
        };
        let coordinators = (0..plan.coordinators).map(start).collect::<Result<Vec<_>>>()?;

        let gateways = match network {
            Some(network) => {
                let ends = coordinators.iter().flat_map(|each| &each.on_network);
                Gateways::Across(network, ends.map(|(gateway, _)| gateway.clone()).collect())
            }
            None => Gateways::Urls(coordinators.iter().map(|each| each.gateway.clone()).collect()),
        };
        let ca = vec!["--ca".into(), credentials.file(CA).display().to_string()];
        let flags = [ca, plan.worker_flags].concat();
        let fleet = Fleet::new(plan.binary, plan.dir.clone(), flags, gateways);
        Ok(Self { fleet, coordinators, stores, credentials, dir: plan.dir, _to_storage })
    }

    /// Of each coordinator's API.
    pub fn urls(&self) -> Vec<String> {
        self.coordinators.iter().map(|coordinator| coordinator.api.clone()).collect()
    }

    /// Where workers dial each coordinator.
    pub fn gateways(&self) -> Vec<String> {
        self.coordinators.iter().map(|coordinator| coordinator.gateway.clone()).collect()
    }

    /// With the operator's token, in the part of the address that a browser keeps to itself.
    pub fn dashboard(&self) -> Result<String> {
        let ClientConfig { urls, token, .. } = self.credentials.operator(&self.urls())?;
        let others = urls[1..].iter().map(|url| format!("&also={url}")).collect::<String>();
        Ok(format!("{}/dashboard#token={token}{others}", urls[0]))
    }

    /// A client with the operator's token.
    pub fn operator(&self) -> Result<Client> {
        Ok(Client::new(self.credentials.operator(&self.urls())?)?)
    }

    /// What a client needs to act as this tenant.
    pub fn tenant(&self, name: &str) -> Result<ClientConfig> {
        self.credentials.tenant(&self.urls(), name)
    }

    /// Waits until one leads.
    pub async fn leader(&self) -> Result<&Coordinator> {
        self.leader_for(self.operator()?).await
    }

    /// Waits until one leads this cell.
    pub async fn leader_of(&self, cell: u32) -> Result<&Coordinator> {
        self.leader_for(self.operator()?.in_cell(cell)).await
    }

    async fn leader_for(&self, client: Client) -> Result<&Coordinator> {
        let url = client.leader().await.context("no coordinator leads")?;
        let leads = |each: &&Coordinator| each.api == url.trim_end_matches('/');
        self.coordinators
            .iter()
            .find(leads)
            .with_context(|| format!("{url} is not of this cluster"))
    }

    /// Waits until a coordinator is not running.
    pub async fn first_to_stop(&self) -> &Coordinator {
        loop {
            if let Some(stopped) = self.coordinators.iter().find(|each| !each.process.is_running())
            {
                return stopped;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// Of all the coordinators together.
    pub fn coordinator_usage(&self) -> Usage {
        self.coordinators
            .iter()
            .map(|each| each.process.usage())
            .fold(Usage::default(), Usage::merge)
    }

    /// The folder of every process's log.
    pub fn logs(&self) -> PathBuf {
        self.dir.join("logs")
    }
}

impl Coordinator {
    fn start(
        plan: &ClusterConfig,
        number: usize,
        credentials: &Credentials,
        store_env: &[(&str, String)],
        network: Option<&Arc<Network>>,
    ) -> Result<Self> {
        let (api_port, gateway_port) = (free_port()?, free_port()?);
        let is_tls = plan.coordinator_command.iter().any(|flag| flag == "--api-tls");
        let placed = network.map(|network| (network, network.new_server()));
        let way_in = || {
            let link = match placed.clone() {
                Some((network, machine)) => {
                    Some(network.publish(Endpoint { machine, port: api_port })?)
                }
                None => plan.cuttable_api.then(|| cuttable(api_port)).transpose()?,
            };
            let port = link.as_ref().map_or(api_port, Link::port);
            anyhow::Ok((format!("{}://{HOST}:{port}", if is_tls { "https" } else { "http" }), link))
        };
        let ((api, from_clients), (advertise, from_standbys)) = (way_in()?, way_in()?);
        let disk = plan.dir.join(format!("coordinator-{number}"));
        let binary = with_command(&plan.binary, &plan.coordinator_command[0]);
        let mut launch =
            Launch::new(binary, plan.dir.join(format!("logs/coordinator-{number}.log")))
                .args(&plan.coordinator_command)
                .args(["--allow-insecure-setup"])
                .args(
                    plan.coordinator_command
                        .iter()
                        .all(|flag| flag != "--market")
                        .then_some("--open-admission"),
                )
                .args((plan.cells > 1).then(|| format!("--cells={}", plan.cells)))
                .flag("--dir", &disk)
                .flag("--srs", &plan.setup)
                .flag("--api", format!("{HOST}:{api_port}"))
                .flag("--gateway", format!("{HOST}:{gateway_port}"))
                .flag("--advertise", advertise)
                .flag("--api-ca", credentials.file(CA))
                .flag("--tenants", credentials.file(TOKENS))
                .flag("--tls-cert", credentials.file(CERTIFICATE))
                .flag("--tls-key", credentials.file(CERTIFICATE_KEY))
                .flag("--receipt-key", credentials.file(RECEIPT_KEY));
        let (mut store_env, mut to_etcd, mut to_storage) = (store_env.to_vec(), vec![], vec![]);
        for (name, urls) in &mut store_env {
            match (*name, &placed) {
                ("SHARDPROOF_ETCD", Some((network, machine))) => {
                    let member = |port| Endpoint { machine: network.new_server(), port };
                    to_etcd = reroute(urls, |port| member(port).link_from(machine))?;
                }
                ("SHARDPROOF_ETCD", _) if plan.cuttable => to_etcd = reroute(urls, cuttable)?,
                ("SHARDPROOF_S3", _) if plan.cuttable => to_storage = reroute(urls, cuttable)?,
                _ => {}
            }
        }
        let linked = plan.cuttable || !plan.link_delay.is_zero();
        let link = linked.then(|| Link::to(gateway_port, plan.link_delay)).transpose()?;
        let port = link.as_ref().map_or(gateway_port, Link::port);
        let mut on_network = None;
        if let Some((network, machine)) = placed {
            let proxy = network.proxy_for(&machine)?;
            launch = behind(&proxy, launch);
            on_network = Some((Endpoint { machine, port }, proxy));
        }
        if let Some(cpus) = &plan.coordinator_cpus {
            launch = launch.on_cpus(cpus);
        }
        let is_new = plan.dir.join(FOUNDING).exists();
        let process = store_env
            .iter()
            .fold(launch, |launch, (name, value)| launch.env(name, value))
            .start_once_with(|launch| launch.env("SHARDPROOF_FOUND", is_new.to_string()))?;
        Ok(Self {
            process,
            api,
            gateway: gateway_url(port),
            disk,
            from_workers: link,
            from_clients,
            from_standbys,
            to_etcd,
            to_storage,
            on_network,
        })
    }
}

fn gateway_url(port: u16) -> String {
    format!("https://{HOST}:{port}")
}

fn cuttable(port: u16) -> io::Result<Link> {
    Link::to(port, Duration::ZERO)
}

/// Puts a link in front of each of a list of local URLs, and rewrites the list.
fn reroute(urls: &mut String, link_to: impl Fn(u16) -> io::Result<Link>) -> Result<Vec<Link>> {
    let (mut links, mut rerouted) = (Vec::new(), Vec::new());
    for url in urls.split(',') {
        let (host, port) = url.rsplit_once(':').context("a store's URL has no port")?;
        let link = link_to(port.parse()?)?;
        rerouted.push(format!("{host}:{}", link.port()));
        links.push(link);
    }
    *urls = rerouted.join(",");
    Ok(links)
}

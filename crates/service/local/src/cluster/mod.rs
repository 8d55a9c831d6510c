//! A cluster of real processes on one machine: one coordinator on the embedded stores, or several
//! on etcd and S3, and any number of workers.

pub mod credentials;
mod fleet;
mod link;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use shardproof_client::{Client, ClientConfig};

use crate::binaries::with_command;
use crate::process::{Launch, Process, Usage, free_port};
use crate::stores::Stores;
use credentials::{CA, CERTIFICATE, CERTIFICATE_KEY, Credentials, RECEIPT_KEY, TOKENS};

pub use fleet::{Fleet, ROGUE_LOG_SUFFIX, Role, Worker};
pub use link::{Cut, Link};

const HOST: &str = "127.0.0.1";

pub struct ClusterConfig {
    /// The `shardproof` binary. Commands of the lab are run with `shardproof-lab` beside it.
    pub binary: PathBuf,
    pub dir: PathBuf,
    pub setup: PathBuf,
    pub tenants: Vec<String>,
    pub coordinators: usize,
    /// The subcommand that runs a coordinator, and flags of its own.
    pub coordinator_command: Vec<String>,
    pub worker_flags: Vec<String>,
    /// Added to every round trip between a worker and a coordinator.
    pub link_delay: Duration,
    /// Gives each coordinator links of its own to workers and stores, so that it can be cut off.
    pub cuttable: bool,
    /// Puts links in front of each coordinator's API too: one for clients, one for the others.
    pub cuttable_api: bool,
}

impl ClusterConfig {
    pub fn new(binary: &Path, dir: &Path, setup: PathBuf, tenants: Vec<String>) -> Self {
        Self {
            binary: binary.to_owned(),
            dir: dir.to_owned(),
            setup,
            tenants,
            coordinators: 1,
            coordinator_command: vec!["coordinator".into()],
            worker_flags: Vec::new(),
            link_delay: Duration::ZERO,
            cuttable: false,
            cuttable_api: false,
        }
    }
}

pub struct Coordinator {
    pub process: Process,
    pub api: String,
    /// Where workers dial.
    pub gateway: String,
    pub disk: PathBuf,
    pub from_workers: Option<Link>,
    pub from_clients: Option<Link>,
    pub from_standbys: Option<Link>,
    /// One for each member, if the plan is cuttable.
    pub to_etcd: Vec<Link>,
    pub to_storage: Vec<Link>,
}

/// Dropping it kills every process. Each has a log in [`Cluster::logs`].
pub struct Cluster {
    pub fleet: Fleet,
    pub coordinators: Vec<Coordinator>,
    pub stores: Option<Stores>,
    pub credentials: Credentials,
    dir: PathBuf,
}

impl Cluster {
    /// Returns once a coordinator leads. There are no workers until [`Fleet::add`].
    pub async fn start(plan: ClusterConfig) -> Result<Self> {
        let cluster = Self::launch(plan).await?;
        tokio::select! {
            leader = cluster.leader() => leader?,
            stopped = cluster.first_to_stop() => bail!("a coordinator stopped:\n{}", stopped.process.last_words()),
        };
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
        fs::create_dir_all(plan.dir.join("logs"))?;
        let stores = match plan.coordinators {
            1 => None,
            _ => Some(Stores::start(&plan.dir.join("stores")).await?),
        };
        let store_env = stores.as_ref().map(Stores::environment).unwrap_or_default();
        let start = |number| Coordinator::start(&plan, number, &credentials, &store_env);
        let coordinators = (0..plan.coordinators).map(start).collect::<Result<Vec<_>>>()?;

        let gateways: Vec<_> = coordinators.iter().map(|each| each.gateway.as_str()).collect();
        let ca = credentials.file(CA).display().to_string();
        let flags = ["--coordinators", &gateways.join(","), "--ca", &ca].map(String::from);
        let fleet =
            Fleet::new(plan.binary, plan.dir.clone(), [&flags[..], &plan.worker_flags].concat());
        Ok(Self { fleet, coordinators, stores, credentials, dir: plan.dir })
    }

    pub fn urls(&self) -> Vec<String> {
        self.coordinators.iter().map(|coordinator| coordinator.api.clone()).collect()
    }

    pub fn gateways(&self) -> Vec<String> {
        self.coordinators.iter().map(|coordinator| coordinator.gateway.clone()).collect()
    }

    /// With the operator's token, in the part of the address that a browser keeps to itself.
    pub fn dashboard(&self) -> Result<String> {
        let ClientConfig { urls, token, .. } = self.credentials.operator(&self.urls())?;
        let others = urls[1..].iter().map(|url| format!("&also={url}")).collect::<String>();
        Ok(format!("{}/dashboard#token={token}{others}", urls[0]))
    }

    pub fn operator(&self) -> Result<Client> {
        Ok(Client::new(self.credentials.operator(&self.urls())?)?)
    }

    pub fn tenant(&self, name: &str) -> Result<ClientConfig> {
        self.credentials.tenant(&self.urls(), name)
    }

    /// Waits until one leads.
    pub async fn leader(&self) -> Result<&Coordinator> {
        let url = self.operator()?.leader().await.context("no coordinator leads")?;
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

    pub fn coordinator_usage(&self) -> Usage {
        self.coordinators
            .iter()
            .map(|each| each.process.usage())
            .fold(Usage::default(), Usage::merge)
    }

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
    ) -> Result<Self> {
        let (api_port, gateway_port) = (free_port()?, free_port()?);
        let is_tls = plan.coordinator_command.iter().any(|flag| flag == "--api-tls");
        let way_in = || {
            let link = plan.cuttable_api.then(|| Link::to(api_port, Duration::ZERO)).transpose()?;
            let port = link.as_ref().map_or(api_port, Link::port);
            anyhow::Ok((format!("{}://{HOST}:{port}", if is_tls { "https" } else { "http" }), link))
        };
        let ((api, from_clients), (advertise, from_standbys)) = (way_in()?, way_in()?);
        let disk = plan.dir.join(format!("coordinator-{number}"));
        let binary = with_command(&plan.binary, &plan.coordinator_command[0]);
        let launch = Launch::new(binary, plan.dir.join(format!("logs/coordinator-{number}.log")))
            .args(&plan.coordinator_command)
            .args(["--allow-insecure-setup", "--open-admission"])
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
        for (name, urls) in store_env.iter_mut().filter(|_| plan.cuttable) {
            match *name {
                "SHARDPROOF_ETCD" => to_etcd = reroute(urls)?,
                "SHARDPROOF_S3" => to_storage = reroute(urls)?,
                _ => {}
            }
        }
        let process = store_env
            .iter()
            .fold(launch, |launch, (name, value)| launch.env(name, value))
            .start()?;
        let linked = plan.cuttable || !plan.link_delay.is_zero();
        let link = linked.then(|| Link::to(gateway_port, plan.link_delay)).transpose()?;
        let gateway = format!("https://{HOST}:{}", link.as_ref().map_or(gateway_port, Link::port));
        Ok(Self {
            process,
            api,
            gateway,
            disk,
            from_workers: link,
            from_clients,
            from_standbys,
            to_etcd,
            to_storage,
        })
    }
}

/// Puts a link in front of each of a list of local URLs, and rewrites the list.
fn reroute(urls: &mut String) -> Result<Vec<Link>> {
    let (mut links, mut rerouted) = (Vec::new(), Vec::new());
    for url in urls.split(',') {
        let (host, port) = url.rsplit_once(':').context("a store's URL has no port")?;
        let link = Link::to(port.parse()?, Duration::ZERO)?;
        rerouted.push(format!("{host}:{}", link.port()));
        links.push(link);
    }
    *urls = rerouted.join(",");
    Ok(links)
}

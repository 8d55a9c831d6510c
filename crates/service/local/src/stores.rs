//! A real three-member etcd and three-node Garage on this machine, with handles to break them.
//!
//! Members run under the scripts in `deploy/`, so what is tested here is what an operator runs.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use shardproof_store::{Secret, StoreConfig};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::cluster::Link;
use crate::process::{Launch, Process, await_release, free_port};
use shardproof_system::files::{self, SECRET};

const ETCD_MEMBER: &str = include_str!("../../../../deploy/etcd-member");
const GARAGE_NODE: &str = include_str!("../../../../deploy/garage-node");
const MEMBERS: usize = 3;
const START_WITHIN: Duration = Duration::from_secs(120);
/// Where members in separate regions really listen. Links stand in for them at their addresses.
const BEHIND_LINKS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Dropping it kills every member.
pub struct Stores {
    /// The members of the metadata store.
    pub etcd: Vec<Member>,
    /// The nodes of the blob store.
    pub garage: Vec<Member>,
    config: StoreConfig,
    between_regions: Vec<Link>,
}

/// PEM files for etcd. The certificate must serve 127.0.0.1, and be good for clients too.
pub struct EtcdTls {
    /// The authority that both sides trust.
    pub ca: PathBuf,
    /// A certificate that it has signed.
    pub cert: PathBuf,
    /// The private key of that certificate.
    pub key: PathBuf,
}

impl Stores {
    /// Founds both clusters in `dir`, or resumes those that it holds, and waits until they serve.
    pub async fn start(dir: &Path) -> Result<Self> {
        Self::start_with(dir, None).await
    }

    /// Starts them, with TLS for etcd if that is given.
    pub async fn start_with(dir: &Path, tls: Option<EtcdTls>) -> Result<Self> {
        Self::launch(dir, tls, None).await
    }

    /// Starts the members of each index in a region of their own, if a round trip between regions is
    /// given. Only Linux has the second loopback address that this takes.
    pub async fn start_apart(dir: &Path, round_trip: Option<Duration>) -> Result<Self> {
        Self::launch(dir, None, round_trip).await
    }

    async fn launch(dir: &Path, tls: Option<EtcdTls>, apart: Option<Duration>) -> Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let dir = &dir.canonicalize()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let secret = |name| remembered(dir, name, || Ok(hex::encode(rand::random::<[u8; 32]>())));
        let mut config = StoreConfig {
            s3_access_key: Some("shardproof".into()),
            s3_secret_key: Some(Secret(secret("s3.secret")?)),
            ..StoreConfig::embedded(dir)
        };
        if let Some(EtcdTls { ca, cert, key }) = tls {
            (config.etcd_ca, config.etcd_cert, config.etcd_key) = (Some(ca), Some(cert), Some(key));
        }
        let mut env = environment(&config);
        env.push(("GARAGE_RPC_SECRET", secret("rpc.secret")?));
        for name in ["SHARDPROOF_ETCD_LISTEN", "SHARDPROOF_S3_LISTEN"] {
            env.extend(apart.map(|_| (name, BEHIND_LINKS.to_string())));
        }

        let etcd = cluster(dir, "etcd", ETCD_MEMBER, &env)?;
        let garage = cluster(dir, "garage", GARAGE_NODE, &env)?;
        config.etcd = etcd.iter().map(|m| format!("{scheme}://{}", m.address())).collect();
        config.s3 = garage.iter().map(|m| format!("http://{}", m.address())).collect();
        let mut between_regions = Vec::new();
        for (member, round_trip) in etcd.iter().chain(&garage).filter_map(|it| Some((it, apart?))) {
            let first = member.address().parse::<SocketAddr>()?.port();
            for port in [first, first + 1] {
                between_regions.push(Link::standing_in(BEHIND_LINKS, port, round_trip)?);
            }
        }
        let stores = Self { etcd, garage, config, between_regions };
        stores.ready().await?;
        for name in ["etcd", "garage"].map(|name| founding(dir, name)) {
            if name.exists() {
                fs::remove_file(name)?;
                fs::File::open(dir)?.sync_all()?;
            }
        }
        Ok(stores)
    }

    /// How a coordinator finds these stores. Give each its own `dir`.
    pub fn config(&self) -> StoreConfig {
        self.config.clone()
    }

    /// The same, as environment variables for a coordinator process.
    pub fn environment(&self) -> Vec<(&'static str, String)> {
        environment(&self.config)
    }

    /// The same for the coordinator with this number. If there are regions, they take turns.
    pub fn environment_of(&self, coordinator: usize) -> Vec<(&'static str, String)> {
        let mut config = self.config();
        if !self.between_regions.is_empty() {
            for urls in [&mut config.etcd, &mut config.s3] {
                let own = &mut urls[coordinator % MEMBERS];
                *own = own.replace("127.0.0.1", &BEHIND_LINKS.to_string());
            }
        }
        environment(&config)
    }

    /// Settings that reach only the etcd member and the Garage node of one index. That node is named
    /// three times, so that it answers from its own disk.
    pub fn config_through(&self, index: usize) -> StoreConfig {
        let only = |urls: &[String]| vec![urls[index].clone()];
        StoreConfig {
            etcd: only(&self.config.etcd),
            s3: vec![self.config.s3[index].clone(); 3],
            ..self.config()
        }
    }

    /// Waits until every member serves, which one that is catching up does not.
    pub async fn ready(&self) -> Result<()> {
        let deadline = Instant::now() + START_WITHIN;
        for index in 0..MEMBERS {
            let (metadata, blobs) = self.config_through(index).open().await?;
            self.etcd[index].until(deadline, || metadata.leader()).await?;
            self.garage[index].until(deadline, || blobs.folders("")).await?;
        }
        Ok(())
    }
}

/// The variables that give a process these stores.
pub fn environment(config: &StoreConfig) -> Vec<(&'static str, String)> {
    let list = |urls: &[String]| (!urls.is_empty()).then(|| urls.join(","));
    let file = |path: &Option<PathBuf>| path.as_ref().map(|path| path.display().to_string());
    let variables = [
        ("SHARDPROOF_ETCD", list(&config.etcd)),
        ("SHARDPROOF_ETCD_CA", file(&config.etcd_ca)),
        ("SHARDPROOF_ETCD_CERT", file(&config.etcd_cert)),
        ("SHARDPROOF_ETCD_KEY", file(&config.etcd_key)),
        ("SHARDPROOF_S3", list(&config.s3)),
        ("SHARDPROOF_S3_ACCESS_KEY", config.s3_access_key.clone()),
        ("SHARDPROOF_S3_SECRET_KEY", config.s3_secret_key.clone().map(|secret| secret.0)),
    ];
    variables.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

/// Addresses and secrets are part of a cluster's identity, so a second start needs the same.
fn remembered(dir: &Path, name: &str, make: impl FnOnce() -> Result<String>) -> Result<String> {
    let file = dir.join(name);
    if !file.exists() {
        files::write(&file, make()?, SECRET)?;
    }
    Ok(fs::read_to_string(file)?)
}

/// It is there until the cluster has served once. So one whose founding was cut short holds nothing yet.
fn founding(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.founding"))
}

fn cluster(
    dir: &Path,
    name: &str,
    script: &'static str,
    env: &[(&'static str, String)],
) -> Result<Vec<Member>> {
    let addresses = remembered(dir, &format!("{name}.addresses"), || {
        let has_run = dir.join(format!("{name}0")).exists();
        ensure!(!has_run, "{name}.addresses is missing in {}", dir.display());
        files::write(&founding(dir, name), [], SECRET)?;
        let addresses = (0..MEMBERS).map(|_| Ok(format!("127.0.0.1:{}", first_of_two_ports()?)));
        Ok(addresses.collect::<Result<Vec<_>>>()?.join(","))
    })?;
    let verb = if founding(dir, name).exists() { "found" } else { "start" };
    let member = |index| {
        let disk = dir.join(format!("{name}{index}"));
        if verb == "found" && disk.exists() {
            fs::remove_dir_all(&disk)?;
        }
        let (addresses, env) = (addresses.clone(), env.to_vec());
        let seat = Seat { script, disk, index, addresses, env };
        Ok(Member { process: Mutex::new(seat.launch(verb, None, None)?), seat })
    };
    (0..MEMBERS).map(member).collect()
}

/// A member also listens on the port after its own.
fn first_of_two_ports() -> Result<u16> {
    loop {
        let first = free_port()?;
        if free_port()? == first + 1 {
            return Ok(first);
        }
    }
}

/// One etcd member or Garage node. Starting one returns at once; see [`Stores::ready`].
pub struct Member {
    seat: Seat,
    process: Mutex<Arc<Process>>,
}

struct Seat {
    script: &'static str,
    disk: PathBuf,
    index: usize,
    addresses: String,
    env: Vec<(&'static str, String)>,
}

impl Seat {
    fn launch(
        &self,
        verb: &str,
        snapshot: Option<&Path>,
        preload: Option<&Path>,
    ) -> Result<Arc<Process>> {
        let launch = Launch::new("bash", self.disk.with_extension("log"))
            .args(["-c", self.script, "deploy", verb])
            .args([&self.disk])
            .args([&self.index.to_string(), &self.addresses])
            .args(snapshot);
        let launch = self.env.iter().fold(launch, |launch, (name, value)| launch.env(name, value));
        let launch = preload
            .iter()
            .fold(launch, |launch, library| launch.env("LD_PRELOAD", library.to_string_lossy()));
        Ok(Arc::new(launch.start()?))
    }
}

impl Member {
    /// Where clients connect, as `HOST:PORT`.
    pub fn address(&self) -> &str {
        self.seat.addresses.split(',').nth(self.seat.index).unwrap_or_default()
    }

    /// The folder that holds all its state.
    pub fn disk(&self) -> &Path {
        &self.seat.disk
    }

    /// From its next start on, it looks for the store's programs in this folder first.
    pub fn use_programs_in(&mut self, folder: &Path) {
        let path = std::env::var("PATH").unwrap_or_default();
        self.seat.env.push(("PATH", format!("{}:{path}", folder.display())));
    }

    /// Ends its process at once.
    pub fn kill(&self) {
        self.process().kill();
    }

    /// Stops its process, and leaves its sockets open.
    pub fn freeze(&self) {
        self.process().freeze();
    }

    /// Lets it go on after a freeze.
    pub fn thaw(&self) {
        self.process().thaw();
    }

    /// Kills it and destroys its disk. A restart then replaces it.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        loop {
            match fs::remove_dir_all(self.disk()) {
                // The script's children outlive it by a moment, and may still make a file.
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                removed => return Ok(removed?),
            }
        }
    }

    /// Kills it if it runs, and starts it on the disk that it has.
    pub fn restart(&self) -> Result<()> {
        self.relaunch("start", None, None)
    }

    /// Like `restart`, for a disk that is known to be old.
    pub fn rejoin(&self) -> Result<()> {
        self.relaunch("rejoin", None, None)
    }

    /// Like `restart`, vouching for the disk, and perhaps with a library preloaded.
    pub fn resume(&self, preload: Option<&Path>) -> Result<()> {
        self.relaunch("resume", None, preload)
    }

    /// Starts a wiped member as one of a new cluster.
    pub fn found(&self) -> Result<()> {
        self.relaunch("found", None, None)
    }

    /// Starts a wiped etcd member from a snapshot. All three must be restored together.
    pub fn restore(&self, snapshot: &Path) -> Result<()> {
        self.relaunch("restore", Some(snapshot), None)
    }

    /// For its log, and what it has cost since it was last started.
    pub fn process(&self) -> Arc<Process> {
        self.process.lock().expect("no holder panics").clone()
    }

    fn relaunch(&self, verb: &str, snapshot: Option<&Path>, preload: Option<&Path>) -> Result<()> {
        let mut process = self.process.lock().expect("no holder panics");
        process.kill();
        // A server that the script had started dies a moment after the script.
        await_release(self.address().parse::<SocketAddr>()?.port() + 1, START_WITHIN);
        *process = self.seat.launch(verb, snapshot, preload)?;
        Ok(())
    }

    async fn until<T, E, F>(&self, deadline: Instant, serves: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<T, E>>,
    {
        while TcpStream::connect(self.address()).await.is_err() || serves().await.is_err() {
            let process = self.process();
            ensure!(
                process.is_running() && Instant::now() < deadline,
                "{} does not serve (scripts/install/ has etcd and garage); its log ends:\n{}",
                self.disk().display(),
                process.last_words()
            );
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }
}

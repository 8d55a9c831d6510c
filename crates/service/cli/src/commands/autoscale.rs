use std::fs::{self, File, TryLockError};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use clap::value_parser;
use rustix::process::{Pid, Signal, kill_process_group};
use shardproof_capacity::Bounds;
use shardproof_protocol::Address;
use shardproof_protocol::api::Drain;
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout};

use crate::autoscaler::{Machines, Provider, follow};
use crate::output::{Outcome, Output};
use crate::service::Service;
use crate::signals::stopped;

/// In a machine's folder. It is locked while a command runs, and names that command's process group.
const COMMAND_FILE: &str = "command.pid";
/// Runs the command `$0`, with that file as its own input. So this shell holds the lock even if the
/// autoscaler dies, and nothing that the command leaves running inherits it.
const KEEPER: &str = r#"echo $$ >&0; sh -c "$0" </dev/null; exit $?"#;

/// Start and stop workers' machines as demand changes. Needs an operator's or a market's token.
///
/// Each command is run by `sh`, with $WORKER_ADDRESS and $WORKER_DIR, a folder whose file `identity`
/// is that worker's key. A worker is drained before it is stopped. When this command ends, the
/// machines keep running, and its next start with the same --dir takes them over.
#[derive(clap::Args)]
pub struct Args {
    /// Folder for the record of machines, and their keys.
    #[arg(long, env = "SHARDPROOF_AUTOSCALE_DIR", default_value = "shardproof-autoscale")]
    dir: PathBuf,
    /// Starts a machine that runs `shardproof worker` with that key. It need not wait for the machine.
    #[arg(long, value_name = "COMMAND", value_parser = NonEmptyStringValueParser::new())]
    start: String,
    /// Stops that machine. It must succeed if there is none, and is repeated until it does.
    #[arg(long, value_name = "COMMAND", value_parser = NonEmptyStringValueParser::new())]
    stop: String,
    /// Of each machine: its worker's --threads.
    #[arg(long)]
    cores: NonZeroU32,
    /// The ceiling, which counts those that are starting or stopping. With 0, all are drained and stopped.
    #[arg(long, value_parser = value_parser!(u32).range(..=Drain::MAX_WORKERS as i64))]
    max_machines: u32,
    /// So many are kept even when no cores are wanted.
    #[arg(long, default_value_t = 0)]
    min_machines: u32,
    /// Seconds for a command to end, and for a new machine's worker to join.
    #[arg(long, default_value = "300")]
    timeout: NonZeroU32,
    #[command(flatten)]
    service: Service,
}

struct Commands {
    start: String,
    stop: String,
    timeout: Duration,
}

pub fn run(args: Args, _: Output) -> Result<Outcome> {
    let Args { dir, start, stop, cores, max_machines, min_machines, timeout, service } = args;
    ensure!(min_machines <= max_machines, "--min-machines must not be above --max-machines");
    let (least, most) = (min_machines as usize, max_machines as usize);
    let timeout = Duration::from_secs(timeout.get().into());
    let bounds = Bounds { cores, least, most, start_timeout: timeout };
    let (machines, commands) = (Machines::open(&dir)?, Commands { start, stop, timeout });
    service.call(async |client| {
        tokio::select! {
            signal = stopped() => signal.map(|()| Outcome::Yes),
            Err(error) = follow(&client, &machines, &commands, bounds) => Err(error),
        }
    })
}

impl Provider for Commands {
    async fn start(&self, worker: Address, folder: &Path) -> Result<()> {
        self.run(&self.start, worker, folder, &folder.join("start.log")).await
    }

    async fn stop(&self, worker: Address, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        self.run(&self.stop, worker, folder, &folder.join("stop.log")).await
    }
}

impl Commands {
    /// Locks a machine's [`COMMAND_FILE`]. An earlier autoscaler's command may still hold it, and gets
    /// the rest of its time: a stop that overtook a start would leave the machine rented.
    async fn await_turn(&self, path: &Path) -> Result<File> {
        let file = File::options().create(true).append(true).open(path)?;
        let age = file.metadata()?.modified()?.elapsed().unwrap_or_default();
        let due = Instant::now() + self.timeout.saturating_sub(age);
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => {}
                locked => break locked?,
            }
            if Instant::now() >= due {
                let group = fs::read_to_string(path)?.trim().parse().ok().and_then(Pid::from_raw);
                kill_process_group(group.context("an earlier command still runs")?, Signal::KILL)
                    .context("cannot end an earlier command")?;
            }
            sleep(Duration::from_millis(100)).await;
        }
        file.set_len(0)?;
        Ok(file)
    }

    /// In a process group of its own, so that a Ctrl-C for us leaves no machine half started.
    async fn run(&self, command: &str, worker: Address, folder: &Path, log: &Path) -> Result<()> {
        let turn = self.await_turn(&folder.join(COMMAND_FILE)).await?;
        let output = File::create(log)?;
        let mut shell = Command::new("sh")
            .args(["-c", KEEPER, command])
            .env("WORKER_ADDRESS", worker.to_string())
            .env("WORKER_DIR", folder)
            .env_remove("SHARDPROOF_TOKEN")
            .process_group(0)
            .stdin(turn)
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .context("cannot run sh")?;
        let Ok(status) = timeout(self.timeout, shell.wait()).await else {
            let group = shell.id().and_then(|id| Pid::from_raw(id as i32));
            kill_process_group(group.context("the command has vanished")?, Signal::KILL)?;
            shell.wait().await?;
            bail!("the command took over {:?}, and was killed", self.timeout);
        };
        let (status, said) = (status?, || fs::read_to_string(log).unwrap_or_default());
        ensure!(status.success(), "{status}: {}", said().lines().last().unwrap_or("no output"));
        Ok(())
    }
}

//! The children that read the service and replay bundles for a judge. They are the commands that
//! anybody would run, within limits of memory and time, so no feed or bundle can stop the judge.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde::de::{DeserializeOwned, IgnoredAny};
use shardproof_digest::Digest;
use shardproof_kernels::Kernel;
use shardproof_protocol::api::VerdictSummary;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::process::Command;

use crate::Charge;

/// The dearest chunk that a service takes needs under half of it, with its bundle.
const MAX_MEMORY_BYTES: u64 = 8 << 30;
const MAX_TIME: Duration = Duration::from_secs(1800);
/// Far more than a page of verdicts.
const MAX_OUTPUT_BYTES: u64 = 64 << 20;
const MAX_COMPLAINT_BYTES: u64 = 64 << 10;

/// How to run `shardproof` for a judge.
pub struct ReplayProcess {
    binary: PathBuf,
    service: Vec<(&'static str, String)>,
    kernels: [String; 2],
}

impl ReplayProcess {
    /// `service` has the variables with which `binary` reaches the service.
    pub fn new(binary: PathBuf, mut service: Vec<(&'static str, String)>) -> Result<Self> {
        // A verdict or bundle that is lost must hold up no other, and the judge will ask again.
        service.push(("SHARDPROOF_PATIENCE", "1".into()));
        let [fastest, .., portable] = Kernel::available()[..] else {
            bail!("a judge replays on two kernels, so it needs an x86-64 processor with AVX2");
        };
        Ok(Self { binary, service, kernels: [fastest.to_string(), portable.to_string()] })
    }

    /// How many cells the service has. Only the leader of cell 0 can say.
    pub(super) async fn cells(&self) -> Result<u32> {
        let cells: Vec<IgnoredAny> =
            answer(self.command(["cells"]).envs(self.service.clone())).await?;
        Ok(cells.len() as u32)
    }

    /// One page of a cell's feed.
    pub(super) async fn verdicts(&self, cell: u32, from: u64) -> Result<Vec<VerdictSummary>> {
        let (cell, from) = (cell.to_string(), from.to_string());
        let mut page = self.command(["verdicts", "--one-page", "--cell", &cell, "--from", &from]);
        answer(page.envs(self.service.clone())).await
    }

    pub(super) async fn fetch(&self, cell: u32, evidence: Digest, bundle: &Path) -> Result<()> {
        let (cell, evidence) = (cell.to_string(), evidence.to_string());
        let mut fetch = self.command(["evidence", "fetch", &evidence, "--cell", &cell, "--out"]);
        answer::<IgnoredAny>(fetch.arg(bundle).envs(self.service.clone())).await.map(drop)
    }

    /// A bug in one kernel would mislead every judge alike, so two must find the same true answer.
    pub(super) async fn replay(&self, bundle: &Path) -> Result<Charge> {
        let on = async |kernel: &str| {
            let mut verify = self.command(["evidence", "verify"]);
            let charge = answer::<Charge>(verify.arg(bundle).env("SHARDPROOF_KERNEL", kernel));
            charge.await.with_context(|| format!("on the {kernel} kernel"))
        };
        let [first, second] = &self.kernels;
        let charge = on(first).await?;
        ensure!(charge == on(second).await?, "the {first} and {second} kernels disagree");
        Ok(charge)
    }

    fn command(&self, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = Command::from(shardproof_system::command(&self.binary));
        command.arg("--json").args(words).env_remove("SHARDPROOF_LOG_FORMAT");
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.kill_on_drop(true);
        command
    }
}

/// What the command prints, if it succeeds.
async fn answer<T: DeserializeOwned>(command: &mut Command) -> Result<T> {
    let mut child = command.spawn().context("cannot start a child")?;
    let limit = Rlimit { current: Some(MAX_MEMORY_BYTES), maximum: Some(MAX_MEMORY_BYTES) };
    let id = child.id().and_then(|id| Pid::from_raw(id as i32)).context("the child has no id")?;
    // This fails if the judge has a lower limit itself, which the child then has too.
    let _ = prlimit(Some(id), Resource::Data, limit);
    let (out, errors) = (child.stdout.take(), child.stderr.take());
    let end = async {
        let status = async { Ok(child.wait().await?) };
        tokio::try_join!(read(out, MAX_OUTPUT_BYTES), read(errors, MAX_COMPLAINT_BYTES), status)
    };
    let (out, errors, status) =
        tokio::time::timeout(MAX_TIME, end).await.context("a child took too long")??;
    let errors = String::from_utf8_lossy(&errors);
    ensure!(status.success(), "{:.300} ({status})", errors.lines().last().unwrap_or_default());
    Ok(serde_json::from_slice(&out)?)
}

async fn read(pipe: Option<impl AsyncRead + Unpin>, most: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    pipe.expect("it is piped").take(most + 1).read_to_end(&mut bytes).await?;
    ensure!(bytes.len() as u64 <= most, "a child said far too much");
    Ok(bytes)
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use shardproof_protocol::{Address, Signature};

    use super::*;

    /// A stand-in for `shardproof` convicts on the fastest kernel, and does `otherwise` on the portable one.
    async fn replay(charge: Charge, otherwise: &str) -> Result<Charge> {
        let dir = tempfile::tempdir().unwrap();
        let (binary, charge) = (dir.path().join("shardproof"), serde_json::json!(charge));
        let script = format!(
            "#!/bin/sh\nif [ $SHARDPROOF_KERNEL = portable ]; then {otherwise}; else echo '{charge}'; fi"
        );
        std::fs::write(&binary, script).unwrap();
        std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o700)).unwrap();
        ReplayProcess::new(binary, Vec::new()).unwrap().replay(Path::new("bundle")).await
    }

    #[tokio::test]
    async fn a_charge_needs_two_kernels_that_find_the_same_truth() {
        let [request, lie, truth, other] = [1, 2, 3, 4].map(|byte| Digest([byte; 32]));
        let (worker, signature) = (Address([5; 20]), Signature([6; 65]));
        let charge = Charge { worker, request, lie, signature, truth };
        let says = |charge| format!("echo '{}'", serde_json::json!(charge));
        assert_eq!(replay(charge, &says(charge)).await.unwrap(), charge);
        for (otherwise, reason) in [
            (says(Charge { truth: other, ..charge }), "kernels disagree"),
            ("echo it is true >&2; exit 1".into(), "portable kernel: it is true"),
            ("kill -KILL $$".into(), "SIGKILL"),
            ("exec yes".into(), "far too much"),
        ] {
            let error = format!("{:#}", replay(charge, &otherwise).await.unwrap_err());
            assert!(error.contains(reason), "{error}");
        }
    }
}

//! Settings that follow their files, so that tokens and certificates change with no restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result};
use tokio::sync::watch;

/// Looking is simpler than being told, and also sees a mounted secret whose link is swapped.
const PERIOD: Duration = Duration::from_secs(1);

/// What some files gave when they were last sound.
pub struct Reloading<T>(watch::Receiver<Arc<T>>);

impl<T: Send + Sync + 'static> Reloading<T> {
    /// Fails if the files are not sound now. Later faults are logged, and change nothing.
    pub fn start<const N: usize>(
        paths: [&Path; N],
        parse: impl Fn(&[Vec<u8>; N]) -> Result<T> + Send + 'static,
    ) -> Result<Self> {
        Self::salvaging(paths, parse, |_, _| None)
    }

    /// The same, but `salvage` may make a new value of the last one and of files that are not sound.
    pub fn salvaging<const N: usize>(
        paths: [&Path; N],
        parse: impl Fn(&[Vec<u8>; N]) -> Result<T> + Send + 'static,
        salvage: impl Fn(&T, &[Vec<u8>; N]) -> Option<T> + Send + 'static,
    ) -> Result<Self> {
        let paths = paths.map(Path::to_owned);
        let names = paths.each_ref().map(|path| path.display().to_string()).join(" with ");
        let mut seen = read(&paths)?;
        let first = parse(&seen).with_context(|| format!("cannot use {names}"))?;
        let (latest, receiver) = watch::channel(Arc::new(first));
        std::thread::spawn(move || {
            let mut is_sound = true;
            while !latest.is_closed() {
                std::thread::sleep(PERIOD);
                let now = read(&paths);
                // A file that is written in place may have been read half way.
                if now.as_ref().ok() != read(&paths).as_ref().ok() {
                    continue;
                }
                let bytes = now.as_ref().cloned().unwrap_or([const { Vec::new() }; N]);
                let is_new = std::mem::replace(&mut seen, bytes) != seen;
                // A certificate that was refused may have become valid.
                if is_sound && !is_new {
                    continue;
                }
                let parsed = now.and_then(|bytes| parse(&bytes));
                is_sound = parsed.is_ok();
                match parsed {
                    Ok(value) => {
                        latest.send_replace(Arc::new(value));
                        tracing::info!("reloaded {names}");
                    }
                    Err(_) if !is_new => {}
                    Err(error) => {
                        let last = latest.borrow().clone();
                        if let Some(value) = salvage(&last, &seen) {
                            latest.send_replace(Arc::new(value));
                        }
                        tracing::error!("cannot reload {names}: {error:#}");
                    }
                }
            }
        });
        Ok(Self(receiver))
    }

    /// The value that was last read without an error.
    pub fn get(&self) -> Arc<T> {
        self.0.borrow().clone()
    }

    /// Returns once the files give a value of which this holds.
    pub fn until<F: Fn(&T) -> bool>(&self, holds: F) -> impl Future<Output = ()> + use<T, F> {
        let mut latest = self.0.clone();
        async move {
            if latest.wait_for(|value| holds(value)).await.is_err() {
                std::future::pending().await
            }
        }
    }
}

impl<T> fmt::Debug for Reloading<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Reloading(..)")
    }
}

/// An empty file is taken for one that is being rewritten.
fn read<const N: usize>(paths: &[PathBuf; N]) -> Result<[Vec<u8>; N]> {
    let mut all = [const { Vec::new() }; N];
    for (bytes, path) in all.iter_mut().zip(paths) {
        *bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::ensure!(!bytes.is_empty(), "{} is empty", path.display());
    }
    Ok(all)
}

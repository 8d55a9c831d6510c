//! The gateway over real TLS, with real workers and with hostile ones.

mod honest;
mod hostile;
mod reach;
mod rig;
mod standbys;

/// Only so that a hang fails: no test here is about speed.
async fn patiently(test: impl Future<Output = ()>) {
    tokio::time::timeout(std::time::Duration::from_secs(120), test).await.expect("it hung");
}

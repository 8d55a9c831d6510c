//! The connections on which calls are forwarded.
//!
//! A connection that we close holds its port for another minute, and Linux has 28,232 ports for each
//! leader. So connections are kept, and each caller may cause only so many new ones. The leader counts
//! a connection against one caller, so callers share none.

use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::{Arc, Mutex};
use std::{path::Path, time::Duration};

use reqwest::{Certificate, Client, ClientBuilder, Version, redirect};
use shardproof_limits::Rate;
use tower::{BoxError, util::MapFutureLayer};

use super::auth::Caller;

/// Well within the time for which the leader keeps an idle connection.
const IDLE: Duration = Duration::from_secs(10);
/// A caller gets a new connection so often,
const OPENING: Duration = Duration::from_millis(10);
/// and so many at once. One that hangs up on every call then holds about 7,000 ports.
const BURST: u32 = 1024;

/// One pool for each caller, which all cells share.
pub struct Pools {
    authorities: Vec<Certificate>,
    /// For calls with no token.
    pub(super) probes: Client,
    /// A connection that has carried HTTP/1.0 stays with that version.
    callers: Mutex<BTreeMap<(Caller, Version), Client>>,
}

impl Pools {
    /// They trust only this authority.
    pub fn trusting(authority: Option<&Path>) -> anyhow::Result<Self> {
        let pem = authority.map(std::fs::read).transpose()?.unwrap_or_default();
        let authorities = Certificate::from_pem_bundle(&pem)?;
        Ok(Self { probes: builder(&authorities).build()?, authorities, callers: Mutex::default() })
    }

    pub(super) fn of(&self, caller: Caller, version: Version) -> reqwest::Result<Client> {
        let mut callers = self.callers.lock().expect("no holder panics");
        let place = match callers.entry((caller, version)) {
            Entry::Occupied(pool) => return Ok(pool.get().clone()),
            Entry::Vacant(place) => place,
        };
        let rate = openings();
        let rationed = MapFutureLayer::new(move |connect| spend_on(rate.clone(), connect));
        Ok(place.insert(builder(&self.authorities).connector_layer(rationed).build()?).clone())
    }
}

fn builder(authorities: &[Certificate]) -> ClientBuilder {
    Client::builder()
        .tls_certs_only(authorities.to_vec())
        .redirect(redirect::Policy::none())
        .no_proxy()
        .pool_idle_timeout(IDLE)
}

fn openings() -> Arc<Rate> {
    Rate::new(BURST.into(), BURST * OPENING).into()
}

async fn spend_on<T>(
    openings: Arc<Rate>,
    connect: impl Future<Output = Result<T, BoxError>>,
) -> Result<T, BoxError> {
    if !openings.try_draw(1) {
        return Err("this caller has broken off too many calls".into());
    }
    connect.await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_needs_a_connection_for_each_call_leaves_most_ports_to_others() {
        let (rate, mut opened) = (openings(), 0);
        for _ in 0..60_000 {
            opened += spend_on(rate.clone(), async { Ok(1) }).await.unwrap_or(0);
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!((7000..7100).contains(&opened), "{opened}");
    }
}

//! Where a coordinator may send this worker for its inputs.
//!
//! A URL must lead no deeper into the worker's own networks than the coordinator stands already. So a
//! coordinator on the internet cannot have the worker call its neighbours, and none can have it call
//! the machine's metadata service. An input whose URL is refused comes through the leader.

use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tonic::transport::Uri;

/// How near to the worker an address is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    #[default]
    Internet,
    PrivateNetwork,
    ThisMachine,
}

const TOO_NEAR: &str = "its address is more private than the coordinator's. If the bucket is on \
                        this worker's private network, give --allow-private-store";

/// The names of the owner's HTTP proxies, which may have any address.
static PROXIES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let names = ["http_proxy", "https_proxy", "all_proxy"].into_iter();
    let urls = names.flat_map(|it| [it.to_owned(), it.to_uppercase()]).flat_map(std::env::var);
    urls.filter_map(|it| Some(it.parse::<Uri>().ok()?.host()?.to_lowercase())).collect()
});

fn is_proxy(host: &str) -> bool {
    PROXIES.iter().any(|it| it == host)
}

impl Reach {
    /// `None` where no bucket can be, as at a link-local address.
    pub fn of(address: IpAddr) -> Option<Self> {
        match address.to_canonical() {
            ip if ip.is_loopback() || ip.is_unspecified() => Some(Self::ThisMachine),
            IpAddr::V4(ip) => match ip.octets() {
                [0 | 224.., ..] | [169, 254, ..] => None,
                [100, 64..=127, ..] | [192, 0, 0, _] | [198, 18 | 19, ..] => {
                    Some(Self::PrivateNetwork)
                }
                _ if ip.is_private() => Some(Self::PrivateNetwork),
                _ => Some(Self::Internet),
            },
            IpAddr::V6(ip) => match ip.octets() {
                // NAT64 leads to the IPv4 address in the last bytes.
                [0, 0x64, 0xff, 0x9b, 0, 0, .., a, b, c, d] => Self::of([a, b, c, d].into()),
                [0x20..=0x3f, ..] => Some(Self::Internet),
                _ => ip.is_unique_local().then_some(Self::PrivateNetwork),
            },
        }
    }

    fn covers(self, address: IpAddr) -> bool {
        Self::of(address).is_some_and(|needed| needed <= self)
    }

    /// For a URL that names an address. A name is checked as it is resolved, so it cannot change in between.
    pub fn check(self, url: &str) -> Result<Url> {
        let url = Url::parse(url)?;
        let address = url.host_str().unwrap_or_default().trim_matches(['[', ']']).parse().ok();
        let is_checked_later = self == Self::ThisMachine || !url.domain().is_some_and(is_proxy);
        ensure!(address.map_or(is_checked_later, |it| self.covers(it)), TOO_NEAR);
        Ok(url)
    }
}

impl Resolve for Reach {
    fn resolve(&self, name: Name) -> Resolving {
        let reach = if is_proxy(name.as_str()) { Self::ThisMachine } else { *self };
        Box::pin(async move {
            let all = tokio::net::lookup_host((name.as_str(), 0)).await?;
            let allowed: Vec<SocketAddr> = all.filter(|it| reach.covers(it.ip())).collect();
            if allowed.is_empty() {
                Err(TOO_NEAR.into())
            } else {
                Ok(Box::new(allowed.into_iter()) as Addrs)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Reach::*;

    /// This only parses, and opens no socket.
    #[test]
    fn no_spelling_of_an_address_passes_for_a_farther_one() {
        for (hosts, least) in [
            ("192.0.2.1 [2001:db8::1] [64:ff9b::c000:201]", Some(Internet)),
            (
                "10.0.0.1 172.16.0.1 100.64.0.1 [fd12::1] [::ffff:a00:1] [64:ff9b::a00:1]",
                Some(PrivateNetwork),
            ),
            ("127.0.0.1 2130706433 0x7f.1 0.0.0.0 [::1] [::] x@127.1", Some(ThisMachine)),
            ("169.254.7.7 [fe80::7] [::ffff:169.254.7.7] 224.0.0.1", None),
        ] {
            for host in hosts.split(' ') {
                let mut all = [Internet, PrivateNetwork, ThisMachine].into_iter();
                assert_eq!(
                    all.find(|it| it.check(&format!("http://{host}/")).is_ok()),
                    least,
                    "{host}"
                );
            }
        }
    }
}

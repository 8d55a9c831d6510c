//! A wide-area network on one machine, made of [`Link`]s, so that it needs no privileges.
//!
//! Every process has an [`Interface`]: a speed that all its connections share, and a distance from
//! the data centre. A connection passes through the interfaces at both its ends. Packet loss and
//! TCP's slow start are not modelled.
//!
//! The blob store is reached through signed URLs, which cannot be rewritten. They name the tenants'
//! link to the store. Every other process is given an HTTP proxy, which is its own way there.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::link::{Interface, Link, Route};
use crate::process::Launch;

/// How a machine is connected.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Access {
    /// To the middle of the data centre and back. Those of a connection's two ends add up.
    pub round_trip: Duration,
    /// In each direction.
    pub mbit_s: f64,
}

/// How every machine of a cluster is connected.
#[derive(Clone, Debug)]
pub struct Topology {
    /// Each coordinator and each member of a store.
    pub servers: Access,
    /// All tenants together.
    pub tenants: Access,
    /// By seat. Seats beyond the list start it again.
    pub workers: Vec<Access>,
}

/// A port on which a machine serves.
#[derive(Clone)]
pub(super) struct Endpoint {
    pub machine: Arc<Interface>,
    pub port: u16,
}

pub(super) struct Network {
    topology: Topology,
    tenants: Arc<Interface>,
    /// What lies behind each of the tenants' links, by the link's port.
    published: Mutex<BTreeMap<u16, Endpoint>>,
}

impl Network {
    pub fn new(topology: Topology) -> Self {
        let tenants = Interface::new(topology.tenants);
        Self { topology, tenants, published: Mutex::default() }
    }

    pub fn new_server(&self) -> Arc<Interface> {
        Interface::new(self.topology.servers)
    }

    /// One that is so much further from everybody.
    pub fn new_distant_server(&self, further: Duration) -> Arc<Interface> {
        let access = self.topology.servers;
        Interface::new(Access { round_trip: access.round_trip + further, ..access })
    }

    pub fn new_worker(&self, seat: usize) -> Arc<Interface> {
        Interface::new(self.topology.workers[seat % self.topology.workers.len()])
    }

    /// The tenants' link to an endpoint. Its port is the endpoint's public address.
    pub fn publish(&self, endpoint: Endpoint) -> io::Result<Link> {
        let link = endpoint.link_from(&self.tenants)?;
        self.published.lock().expect("no holder panics").insert(link.port(), endpoint);
        Ok(link)
    }

    /// An HTTP proxy, through which a machine reaches published endpoints by its own interface.
    pub fn proxy_for(self: &Arc<Self>, machine: &Arc<Interface>) -> io::Result<Link> {
        let (network, machine) = (self.clone(), machine.clone());
        Link::routing(move |connection| {
            let port = wanted_port(connection)?;
            let published = network.published.lock().expect("no holder panics");
            Ok(published.get(&port).ok_or(io::ErrorKind::NotFound)?.route_from(&machine))
        })
    }
}

impl Endpoint {
    pub fn link_from(&self, machine: &Arc<Interface>) -> io::Result<Link> {
        let route = self.route_from(machine);
        Link::routing(move |_| Ok(route.clone()))
    }

    fn route_from(&self, machine: &Arc<Interface>) -> Route {
        Route::between(machine, &self.machine, self.port)
    }
}

/// Has the process send all its plain HTTP through the proxy.
pub(super) fn behind(proxy: &Link, launch: Launch) -> Launch {
    let url = format!("http://127.0.0.1:{}", proxy.port());
    launch.env("HTTP_PROXY", &url).env("http_proxy", url).env("NO_PROXY", "").env("no_proxy", "")
}

/// The port in a proxied request's first line, `GET http://HOST:PORT/...`. Clients keep one
/// connection for one server, and servers accept that form, so nothing has to be rewritten.
fn wanted_port(connection: &TcpStream) -> io::Result<u16> {
    let mut start = [0; 64];
    let length = connection.peek(&mut start)?;
    let line = String::from_utf8_lossy(&start[..length]);
    let port = || line.split('/').nth(2)?.rsplit_once(':')?.1.parse().ok();
    Ok(port().ok_or(io::ErrorKind::InvalidData)?)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::thread;
    use std::time::Instant;

    use super::*;

    const BODY_BYTES: usize = 500_000;

    /// A server on 8 Mbit/s that answers anything with the body, and workers 100 ms from it.
    fn network() -> (Arc<Network>, Link) {
        let access = |ms, mbit_s| Access { round_trip: Duration::from_millis(ms), mbit_s };
        let (servers, tenants, workers) = (access(0, 8.0), access(0, 1e3), vec![access(100, 1e3)]);
        let network = Arc::new(Network::new(Topology { servers, tenants, workers }));
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = server.local_addr().unwrap().port();
        thread::spawn(move || {
            for mut connection in server.incoming().flatten() {
                assert!(connection.read(&mut [0; 256]).unwrap() > 0);
                thread::spawn(move || connection.write_all(&[7; BODY_BYTES]));
            }
        });
        let public = network.publish(Endpoint { machine: network.new_server(), port }).unwrap();
        (network, public)
    }

    #[test]
    fn proxied_requests_pay_their_own_distance_and_share_the_servers_speed() {
        let (network, public) = network();
        let start = Instant::now();
        let download = |seat| {
            let proxy = network.proxy_for(&network.new_worker(seat)).unwrap();
            let mut connection = TcpStream::connect(("127.0.0.1", proxy.port())).unwrap();
            let request = format!("GET http://127.0.0.1:{}/blob HTTP/1.1\r\n\r\n", public.port());
            connection.write_all(request.as_bytes()).unwrap();
            assert_eq!(io::copy(&mut connection, &mut io::sink()).unwrap(), BODY_BYTES as u64);
        };
        thread::scope(|scope| drop([0, 1].map(|seat| scope.spawn(move || download(seat)))));
        // A second for both bodies, and a round trip each for the handshake and the request.
        assert!(start.elapsed() >= Duration::from_millis(1190), "{:?}", start.elapsed());
    }
}

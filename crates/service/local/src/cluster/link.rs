//! A long link on one machine: a TCP proxy that holds every byte back, and that can be cut or
//! throttled.
//!
//! It uses threads, because the runtime's timers round up to whole milliseconds.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use socket2::SockRef;

use super::network::Access;

/// Up to 64 MiB may be under way in each direction, so the delay does not limit throughput.
const READ_BYTES: usize = 64 << 10;
const READS_UNDER_WAY: usize = 1024;
/// Between two interfaces, each delay is longer by a random share of up to this.
const JITTER: f64 = 0.1;

/// What a link holds back until it is mended, as TCP does across a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Cut {
    /// The link is whole.
    #[default]
    Nothing,
    /// All that the target sends.
    Replies,
    /// Each direction.
    Both,
}

#[derive(Default)]
struct Gate {
    cut: Mutex<Cut>,
    changed: Condvar,
    /// Towards the target, and back.
    lanes: [Mutex<Lane>; 2],
}

/// One direction, which all connections share.
#[derive(Default)]
struct Lane {
    bytes_a_second: Option<f64>,
    free_at: Option<Instant>,
    carried: u64,
}

impl Lane {
    /// How long so many bytes wait for those ahead of them, if the lane is throttled.
    fn book(&mut self, bytes: usize) -> Option<Duration> {
        self.carried += bytes as u64;
        let (now, time) = (Instant::now(), bytes as f64 / self.bytes_a_second?);
        // A sender that overslept a little may catch up.
        let start = self.free_at.unwrap_or(now).max(now - Duration::from_millis(5));
        Some(
            self.free_at
                .insert(start + Duration::from_secs_f64(time))
                .saturating_duration_since(now),
        )
    }
}

fn lock(lane: &Mutex<Lane>) -> MutexGuard<'_, Lane> {
    lane.lock().expect("no holder panics")
}

impl Gate {
    fn pass(&self, closed_by: &[Cut]) {
        let cut = self.cut.lock().expect("no holder panics");
        drop(self.changed.wait_while(cut, |cut| closed_by.contains(cut)));
    }
}

/// One machine's connection to the network, which all its links share.
pub(super) struct Interface {
    round_trip: Duration,
    sending: Mutex<Lane>,
    receiving: Mutex<Lane>,
}

impl Interface {
    pub fn new(Access { round_trip, mbit_s }: Access) -> Arc<Self> {
        let lane = || Mutex::new(Lane { bytes_a_second: Some(mbit_s * 125e3), ..Lane::default() });
        Arc::new(Self { round_trip, sending: lane(), receiving: lane() })
    }
}

/// Where a connection goes, and what it passes on the way.
#[derive(Clone)]
pub(super) struct Route {
    host: Ipv4Addr,
    port: u16,
    round_trip: Duration,
    /// The sender's and the receiver's, if they are separate machines.
    ends: Option<[Arc<Interface>; 2]>,
}

impl Route {
    pub fn between(from: &Arc<Interface>, to: &Arc<Interface>, port: u16) -> Self {
        let round_trip = from.round_trip + to.round_trip;
        Self { host: Ipv4Addr::LOCALHOST, port, round_trip, ends: Some([from.clone(), to.clone()]) }
    }

    fn reversed(&self) -> Self {
        Self { ends: self.ends.clone().map(|[from, to]| [to, from]), ..*self }
    }

    /// Waits until both ends have had room for the bytes, and returns when they will arrive.
    fn transmit(&self, bytes: usize) -> Instant {
        let delay = self.round_trip / 2;
        let Some([from, to]) = &self.ends else { return Instant::now() + delay };
        let waits = [&from.sending, &to.receiving].map(|lane| lock(lane).book(bytes));
        thread::sleep(waits[0].max(waits[1]).unwrap_or_default());
        Instant::now() + delay.mul_f64(rand::random_range(1.0..1.0 + JITTER))
    }
}

type Router = dyn Fn(&TcpStream) -> io::Result<Route> + Send + Sync;

/// Takes connections until it is dropped.
pub struct Link {
    port: u16,
    open: Option<Arc<()>>,
    gate: Arc<Gate>,
}

impl Link {
    /// Listens on a free port, and passes each connection on to the target.
    pub fn to(target_port: u16, round_trip: Duration) -> io::Result<Self> {
        let route = Route { host: Ipv4Addr::LOCALHOST, port: target_port, round_trip, ends: None };
        Self::routing(move |_| Ok(route.clone()))
    }

    /// Listens on this port, and passes each connection on to the same port of another loopback address.
    pub(crate) fn standing_in(host: Ipv4Addr, port: u16, round_trip: Duration) -> io::Result<Self> {
        Self::on(port, move |_| Ok(Route { host, port, round_trip, ends: None }))
    }

    /// A link that chooses a route for each connection.
    pub(super) fn routing(
        router: impl Fn(&TcpStream) -> io::Result<Route> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Self::on(0, router)
    }

    fn on(
        port: u16,
        router: impl Fn(&TcpStream) -> io::Result<Route> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind(("127.0.0.1", port))?;
        let port = listener.local_addr()?.port();
        let open = Arc::new(());
        let still_open = Arc::downgrade(&open);
        let gate = Arc::<Gate>::default();
        let shared = gate.clone();
        thread::spawn(move || accept(&listener, Arc::new(router), &shared, &still_open));
        Ok(Self { port, open: Some(open), gate })
    }

    /// Holds this back from now on, and lets the rest through.
    pub fn cut(&self, cut: Cut) {
        *self.gate.cut.lock().expect("no holder panics") = cut;
        self.gate.changed.notify_all();
    }

    /// Limits each direction, for all connections together.
    pub fn throttle(&self, mbit_s: f64) {
        self.gate.lanes.iter().for_each(|lane| lock(lane).bytes_a_second = Some(mbit_s * 125e3));
    }

    /// The bytes that have gone to the target, and those that have come back.
    pub fn carried(&self) -> [u64; 2] {
        self.gate.lanes.each_ref().map(|lane| lock(lane).carried)
    }

    /// Where it listens.
    pub fn port(&self) -> u16 {
        self.port
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.open = None;
        self.cut(Cut::Nothing);
        // Wakes the listener, so that it notices.
        let _ = TcpStream::connect(("127.0.0.1", self.port));
    }
}

fn accept(listener: &TcpListener, router: Arc<Router>, gate: &Arc<Gate>, open: &Weak<()>) {
    for near in listener.incoming().take_while(|_| open.strong_count() > 0).flatten() {
        let (gate, back_gate, router) = (gate.clone(), gate.clone(), router.clone());
        // Connecting to a frozen target can block, and must not hold up the others.
        thread::spawn(move || {
            let route = router(&near)?;
            let far = Arc::new(TcpStream::connect((route.host, route.port))?);
            if route.ends.is_some() {
                // TCP's handshake.
                thread::sleep(route.round_trip);
            }
            let near = Arc::new(near);
            let (back_from, back_to, back) = (far.clone(), near.clone(), route.reversed());
            thread::spawn(move || {
                carry(&back_from, &back_to, &back, &back_gate.lanes[1], || {
                    back_gate.pass(&[Cut::Replies, Cut::Both])
                })
            });
            carry(&near, &far, &route, &gate.lanes[0], || gate.pass(&[Cut::Both]))
        });
    }
}

fn carry(
    mut from: &TcpStream,
    mut to: &TcpStream,
    route: &Route,
    lane: &Mutex<Lane>,
    pass: impl Fn(),
) -> io::Result<()> {
    to.set_nodelay(true)?;
    if route.ends.is_some() {
        // Or the sender would get megabytes ahead of its interface.
        SockRef::from(from).set_recv_buffer_size(4 * READ_BYTES)?;
    }
    let (sender, under_way) = sync_channel::<(Instant, Vec<u8>)>(READS_UNDER_WAY);
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut buffer = vec![0; READ_BYTES];
            while let Ok(length @ 1..) = from.read(&mut buffer)
                && sender.send((route.transmit(length), buffer[..length].to_vec())).is_ok()
            {
            }
        });
        let carried = under_way.into_iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            pass();
            let wait = lock(lane).book(bytes.len());
            if let Some(wait) = wait {
                // Or megabytes would cross for a receiver that is not reading.
                SockRef::from(to).set_send_buffer_size(READ_BYTES)?;
                thread::sleep(wait);
            }
            to.write_all(&bytes)
        });
        pass();
        let _ = from.shutdown(Shutdown::Read);
        carried.and(to.shutdown(Shutdown::Write))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_come_back_whole_and_no_sooner_than_a_round_trip() {
        let echo = TcpListener::bind("127.0.0.1:0").unwrap();
        let round_trip = Duration::from_millis(40);
        let link = Link::to(echo.local_addr().unwrap().port(), round_trip).unwrap();
        thread::spawn(move || {
            let (stream, _) = echo.accept().unwrap();
            io::copy(&mut &stream, &mut &stream).unwrap();
        });

        let sent: Vec<u8> = (0..300_000).map(|i| (i % 251) as u8).collect();
        let mut stream = TcpStream::connect(("127.0.0.1", link.port())).unwrap();
        let (start, mut received) = (Instant::now(), Vec::new());
        stream.write_all(&sent).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.read_to_end(&mut received).unwrap();
        assert!(start.elapsed() >= round_trip);
        assert!(received == sent);
    }
}

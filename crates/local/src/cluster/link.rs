//! A long link on one machine: a TCP proxy that holds every byte back, and that can be cut.
//!
//! It uses threads, because the runtime's timers round up to whole milliseconds.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// Up to 64 MiB may be under way in each direction, so the delay does not limit throughput.
const READ_BYTES: usize = 64 << 10;
const READS_UNDER_WAY: usize = 1024;

/// What a link holds back until it is mended, as TCP does across a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Cut {
    #[default]
    Nothing,
    /// All that the target sends.
    Replies,
    Both,
}

#[derive(Default)]
struct Gate {
    cut: Mutex<Cut>,
    changed: Condvar,
}

impl Gate {
    fn pass(&self, closed_by: &[Cut]) {
        let cut = self.cut.lock().expect("no holder panics");
        drop(self.changed.wait_while(cut, |cut| closed_by.contains(cut)));
    }
}

/// Takes connections until it is dropped.
pub struct Link {
    port: u16,
    open: Option<Arc<()>>,
    gate: Arc<Gate>,
}

impl Link {
    pub fn to(target_port: u16, round_trip: Duration) -> io::Result<Self> {
        let listener = TcpListener::bind(("127.0.0.1", 0))?;
        let port = listener.local_addr()?.port();
        let open = Arc::new(());
        let still_open = Arc::downgrade(&open);
        let gate = Arc::<Gate>::default();
        let shared = gate.clone();
        thread::spawn(move || accept(&listener, target_port, round_trip / 2, &shared, &still_open));
        Ok(Self { port, open: Some(open), gate })
    }

    pub fn cut(&self, cut: Cut) {
        *self.gate.cut.lock().expect("no holder panics") = cut;
        self.gate.changed.notify_all();
    }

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

fn accept(
    listener: &TcpListener,
    target_port: u16,
    delay: Duration,
    gate: &Arc<Gate>,
    open: &Weak<()>,
) {
    for near in listener.incoming().take_while(|_| open.strong_count() > 0).flatten() {
        let (gate, back_gate) = (gate.clone(), gate.clone());
        // Connecting to a frozen target can block, and must not hold up the others.
        thread::spawn(move || {
            let far = Arc::new(TcpStream::connect(("127.0.0.1", target_port))?);
            let near = Arc::new(near);
            let (back_from, back_to) = (far.clone(), near.clone());
            thread::spawn(move || {
                carry(&back_from, &back_to, delay, || back_gate.pass(&[Cut::Replies, Cut::Both]))
            });
            carry(&near, &far, delay, || gate.pass(&[Cut::Both]))
        });
    }
}

fn carry(
    mut from: &TcpStream,
    mut to: &TcpStream,
    delay: Duration,
    pass: impl Fn(),
) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, under_way) = sync_channel::<(Instant, Vec<u8>)>(READS_UNDER_WAY);
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut buffer = vec![0; READ_BYTES];
            while let Ok(length @ 1..) = from.read(&mut buffer)
                && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
            {
            }
        });
        let carried = under_way.into_iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            pass();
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

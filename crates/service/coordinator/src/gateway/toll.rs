//! How fast one worker may make the leader work. All workers share the core's one thread, and a
//! single message can list 30,000 keys.
//!
//! Everything that a worker sends has a price in time, many times what it costs the core. A worker
//! that has spent more than the clock has given it is not read until the clock catches up.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use shardproof_protocol::{Address, Hello, Report};
use tokio::time::{Instant, sleep_until};

/// The longest honest hello costs a third of this.
const CREDIT: Duration = Duration::from_secs(2);
const SESSION: Duration = Duration::from_millis(20);
const MESSAGE: Duration = Duration::from_micros(200);
const LISTED: Duration = Duration::from_micros(20);
const BYTE: Duration = Duration::from_nanos(20);

/// When each worker's debt will be paid off. A debt outlasts its session and its connection.
#[derive(Default)]
pub(super) struct Toll(Mutex<BTreeMap<Address, Instant>>);

impl Toll {
    pub async fn session(&self, worker: Address) {
        let now = Instant::now();
        self.0.lock().expect("no holder panics").retain(|_, paid_off| *paid_off > now);
        self.pay(worker, SESSION).await;
    }

    pub async fn hello(&self, worker: Address, hello: &Hello) {
        let listed = hello.keys.len() + hello.chunks.len() + hello.requests.len();
        self.pay(worker, LISTED * listed as u32).await;
    }

    pub async fn report(&self, worker: Address, report: &Report) {
        let content = match report {
            Report::Reply(reply, _) => BYTE * reply.answer().len() as u32,
            Report::Cached { gained, lost } => LISTED * (gained.len() + lost.len()) as u32,
            _ => Duration::ZERO,
        };
        self.pay(worker, MESSAGE + content).await;
    }

    async fn pay(&self, worker: Address, price: Duration) {
        let now = Instant::now();
        let paid_off = {
            let mut debts = self.0.lock().expect("no holder panics");
            let paid_off = debts.entry(worker).or_insert(now);
            *paid_off = now.max(*paid_off) + price;
            *paid_off
        };
        if paid_off > now + CREDIT {
            sleep_until(paid_off - CREDIT).await;
        }
    }
}

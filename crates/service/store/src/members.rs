//! Sends requests to a replicated store so that one dead or frozen member costs little.
//!
//! A frozen member accepts connections and never answers, and a timeout cannot tell it from a
//! large request on a busy store. So each member is probed all the time, and a request is repeated
//! elsewhere as soon as its member misses a probe. The first attempt is left running.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, pending};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Error;

const PROBE_EVERY: Duration = Duration::from_millis(100);
const PROBE_LATE: Duration = Duration::from_millis(300);
const PROBE_LOST: Duration = Duration::from_secs(2);
/// A member that is cut off from its peers answers probes, and fails or stalls real work.
const SHUN: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// How long a request waits on a member that seems well, and how long in all.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    pub(crate) member: Duration,
    pub(crate) total: Duration,
}

pub(crate) struct Members<C> {
    members: Vec<Arc<Member<C>>>,
    turn: AtomicUsize,
    _probes: JoinSet<()>,
}

struct Member<C> {
    client: C,
    silent: watch::Sender<bool>,
    shunned_until: Mutex<Instant>,
}

impl<C: Clone + Send + Sync + 'static> Members<C> {
    pub(crate) fn new(clients: Vec<C>, probe: fn(C) -> BoxFuture<'static, bool>) -> Self {
        let member = |client| {
            let shunned_until = Mutex::new(Instant::now());
            Arc::new(Member { client, silent: watch::Sender::new(false), shunned_until })
        };
        let members: Vec<_> = clients.into_iter().map(member).collect();
        let probed = if members.len() > 1 { members.clone() } else { Vec::new() };
        let _probes = probed.into_iter().map(|member| member.watch(probe)).collect();
        Self { members, turn: AtomicUsize::new(0), _probes }
    }

    pub(crate) fn len(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn majority(&self) -> usize {
        self.len() / 2 + 1
    }

    /// The first success from any member. Attempts overlap, and one may take effect long after
    /// this has returned: the request must be harmless then.
    ///
    /// A loss is one member's word and is returned as it is. Other errors but `Unavailable`
    /// are final once as many attempts as there are members have failed.
    pub(crate) async fn any<T, F>(
        &self,
        patience: Patience,
        request: impl Fn(C) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let deadline = Instant::now() + patience.total;
        let order = self.best_first();
        let mut attempts = FuturesUnordered::new();
        let mut running = vec![0; order.len()];
        let (mut started, mut failed) = (0, 0);
        let mut next_start = Instant::now();
        let mut watched: Option<&Member<C>> = None;
        let mut worst = Error::Unavailable(format!("no answer in {:?}", patience.total));
        loop {
            let silence = async move {
                match watched {
                    Some(member) => member.silence().await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                Some((index, result)) = attempts.next() => {
                    running[index] -= 1;
                    let member: &Member<C> = order[index];
                    match result {
                        Ok(_) | Err(Error::NotFound(_) | Error::Damaged(_)) => {
                            (0..index).filter(|&i| running[i] > 0).for_each(|i| order[i].shun());
                            return result;
                        }
                        Err(error) if matches!(worst, Error::Unavailable(_)) => worst = error,
                        Err(_) => {}
                    }
                    member.shun();
                    failed += 1;
                    if failed >= order.len() && !matches!(worst, Error::Unavailable(_)) {
                        return Err(worst);
                    }
                    let rounds = (failed / order.len()) as u32;
                    next_start = next_start.min(Instant::now() + RETRY_PAUSE * rounds);
                    continue;
                }
                () = at(deadline) => return Err(worst),
                () = at(next_start) => {}
                () = silence => {}
            }
            let index = started % order.len();
            attempts.push(request(order[index].client.clone()).map(move |result| (index, result)));
            running[index] += 1;
            started += 1;
            // Silence may hurry a request round the members once, and no further.
            watched = (started < order.len()).then_some(order[index]);
            next_start = Instant::now() + patience.member * started.div_ceil(order.len()) as u32;
        }
    }

    /// The answers of every member that is not silent, which must be most of them.
    pub(crate) async fn all<T, F>(
        &self,
        patience: Patience,
        request: impl Fn(C) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (deadline, enough) = (Instant::now() + patience.total, self.majority());
        let (answered, request) = (&watch::Sender::new(0), &request);
        let mut asks = Vec::new();
        for member in &self.members {
            asks.push(async move {
                let mut last = Error::Unavailable(format!("no answer in {:?}", patience.total));
                let ask = async {
                    for tries in 1.. {
                        match request(member.client.clone()).await {
                            Err(error @ Error::Unavailable(_)) => last = error,
                            Ok(answer) => {
                                answered.send_modify(|count| *count += 1);
                                return Some(Ok(answer));
                            }
                            Err(error) => return Some(Err(error)),
                        }
                        sleep(RETRY_PAUSE * tries).await;
                    }
                    None
                };
                let excused = async {
                    let _ = answered.subscribe().wait_for(|count| *count >= enough).await;
                    member.silence().await;
                };
                let answer = tokio::select! {
                    biased;
                    answer = ask => answer,
                    () = excused => None,
                    () = sleep_until(deadline) => None,
                };
                answer.unwrap_or(Err(last))
            });
        }
        let results = futures::future::join_all(asks).await;
        if *answered.borrow() >= enough {
            Ok(results.into_iter().flatten().collect())
        } else {
            results.into_iter().collect()
        }
    }

    /// A member that seems well. Those take turns.
    pub(crate) fn best(&self) -> C {
        self.best_first()[0].client.clone()
    }

    /// The members that seem well come first, and take turns at the head.
    fn best_first(&self) -> Vec<&Member<C>> {
        let mut ranked: Vec<_> = self.members.iter().map(|m| (m.trouble(), &**m)).collect();
        ranked.sort_by_key(|(trouble, _)| *trouble);
        let best = ranked.iter().take_while(|(trouble, _)| *trouble == ranked[0].0).count();
        ranked[..best].rotate_left(self.turn.fetch_add(1, Relaxed) % best);
        ranked.into_iter().map(|(_, member)| member).collect()
    }
}

/// A timer rounds up to its next millisecond, which is as long as a whole request takes.
async fn at(moment: Instant) {
    if moment > Instant::now() {
        sleep_until(moment).await;
    }
}

impl<C: Clone> Member<C> {
    async fn watch(self: Arc<Self>, probe: fn(C) -> BoxFuture<'static, bool>) {
        loop {
            let mut answer = probe(self.client.clone());
            let well = match timeout(PROBE_LATE, &mut answer).await {
                Ok(well) => well,
                Err(_) => {
                    self.silent.send_replace(true);
                    timeout(PROBE_LOST, answer).await.unwrap_or(false)
                }
            };
            self.silent.send_replace(!well);
            sleep(PROBE_EVERY).await;
        }
    }

    async fn silence(&self) {
        let _ = self.silent.subscribe().wait_for(|silent| *silent).await;
    }

    fn shun(&self) {
        *self.shunned_until.lock().expect("no holder panics") = Instant::now() + SHUN;
    }

    fn trouble(&self) -> (bool, bool) {
        let shunned = *self.shunned_until.lock().expect("no holder panics") > Instant::now();
        (*self.silent.borrow(), shunned)
    }
}

//! One coordinator as a candidate in every cell.
//!
//! A cell is a whole deployment, with its own election, records, marks and feeds, and a [`Node`] in
//! each coordinator. Cells never call each other. Each leader posts notices (`gossip`) in its own
//! metadata store, and acts on those of the others. So a cell needs no other to have a leader.

mod cell_sync;
mod founding;
mod gossip;
mod reminders;
mod revocations;
mod site;
mod spreading;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::ensure;
use futures::{FutureExt, StreamExt, channel::mpsc};
use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, MAX_CELLS};
use shardproof_state::lending::closed_to_newcomers;
use shardproof_store::{Blobs, DurableLog, HighWaterMark, Metadata};
use tokio::time::{Instant, sleep, timeout};
use tracing::Instrument;

use self::gossip::{Posting, Register};
pub use self::site::{Site, StoreSite, seen_marks_file};
use crate::records::key;
use crate::{Leader, Node, Policy, Resources, ledger::Revoked, making_way};

/// Between two looks at something in this process.
const GLANCE: Duration = Duration::from_millis(10);
/// The longest that a call waits for other cells.
const PATIENCE: Duration = Duration::from_secs(10);

/// The ids of cells 1, 2 and so on, from the keys of cell 0's records.
pub fn listed(keys: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<Id> {
    let mut cells = Vec::from_iter(keys.into_iter().filter_map(|it| key::parse_cell(it.as_ref())));
    cells.sort();
    cells.into_iter().map(|(_, id)| id).collect()
}

/// The same from cell 0's stores, whether it has a leader or not. It changes nothing.
pub async fn peek_listed(
    metadata: &dyn Metadata,
    blobs: &Blobs,
    seen: &HighWaterMark,
) -> anyhow::Result<Vec<Id>> {
    if let Some(records) = DurableLog::peek(metadata, blobs, crate::opening::worth, seen).await? {
        return Ok(listed(records.keys()));
    }
    let posting = gossip::read(metadata, None).await?;
    Ok(posting.map(|it| it.register.directory.cells.clone()).unwrap_or_default())
}

/// All cells, as one coordinator sees them. Clones share it.
#[derive(Clone)]
pub struct Cells {
    advertise: Arc<str>,
    site: Arc<dyn Site>,
    seats: Arc<Mutex<Vec<Seat>>>,
    /// Held while a cell is founded.
    founding: Arc<tokio::sync::Mutex<()>>,
    /// This coordinator's own copy.
    revoked: Arc<tokio::sync::Mutex<Revoked>>,
    /// While there is one cell, the latest of our terms that has placed each tenant there.
    natives: Arc<Mutex<BTreeMap<String, (Id, u64)>>>,
}

/// This coordinator's part in one cell.
struct Seat {
    node: Node,
    opened: Instant,
    /// When the cell's metadata store last answered a read of the notices.
    reached: Instant,
    /// What the cell's leaders have posted.
    posting: Option<Posting>,
    /// Our latest term there that has taken in the other cells' registers.
    informed: Option<Leader>,
}

impl Seat {
    fn new(node: Node) -> Self {
        let now = Instant::now();
        Self { node, opened: now, reached: now, posting: None, informed: None }
    }
}

impl Cells {
    /// `first` is the node of cell 0. The others are opened by [`Self::run`], as it learns of them.
    pub fn new(advertise: &str, first: Node, site: impl Site + 'static) -> Self {
        let seats = Arc::new(Mutex::new(vec![Seat::new(first)]));
        let revoked = site.revocations_file().map(|it| revocations::load(&it)).unwrap_or_default();
        let (revoked, (founding, natives)) = (Arc::new(revoked.into()), <_>::default());
        Self {
            advertise: advertise.into(),
            site: Arc::new(site),
            seats,
            founding,
            revoked,
            natives,
        }
    }

    /// How many this coordinator knows of. It learns of a new one within a moment.
    pub fn count(&self) -> u32 {
        let listed = self.register(0).map_or(1, |first| first.directory.count());
        listed.min(self.seats().len() as u32)
    }

    /// In the order of the cells.
    pub fn nodes(&self) -> Vec<Node> {
        let count = self.count() as usize;
        self.seats()[..count].iter().map(|seat| seat.node.clone()).collect()
    }

    /// The same at the leader of cell 0, with none missing.
    pub async fn all_nodes(&self, first: &Leader) -> Result<Vec<Node>, ApiError> {
        self.await_list(first).await?;
        let count = first.cell_count().await?;
        patiently(|| self.count() >= count, || "a new cell is not open yet".into()).await?;
        Ok(self.nodes().into_iter().take(count as usize).collect())
    }

    /// The URL of this coordinator's API.
    pub fn advertise(&self) -> &str {
        &self.advertise
    }

    /// Returns once this coordinator has a node in that cell.
    pub async fn opened(&self, cell: u32) -> Node {
        let node = || Some(self.seats().get(cell as usize)?.node.clone());
        until(5 * GLANCE, node).await
    }

    /// Returns false if there is no such cell, and otherwise once this coordinator has opened it.
    pub async fn await_cell(&self, cell: u32) -> Result<bool, ApiError> {
        let refusal = match self.node(0).leader() {
            Ok(leader) => return Ok((cell as usize) < self.all_nodes(&leader).await?.len()),
            Err(refusal) => refusal,
        };
        let first = gossip::read(&*self.node(0).metadata, None).await.map_err(unavailable)?;
        if cell >= first.ok_or(refusal)?.register.directory.count() {
            return Ok(false);
        }
        patiently(|| cell < self.count(), || format!("cell {cell} is not open here"))
            .await
            .and(Ok(true))
    }

    /// Runs a node in each cell, until `shutdown`.
    #[shardproof_store::boxed(?Send)]
    pub async fn run(
        &self,
        policy: Policy,
        shutdown: futures::future::BoxFuture<'static, ()>,
    ) -> anyhow::Result<()> {
        let (shutdown, (open, opened)) = (shutdown.shared(), mpsc::unbounded());
        let running = opened.for_each_concurrent(None, |node: Node| {
            let span = match node.cell() {
                0 => tracing::Span::none(),
                cell => tracing::error_span!("cell", cell),
            };
            self.sit(node, policy.clone(), shutdown.clone()).instrument(span)
        });
        let open_all = async move {
            let mut next = Some(self.node(0));
            loop {
                match next {
                    Some(node) => drop(open.unbounded_send(node)),
                    None => sleep(5 * GLANCE).await,
                }
                next = self.open_next().await?;
            }
        };
        let first = self.node(0);
        let until_shutdown = async {
            tokio::select! {
                biased;
                () = shutdown.clone() => Ok(()),
                failed = open_all => failed,
                never = self.spread() => never,
                never = making_way::steer(&first), if first.metadata.has_standbys() => never,
                never = self.watch_reach() => never,
                never = self.exchange_reminders() => never,
            }
        };
        futures::try_join!(until_shutdown, running.map(Ok)).map(drop)
    }

    async fn sit(&self, node: Node, policy: Policy, shutdown: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = node.run(&self.advertise, policy, shutdown) => {}
            never = self.keep_reading(&node) => never,
            never = self.liaise(&node) => never,
            never = making_way::take_part(&node, &self.advertise) => match never {},
        }
    }

    /// The node of the next cell, if cell 0 lists one and its stores can be opened.
    async fn open_next(&self) -> anyhow::Result<Option<Node>> {
        let Some(first) = self.register(0) else { return Ok(None) };
        let opened =
            Vec::from_iter(self.seats().iter().filter_map(|seat| seat.node.resources.listed));
        ensure!(
            opened.iter().zip(&first.directory.cells).all(|(ours, listed)| ours == listed),
            "a cell that a restore gave up has been added anew; start this coordinator again"
        );
        let Some(&listed) = first.directory.cells.get(opened.len()) else { return Ok(None) };
        let cell = opened.len() as u32 + 1;
        let (metadata, blobs, seen) = match self.site.join(cell, listed).await {
            Ok(stores) => stores,
            Err(error) => {
                tracing::error!("cannot open the stores of cell {cell}: {error}");
                sleep(Duration::from_secs(2)).await;
                return Ok(None);
            }
        };
        let resources = self.node(0).resources;
        let blobs = blobs.held_with(&resources.blobs);
        let key_blobs = blobs.through_cache_of(&resources.key_blobs);
        let (host, memory, name, service) =
            (resources.host, resources.memory, resources.name, resources.service);
        let own = Resources::new(blobs, key_blobs, resources.identity);
        let resources =
            Resources { cell, listed: Some(listed), host, memory, name, service, ..own };
        let node = Node::new(metadata, resources).remembering(seen);
        self.seats().push(Seat::new(node.clone()));
        Ok(Some(node))
    }

    /// The tenant's cell, or `None` if that is for the leader of cell 0 to say. If that is this
    /// coordinator, and the call `is_own`, a tenant that has no cell is given one.
    pub async fn home(&self, tenant: &str, is_own: bool) -> Result<Option<u32>, ApiError> {
        let posted = |cell| self.register(cell)?.directory.homes.get(tenant).copied();
        let mut home = posted(0);
        if let (None, Ok(leader)) = (home, self.node(0).leader()) {
            self.await_directory(&leader).await?;
            if !leader.has_listed_a_cell() && (!is_own || self.settle(&leader, tenant).await?) {
                return Ok(Some(0));
            }
            let away = closed_to_newcomers(&self.loads());
            let tenant = tenant.to_owned();
            leader.heard().await;
            let place = move |ledger: &mut crate::ledger::Ledger| match is_own {
                true => Some(ledger.place(&tenant, &away)),
                false => ledger.home(&tenant),
            };
            home = leader.call(|core| core.ledger(place)).await.provisional()?;
        }
        if let Some(cell @ 1..) = home {
            let is_ready = || {
                posted(0) == home
                    && cell < self.count()
                    && (self.node(cell).leader().is_err() || posted(cell) == home)
            };
            patiently(is_ready, || format!("cell {cell} has yet to take the tenant on")).await?;
        }
        Ok(home)
    }

    /// The cores that each cell's work calls for, or `None` if it has long had no leader.
    fn loads(&self) -> Vec<Option<f64>> {
        let load = |cell: u32| {
            let is_led = cell == 0 || self.stillness(cell) <= PATIENCE;
            let seats = self.seats();
            let posting = seats[cell as usize].posting.as_ref();
            is_led.then(|| posting.map_or(0.0, |it| it.status.cell_load.demand.load()))
        };
        (0..self.count()).map(load).collect()
    }

    /// Has a tenant of the only cell stay there, even if it only reads. Returns false if a second
    /// cell has come first. No answer of the leader's overtakes this commit.
    async fn settle(&self, leader: &Leader, tenant: &str) -> Result<bool, ApiError> {
        let natives = || self.natives.lock().expect("no holder panics");
        let (term, name) = ((leader.history, leader.epoch), tenant.to_owned());
        if natives().get(tenant) == Some(&term) {
            return Ok(true);
        }
        let settle = move |ledger: &mut crate::ledger::Ledger| {
            !ledger.is_one_of_several() && ledger.place(&name, &[]) == 0
        };
        let is_settled = leader.peek(|driver| driver.core.ledger(settle)).await?;
        natives().extend(is_settled.then(|| (tenant.into(), term)));
        Ok(is_settled)
    }

    /// The first cell whose leader is posting. It answers for all cells where cell 0 need not.
    pub fn first_serving(&self) -> u32 {
        (0..self.count()).find(|&cell| self.stillness(cell) < gossip::SILENCE).unwrap_or(0)
    }

    /// At the leader of cell 0. Returns once there are `count` cells.
    pub async fn grow(&self, count: u32) -> Result<(), ApiError> {
        let leader = self.node(0).leader()?;
        let now = leader.cell_count().await?;
        if !(now..=MAX_CELLS).contains(&count) {
            let why = format!("give a count from {now} to {MAX_CELLS}: no cell can be removed");
            return Err(ApiError::new(ErrorCode::BadRequest, why));
        }
        self.found_up_to(&leader, count).await?;
        self.all_nodes(&leader).await.map(drop)
    }

    /// Returns once this term knows the bans and revocations of the other cells.
    pub async fn informed(&self, leader: &Leader) {
        until(GLANCE, || self.is_informed(leader).then_some(())).await
    }

    /// Whether it does.
    pub fn is_informed(&self, leader: &Leader) -> bool {
        let seats = self.seats();
        seats[leader.resources.cell as usize]
            .informed
            .as_ref()
            .is_some_and(|it| it.is_term_of(leader))
    }

    fn node(&self, cell: u32) -> Node {
        self.seats()[cell as usize].node.clone()
    }

    fn register(&self, cell: u32) -> Option<Arc<Register>> {
        Some(self.seats().get(cell as usize)?.posting.as_ref()?.register.clone())
    }

    fn seats(&self) -> MutexGuard<'_, Vec<Seat>> {
        self.seats.lock().expect("no holder panics")
    }
}

/// Polls, since a `watch` wakes its waiters in a random order, and no seed of the simulator would replay.
async fn until<T>(period: Duration, look: impl Fn() -> Option<T>) -> T {
    loop {
        if let Some(found) = look() {
            return found;
        }
        sleep(period).await;
    }
}

async fn patiently(is_so: impl Fn() -> bool, why: impl Fn() -> String) -> Result<(), ApiError> {
    let waited = timeout(PATIENCE, until(GLANCE, || is_so().then_some(()))).await;
    waited.map_err(|_| unavailable(why()))
}

fn unavailable(why: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, why.to_string()).retry_after(500)
}

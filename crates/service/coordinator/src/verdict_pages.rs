//! A new leader reads every archived page of verdicts. One that the store is slow to give, or to
//! refuse, holds up only the calls and the workers that it may concern. The term begins, and the page
//! is read beside it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shardproof_store::Error;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::Resources;
use crate::core::Core;
use crate::losses::given_up;
use crate::records::{Verdicts, key, verdict_page_blob};

/// For all pages together, before the term begins without the rest.
const PATIENCE: Duration = Duration::from_secs(3);
const READS_AT_ONCE: usize = 16;
const BETWEEN_TRIES: Duration = Duration::from_secs(1);
const AFTER_A_LOSS: Duration = Duration::from_secs(10);

/// What the store has said of a page.
pub struct Page {
    number: u64,
    /// Empty if it is lost.
    bytes: Vec<u8>,
    is_given_up: bool,
}

/// It ends once its page is given, or is known to be lost.
pub type Read = BoxFuture<'static, Page>;
pub type Reads = FuturesUnordered<Read>;

/// Adds the pages that are read in good time to `verdicts`, and returns the reads of the others.
pub async fn read_all(resources: &Resources, verdicts: &mut Verdicts) -> Reads {
    verdicts.expect_pages();
    let turns = Arc::new(Semaphore::new(READS_AT_ONCE));
    let begin = |&number: &u64| insist(resources.clone(), turns.clone(), number).boxed();
    let mut reads: Reads = verdicts.unread.iter().map(begin).collect();
    let mut lost = Vec::new();
    let all = async {
        while let Some(page) = reads.next().await {
            verdicts.page_read(page.number, &page.bytes, page.is_given_up);
            lost.extend(page.again(resources));
        }
    };
    drop(timeout(PATIENCE, all).await);
    reads.extend(lost);
    reads
}

async fn insist(resources: Resources, turns: Arc<Semaphore>, number: u64) -> Page {
    loop {
        let turn = turns.acquire().await;
        match read(&resources, number).await {
            Ok(page) => return page,
            Err(why) => tracing::error!("{} cannot be read yet: {why}", verdict_page_blob(number)),
        }
        drop(turn);
        sleep(BETWEEN_TRIES).await;
    }
}

async fn read(resources: &Resources, number: u64) -> Result<Page, Error> {
    let read = resources.archive.get(&key::verdict_page(number)).await;
    let is_given_up = read.as_ref().is_err_and(Error::needs_mending)
        && given_up(&resources.blobs).await?.contains(&verdict_page_blob(number));
    let bytes = match read {
        Err(error) if error.is_loss() || is_given_up => Vec::new(),
        bytes => bytes?,
    };
    Ok(Page { number, bytes, is_given_up })
}

impl Page {
    /// The next read of a page that is lost, since it may come back.
    pub fn again(&self, resources: &Resources) -> Option<Read> {
        let read = insist(resources.clone(), Arc::new(Semaphore::new(1)), self.number);
        let is_missed = self.bytes.is_empty() && !self.is_given_up;
        is_missed.then(|| sleep(AFTER_A_LOSS).then(|()| read).boxed())
    }

    /// Tells a core that began without it.
    pub fn tell(&self, core: &mut Core) {
        let convicts = core.proving(|it| it.page_read(self.number, &self.bytes, self.is_given_up));
        core.fleet(|fleet| convicts.into_iter().for_each(|convict| fleet.ban(convict)));
    }
}

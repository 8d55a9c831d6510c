//! The seam between a worker's decisions and the world: events and time go in, actions come out.

use std::time::Duration;

use shardproof_digest::Digest;
use shardproof_protocol::{Hello, Id, Order, Recall, Report, Source};
use shardproof_prover::Input;

use crate::{Computed, Task};

/// An input on the worker's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Item {
    /// A shard or a basis. It serves every job of its circuit, and outlives the process.
    Key(Digest),
    /// A tenant's data, which goes when its run is released.
    Slice(Id, Digest),
}

impl Item {
    /// A run's input, under the name that it has on disk.
    pub fn of(run: Id, Input { kind, digest }: Input) -> Self {
        if kind.is_key() { Self::Key(digest) } else { Self::Slice(run, digest) }
    }

    /// What a recall may be of.
    pub fn recalled(Recall { run, slice, .. }: Recall) -> [Self; 2] {
        [Self::Slice(run, slice), Self::Key(slice)]
    }

    /// That of its bytes.
    pub fn digest(self) -> Digest {
        let (Self::Key(digest) | Self::Slice(_, digest)) = self;
        digest
    }
}

/// What happens to a worker.
pub enum Event {
    /// A new session starts, and nothing is owed to the old one. It opens with [`Logic::hello`].
    Joined,
    /// From the current session.
    Order(Order),
    /// The end of an [`Action::Fetch`].
    Fetched {
        /// What was wanted.
        item: Item,
        /// Whether it is now on disk.
        stored: bool,
    },
    /// The end of an [`Action::Compute`].
    Computed(Computed),
    /// Finish the request in hand, hand back the others, and exit.
    Drain,
    /// The time that [`Logic::wake_at`] named has come.
    Tick,
}

/// What a worker's logic asks its shell to do.
pub enum Action {
    /// To the current session. Without one it is discarded.
    Report(Report),
    /// Put an input on disk.
    Fetch {
        /// The name that it gets there.
        item: Item,
        /// Where it comes from.
        source: Source,
    },
    /// Read this piece from the disk, and send it in a [`Report::Recalled`].
    HandBack(Recall),
    /// Remove an input from the disk.
    Delete(Item),
    /// Run on all cores. There is at most one with an MSM at a time, and one without.
    Compute(Task),
    /// Nobody wants this request's answer any more. Its task still ends in an [`Event::Computed`].
    Stop(Digest),
    /// Open a new session, to say hello again. The current one lasts until then.
    Renew,
    /// End the process, once its reports are sent.
    Exit,
}

/// A worker's decisions: the honest [`Core`](crate::Core), or something wrapped around it.
pub trait Logic {
    /// What it tells a coordinator as a session opens.
    fn hello(&self) -> Hello;

    /// `now` counts from any fixed moment.
    fn handle(&mut self, now: Duration, event: Event) -> Vec<Action>;

    /// When the next [`Event::Tick`] is wanted.
    fn wake_at(&self) -> Option<Duration> {
        None
    }
}

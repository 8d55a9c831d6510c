//! When to misbehave.

use std::path::PathBuf;

use shardproof_protocol::Request;

use super::Behaviour;

/// Asked once for each request that is new to the worker, as it comes in.
pub trait Script: Send {
    /// How to treat a request that has just come in.
    fn behaviours(&mut self, request: &Request) -> Vec<Behaviour>;

    /// Those that hold apart from any request. Asked for each ping.
    fn standing(&mut self) -> Vec<Behaviour> {
        Vec::new()
    }

    /// A lie that is only chosen once the request has its inputs, and so is sure to be told.
    fn last_moment_lie(&mut self, _: &Request) -> Option<Behaviour> {
        None
    }

    /// The worker has signed an answer.
    fn answered(&mut self) {}
}

impl Script for Vec<Behaviour> {
    fn behaviours(&mut self, _: &Request) -> Vec<Behaviour> {
        self.clone()
    }
}

impl<F: FnMut(&Request) -> Vec<Behaviour> + Send> Script for F {
    fn behaviours(&mut self, request: &Request) -> Vec<Behaviour> {
        self(request)
    }
}

/// Both at once.
impl<A: Script, B: Script> Script for (A, B) {
    fn behaviours(&mut self, request: &Request) -> Vec<Behaviour> {
        [self.0.behaviours(request), self.1.behaviours(request)].concat()
    }

    fn standing(&mut self) -> Vec<Behaviour> {
        [self.0.standing(), self.1.standing()].concat()
    }

    fn last_moment_lie(&mut self, request: &Request) -> Option<Behaviour> {
        self.0.last_moment_lie(request).or_else(|| self.1.last_moment_lie(request))
    }

    fn answered(&mut self) {
        self.0.answered();
        self.1.answered();
    }
}

/// Behaviours that can be switched while the rogue runs.
#[derive(Clone)]
pub struct Control {
    /// Names separated by commas. It is read for each request, so replace it by renaming.
    pub file: Option<PathBuf>,
    /// While the file is missing or empty.
    pub otherwise: Vec<Behaviour>,
}

impl Script for Control {
    fn behaviours(&mut self, _: &Request) -> Vec<Behaviour> {
        self.standing()
    }

    fn standing(&mut self) -> Vec<Behaviour> {
        let text = self.file.as_ref().and_then(|file| std::fs::read_to_string(file).ok());
        let Some(text) = text.filter(|text| !text.trim().is_empty()) else {
            return self.otherwise.clone();
        };
        let read = |name: &str| name.trim().parse().map_err(|why| tracing::error!("{why}")).ok();
        text.split(',').filter_map(read).collect()
    }
}

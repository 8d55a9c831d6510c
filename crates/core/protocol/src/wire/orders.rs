//! From the coordinator to a worker.

use tonic::Status;

use super::pb::{self, to_worker::Kind};
use super::{array, digest, out_of_turn};
use crate::{Id, Order, Recall, Request, Source, WORKER_PROTOCOL};

impl pb::ToWorker {
    /// The first message of a session.
    pub fn welcome(cell: u32, epoch: u64) -> Self {
        let version = Some(WORKER_PROTOCOL.version.to_string());
        Self { kind: Some(Kind::Welcome(pb::Welcome { epoch, version, cell })), mark: None }
    }

    /// The cell and the epoch in a session's first message.
    pub fn into_welcome(self) -> Result<(u32, u64), Status> {
        let Some(Kind::Welcome(welcome)) = self.kind else { return Err(out_of_turn()) };
        let version = welcome.version.as_deref().map(str::as_bytes);
        WORKER_PROTOCOL.check_service("this worker", version)?;
        Ok((welcome.cell, welcome.epoch))
    }

    /// Puts inputs inside an assignment: some or none for each of its sources.
    pub fn enclosing(mut self, inputs: Vec<Option<Vec<u8>>>) -> Self {
        self.sources().zip(inputs).for_each(|(source, data)| source.data = data);
        self
    }

    /// Takes out what [`Self::enclosing`] put in. It has not been checked.
    pub fn take_enclosed(&mut self) -> Vec<Option<Vec<u8>>> {
        self.sources().map(|source| source.data.take()).collect()
    }

    fn sources(&mut self) -> std::slice::IterMut<'_, pb::Source> {
        match &mut self.kind {
            Some(Kind::Assign(assign)) => assign.sources.iter_mut(),
            _ => Default::default(),
        }
    }

    /// Refuses a message that is malformed, or a second welcome.
    pub fn into_order(self) -> Result<Order, Status> {
        Ok(match self.kind.ok_or_else(out_of_turn)? {
            Kind::Welcome(_) => return Err(out_of_turn()),
            Kind::Assign(assign) => assign.into_order()?,
            Kind::Cancel(request) => Order::Cancel { request: digest(request)? },
            Kind::Prefetch(pb::Prefetch { sources }) => Order::Prefetch {
                sources: sources.into_iter().map(source).collect::<Result<_, _>>()?,
            },
            Kind::Release(run) => Order::Release { run: Id(array(run)?) },
            Kind::Recall(recall) => Order::Recall(recall.try_into()?),
            Kind::Dismiss(reason) => Order::Dismiss { reason },
            Kind::MoveTo(cell) => Order::Move { cell },
            Kind::Ping(_) => Order::Ping,
        })
    }
}

impl pb::Assign {
    fn into_order(self) -> Result<Order, Status> {
        let request = Request::from_bytes(&self.request)
            .map_err(|error| Status::invalid_argument(format!("bad request: {error}")))?;
        if self.sources.len() != request.reads().count() {
            return Err(Status::invalid_argument("expected a source for each input that is read"));
        }
        let sources = self.sources.into_iter().map(source).collect::<Result<_, _>>()?;
        Ok(Order::Assign { request: request.into(), priority: self.priority, sources })
    }
}

impl From<Order> for pb::ToWorker {
    fn from(order: Order) -> Self {
        let kind = match order {
            Order::Assign { request, priority, sources } => Kind::Assign(pb::Assign {
                request: request.to_bytes(),
                priority,
                sources: sources.into_iter().map(Into::into).collect(),
            }),
            Order::Cancel { request } => Kind::Cancel(request.0.into()),
            Order::Prefetch { sources } => Kind::Prefetch(pb::Prefetch {
                sources: sources.into_iter().map(Into::into).collect(),
            }),
            Order::Release { run } => Kind::Release(run.0.into()),
            Order::Recall(recall) => Kind::Recall(recall.into()),
            Order::Dismiss { reason } => Kind::Dismiss(reason),
            Order::Move { cell } => Kind::MoveTo(cell),
            Order::Ping => Kind::Ping(pb::Nothing {}),
        };
        Self { kind: Some(kind), mark: None }
    }
}

impl From<Recall> for pb::Recall {
    fn from(Recall { run, slice, offset }: Recall) -> Self {
        Self { run: run.0.into(), slice: slice.0.into(), offset }
    }
}

impl TryFrom<pb::Recall> for Recall {
    type Error = Status;

    fn try_from(pb::Recall { run, slice, offset }: pb::Recall) -> Result<Self, Status> {
        Ok(Self { run: Id(array(run)?), slice: digest(slice)?, offset })
    }
}

impl From<Source> for pb::Source {
    fn from(source: Source) -> Self {
        Self { digest: source.digest.0.into(), url: source.key, bytes: source.bytes, data: None }
    }
}

fn source(source: pb::Source) -> Result<Source, Status> {
    Ok(Source { digest: digest(source.digest)?, key: source.url, bytes: source.bytes })
}

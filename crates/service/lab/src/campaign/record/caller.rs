//! Makes calls as one tenant or as the operator, and writes each to the history.

use std::time::Duration;

use anyhow::Result;
use shardproof_client::{Client, ClientConfig, Error};
use shardproof_protocol::api::ErrorCode;

use crate::checker::history::{Answer, Ask, Call, Entry, History};

/// Longer than a leader is frozen, so that what it says on waking is heard.
const GIVE_UP: Duration = Duration::from_secs(12);
const LISTED: usize = 8;

#[derive(Clone, Copy)]
pub enum Route {
    /// To the leader, again and again through an outage. Only for calls that may be repeated.
    Patient,
    /// To the leader, once.
    Once,
    /// To one coordinator, once, whether it leads or not. Half of these ask it to forward the call.
    At(usize),
}

pub struct Caller<'a> {
    pub history: &'a History,
    pub patient: Client,
    pub cell: u32,
    tenant: String,
    once: Client,
    aimed: Vec<Client>,
}

impl<'a> Caller<'a> {
    pub fn new(history: &'a History, tenant: &str, config: ClientConfig) -> Result<Self> {
        let once = |urls: &[String], forward| {
            let (urls, patience) = (urls.to_vec(), Duration::ZERO);
            Client::new(ClientConfig { urls, patience, forward, ..config.clone() })
        };
        let aimed = config.urls.chunks(1).flat_map(|url| [once(url, false), once(url, true)]);
        let aimed = aimed.collect::<Result<_, _>>()?;
        let once = once(&config.urls, false)?;
        Ok(Self {
            history,
            patient: Client::new(config)?,
            cell: 0,
            tenant: tenant.to_owned(),
            once,
            aimed,
        })
    }

    /// The same, for a caller who is in this cell, or asks about it alone.
    pub fn in_cell(self, cell: u32) -> Self {
        let aimed = self.aimed.iter().map(|client| client.in_cell(cell)).collect();
        Self {
            patient: self.patient.in_cell(cell),
            once: self.once.in_cell(cell),
            aimed,
            cell,
            ..self
        }
    }

    pub fn aims(&self) -> usize {
        self.aimed.len()
    }

    /// Any call but a submission, which needs its witness.
    pub async fn ask(&self, route: Route, ask: Ask) -> Answer {
        let call = async |client: &Client| match ask {
            Ask::Submit { .. } => unreachable!("a submission brings its own call"),
            Ask::Cancel { batch } => client.cancel(batch).await.map(Answer::Job),
            Ask::Retry { batch } => client.retry(batch).await.map(Answer::Job),
            Ask::Skip { batch } => client.skip(batch).await.map(Answer::Job),
            Ask::Status { batch } => client.status(batch).await.map(Answer::Job),
            Ask::Wait { batch } => client.wait(batch).await.map(Answer::Job),
            Ask::Proof { batch } => client.proof(batch).await.map(Answer::Proof),
            Ask::Jobs { from } => client.jobs(Some(from), LISTED).await.map(Answer::Jobs),
            Ask::Proofs { from } => client.proofs(from).await.map(Answer::Proofs),
            Ask::Verdicts { from } => client.verdicts(from).await.map(Answer::Verdicts),
            Ask::Receipts { from } => client.receipts(from).await.map(Answer::Receipts),
            Ask::Workers => {
                let workers = client.workers().await?.into_iter();
                Ok(Answer::Workers(workers.map(|each| (each.address, each.state)).collect()))
            }
        };
        self.note(route, ask.clone(), call).await
    }

    pub async fn note(
        &self,
        route: Route,
        ask: Ask,
        call: impl AsyncFnOnce(&Client) -> Result<Answer, Error>,
    ) -> Answer {
        let (client, aimed_at) = match route {
            Route::Patient => (&self.patient, None),
            Route::Once => (&self.once, None),
            Route::At(index) => (&self.aimed[index], Some(index / 2)),
        };
        let start = self.history.now();
        let answer = match tokio::time::timeout(GIVE_UP, call(client)).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(error)) => classify(&error),
            Err(_) => Answer::Unknown("no answer in time".into()),
        };
        let (tenant, end) = (self.tenant.clone(), self.history.now());
        let forward = matches!(route, Route::At(index) if index % 2 == 1);
        let call = Call { tenant, aimed_at, forward, start, end, ask, answer: answer.clone() };
        self.history.write(&Entry::Call(Box::new(call)).in_cell(self.cell));
        answer
    }
}

fn classify(error: &Error) -> Answer {
    use ErrorCode::{Conflict, NotFound, NotLeader, NotPublished, QueueFull, Unavailable};
    match (error, error.code()) {
        (_, Some(code @ (NotFound | Conflict | NotPublished | QueueFull))) => Answer::Refused(code),
        (Error::Unreachable(_), _) | (_, Some(NotLeader | Unavailable)) => {
            Answer::Unknown(error.to_string())
        }
        _ => Answer::Nonsense(error.to_string()),
    }
}

//! What operators and markets read.

use bytes::Bytes;
use reqwest::Method;
use shardproof_digest::Digest;
use shardproof_protocol::api::{
    Capacity, CellStatus, Drain, Drained, ErrorCode, Overview, Revocation, WorkerStatus,
};

use crate::{Client, Error};

impl Client {
    /// Those who are connected, those who have lately gone, and every convict.
    pub async fn workers(&self) -> Result<Vec<WorkerStatus>, Error> {
        self.transport.get(&self.of_cell("/v1/workers")).await
    }

    /// The cores that the service wants, and the workers that it has.
    pub async fn capacity(&self) -> Result<Capacity, Error> {
        self.transport.get(&self.of_cell("/v1/capacity")).await
    }

    /// Has some workers given no new work, and returns those of them that have none.
    pub async fn drain(&self, drain: &Drain) -> Result<Drained, Error> {
        self.transport.post(&self.of_cell("/v1/drains"), drain).await
    }

    /// Returns once the revocation is durable.
    pub async fn revoke(&self, revocation: Revocation) -> Result<(), Error> {
        self.transport.post::<Revocation>("/v1/revocations", &revocation).await.map(drop)
    }

    /// The service's counts of jobs, workers and verdicts.
    pub async fn overview(&self) -> Result<Overview, Error> {
        self.transport.get(&self.of_cell("/v1/overview")).await
    }

    /// The bundle that a verdict names, checked against that name.
    pub async fn evidence(&self, digest: Digest) -> Result<Bytes, Error> {
        let path = self.of_cell(&format!("/v1/evidence/{digest}"));
        checked(self.transport.repeat(|| self.get_from_any_cell(&path)).await?, &path, digest)
    }

    /// One leader asks the others. If it cannot reach them, this client may.
    async fn get_from_any_cell(&self, path: &str) -> Result<Bytes, Error> {
        let refusal = match self.get_once(path).await {
            Err(it) if it.code() == Some(ErrorCode::Unavailable) && self.cell.is_none() => it,
            answer => return answer,
        };
        let cells = self.get_once("/v1/cells").await.unwrap_or_default();
        for CellStatus { cell, .. } in serde_json::from_slice::<Vec<_>>(&cells).unwrap_or_default()
        {
            if let Ok(bytes) = self.get_once(&format!("{path}?cell={cell}")).await {
                return Ok(bytes);
            }
        }
        Err(refusal)
    }

    async fn get_once(&self, path: &str) -> Result<Bytes, Error> {
        self.transport.once(Method::GET, path, |get| get).await
    }

    fn of_cell(&self, path: &str) -> String {
        self.cell.map_or_else(|| path.into(), |cell| format!("{path}?cell={cell}"))
    }

    pub(crate) async fn named_bytes(&self, path: &str, digest: Digest) -> Result<Bytes, Error> {
        checked(self.transport.get_bytes(path).await?, path, digest)
    }
}

fn checked(bytes: Bytes, path: &str, digest: Digest) -> Result<Bytes, Error> {
    if Digest::of(&bytes) != digest {
        return Err(Error::Protocol(format!("{path} does not have the hash {digest}")));
    }
    Ok(bytes)
}

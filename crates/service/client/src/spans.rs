//! Having runs of batches proved as one.

use reqwest::Method;
use serde::de::DeserializeOwned;
use shardproof_protocol::api::{SpanRange, SpanSettings, Spanning, Tokens};

use crate::{Client, Error};

impl Client {
    /// A client whose statuses and proofs are those of the tenant's spans, by their numbers.
    pub fn spans(&self) -> Self {
        Self { reads_spans: true, ..self.clone() }
    }

    /// What its numbers count, for messages.
    pub fn noun(&self) -> &'static str {
        if self.reads_spans { "span" } else { "batch" }
    }

    /// How far the tenant's spans have come.
    pub async fn spanning(&self) -> Result<Spanning, Error> {
        self.transport.get("/v1/spans").await
    }

    /// Says whether batches are held for spans.
    pub async fn set_spans(&self, settings: SpanSettings) -> Result<Spanning, Error> {
        self.transport.set(Method::PUT, "/v1/spans", |put| put.json(&settings)).await
    }

    /// Has these batches proved as one span. It is always safe to call again.
    pub async fn submit_span(&self, span: u64, batches: SpanRange) -> Result<Spanning, Error> {
        let path = format!("/v1/spans/{span}");
        self.change(self.named().await?, (Method::PUT, &path), |put| put.json(&batches)).await
    }

    /// Gets a path about jobs, for the batches or the spans that this client reads.
    pub(crate) async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let series = match (self.reads_spans, path.contains('?')) {
            (false, _) => "",
            (true, true) => "&spans=true",
            (true, false) => "?spans=true",
        };
        self.get_own(&format!("{path}{series}")).await
    }

    /// For an operator: a client whose statuses, proofs and generations are this tenant's.
    pub fn viewing(&self, tenant: &str) -> Result<Self, Error> {
        Ok(Self { tenant: Some(checked(tenant)?.into()), ..self.clone() })
    }

    /// Gets a path about the tenant that this client is, or views.
    pub(crate) async fn get_own<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let Some(tenant) = &self.tenant else { return self.transport.get(path).await };
        let separator = if path.contains('?') { '&' } else { '?' };
        self.transport.get(&format!("{path}{separator}tenant={tenant}")).await
    }
}

/// A name that is safe in a URL.
pub(crate) fn checked(tenant: &str) -> Result<&str, Error> {
    let wrong = || Error::Input(format!("{tenant:?} is no tenant's name"));
    Tokens::is_name(tenant).then_some(tenant).ok_or_else(wrong)
}

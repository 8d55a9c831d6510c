//! What tenants have used.

use bytes::Bytes;
use reqwest::Url;
use shardproof_protocol::api::{Usage, UsageQuery};

use crate::{Client, Error, transport::parse};

impl Client {
    /// The tenant's usage, or for an operator each tenant's. One that had no run then is left out.
    pub async fn usage(&self, query: &UsageQuery) -> Result<Vec<Usage>, Error> {
        parse(&self.get_usage("/v1/usage", query).await?)
    }

    /// The same as CSV.
    pub async fn usage_csv(&self, query: &UsageQuery) -> Result<Bytes, Error> {
        self.get_usage("/v1/usage.csv", query).await
    }

    async fn get_usage(&self, path: &str, query: &UsageQuery) -> Result<Bytes, Error> {
        let UsageQuery { from, until, tenant } = query;
        let pairs = [("from", from), ("until", until), ("tenant", tenant)];
        let pairs = pairs.into_iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        let url = Url::parse_with_params("http://service", pairs).expect("it has a host");
        self.transport.get_bytes(&format!("{path}?{}", url.query().unwrap_or_default())).await
    }
}

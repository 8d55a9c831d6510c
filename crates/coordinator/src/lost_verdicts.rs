//! Verdicts of which no copy can be read. Their keys still say who is banned.

use std::collections::BTreeMap;

use shardproof_protocol::Address;
use shardproof_protocol::api::{ApiError, ErrorCode, VerdictSummary};
use shardproof_store::Error;

use crate::records::key;

pub struct LostVerdicts(BTreeMap<u64, Address>);

impl LostVerdicts {
    /// A record that is lost has an empty value.
    pub fn among(records: &[(String, Vec<u8>)]) -> Self {
        let parse = |key: &str| {
            let (number, worker) = key.strip_prefix("verdict/")?.split_once('/')?;
            number.parse().ok().zip(worker.parse().ok())
        };
        let lost = records.iter().filter(|(_, value)| value.is_empty());
        Self(lost.filter_map(|(key, _)| parse(key)).collect())
    }

    pub fn admit(&self, worker: Address) -> Result<(), ApiError> {
        if self.0.values().all(|&convict| convict != worker) {
            return Ok(());
        }
        let message = format!("worker {worker} was convicted of a lie, and is banned");
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// A page ends before a verdict that is lost, and one that would begin with it is refused.
    pub fn cut(
        &self,
        from: u64,
        mut page: Vec<VerdictSummary>,
    ) -> Result<Vec<VerdictSummary>, Error> {
        let Some((&lost, &worker)) = self.0.range(from..).next() else { return Ok(page) };
        page.retain(|verdict| verdict.number < lost);
        if page.is_empty() {
            return Err(Error::Damaged(key::verdict(lost, worker)));
        }
        Ok(page)
    }
}

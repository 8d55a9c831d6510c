//! Verdicts of which no copy can be read. They keep their places in the feed.

use std::collections::BTreeMap;

use shardproof_protocol::Address;
use shardproof_protocol::api::VerdictSummary;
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

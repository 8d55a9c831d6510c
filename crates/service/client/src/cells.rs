//! Adding cells.

use reqwest::Method;
use shardproof_protocol::api::{CellCount, CellStatus};

use crate::{Client, Error, transport::parse};

impl Client {
    /// For an operator: adds cells until there are `count`, and returns them all.
    pub async fn add_cells(&self, count: u32) -> Result<Vec<CellStatus>, Error> {
        let body = &CellCount { count };
        let put = || self.transport.once(Method::PUT, "/v1/cells", |request| request.json(body));
        parse(&self.transport.repeat(put).await?)
    }
}

//! Which cells there are, and which of them is each tenant's home.
//!
//! A tenant in two cells would use its batch numbers twice. So only cell 0 chooses a home, and the
//! ledger refuses every call of a tenant that is not its own, however that call was routed.

use shardproof_protocol::Id;
use shardproof_protocol::api::{ApiError, ErrorCode, owner_of};

use super::Ledger;
use crate::records::{Directory, key, put};

impl Ledger {
    /// Says which cell's ledger this is. Without that it is cell 0's.
    pub fn set_cell(&mut self, cell: u32) {
        self.cell = cell;
    }

    /// Whether the service has other cells.
    pub fn is_one_of_several(&self) -> bool {
        self.cell > 0 || self.directory.count() > 1
    }

    /// Cell 0 has all of it, and any other cell its own tenants.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Whether any tenant has used this cell.
    pub fn has_tenants(&self) -> bool {
        !self.tenants.is_empty()
    }

    /// Whoever has used cell 0 while it was the only one stays there.
    pub fn home(&self, tenant: &str) -> Option<u32> {
        let tenant = owner_of(tenant);
        let is_native = self.directory.cells.is_empty() || self.tenants.contains_key(tenant);
        self.directory.homes.get(tenant).copied().or((self.cell == 0 && is_native).then_some(0))
    }

    /// For cell 0: records the tenant's home. A new tenant gets the cell that has the fewest, of
    /// those that are not `away`.
    pub fn place(&mut self, tenant: &str, away: &[u32]) -> u32 {
        // Its other records say as much, until there is another cell to tell.
        if self.directory.cells.is_empty() && self.tenants.contains_key(tenant) {
            return 0;
        }
        let home = self.home(tenant).unwrap_or_else(|| {
            let Directory { cells, homes } = &self.directory;
            let mut counts = vec![0; cells.len() + 1];
            counts[0] = self
                .tenants
                .keys()
                .filter(|&it| it == owner_of(it) && !homes.contains_key(it))
                .count();
            for &home in homes.values() {
                counts.get_mut(home as usize).into_iter().for_each(|count| *count += 1);
            }
            let serving = counts.into_iter().zip(0..).filter(|(_, cell)| !away.contains(cell));
            serving.min().map_or(0, |(_, cell)| cell)
        });
        self.record_home(tenant, home);
        home
    }

    /// For cell 0: lists the next cell, whose stores have been founded as this deployment.
    pub fn list_cell(&mut self, deployment: Id) {
        let cell = self.directory.count();
        self.directory.cells.push(deployment);
        self.commit(vec![put(key::cell(cell, deployment), &())]);
        tracing::info!(cell, %deployment, "a cell is added");
    }

    /// Takes what the cell `from` has marked. A cell learns its tenants from cell 0. Cell 0 learns
    /// from the others what a restore has made it forget.
    pub fn adopt_homes(&mut self, from: u32, theirs: &Directory) {
        for (tenant, &home) in &theirs.homes {
            let is_ours = self.directory.homes.contains_key(tenant);
            if match self.cell {
                0 => home == from && self.home(tenant).is_none(),
                own => from == 0 && (home == own || is_ours),
            } {
                self.record_home(tenant, home);
            }
        }
    }

    /// Cell 0 also answers reads about a tenant that has no home yet, and so has nothing.
    pub(super) fn check_reader(&self, tenant: &str) -> Result<(), ApiError> {
        self.check_is_ours(tenant, self.home(tenant).or(Some(0)))
    }

    pub(super) fn check_writer(&self, tenant: &str) -> Result<(), ApiError> {
        self.check_is_ours(tenant, self.home(tenant))
    }

    fn check_is_ours(&self, tenant: &str, home: Option<u32>) -> Result<(), ApiError> {
        if home == Some(self.cell) {
            return Ok(());
        }
        let message =
            format!("cell {} has not been given the tenant {tenant}; try again", self.cell);
        Err(ApiError::new(ErrorCode::Unavailable, message).retry_after(100))
    }

    fn record_home(&mut self, tenant: &str, home: u32) {
        let earlier = self.directory.homes.insert(tenant.into(), home);
        if earlier != Some(home) {
            let delete = earlier.map(|cell| super::Write::Delete(key::home(tenant, cell)));
            self.commit([put(key::home(tenant, home), &())].into_iter().chain(delete).collect());
        }
    }
}

//! Lanes side by side make a row, and so a relation.
//!
//! ```text
//! fixed:  each lane's values, which a table's entries use too | each lane's selectors | the table's
//! cells:  each lane's wired cells | each lane's local cells
//! ```

use ark_bn254::Fr;
use ark_ff::Field;
use shardproof_relation::{Columns, Definition, Expr, Relation};

use super::{
    custom::{Kind, Requirement},
    lane::Lane,
    sheet::Sheet,
};
use crate::{Result, Row, Rows, error::ensure};

pub(super) struct Layout {
    /// For each lane, the columns of each gate that can stand in it.
    lanes: Vec<Vec<Site>>,
    /// The table's selector is not counted.
    columns: Columns,
    /// With one table, the tag is the constant zero and takes no column.
    is_tagged: bool,
    entry_len: usize,
}

struct Site {
    kind: usize,
    selector: usize,
    first_fixed: usize,
    cells: Vec<usize>,
}

impl Layout {
    pub fn new<'a>(lanes: impl Iterator<Item = &'a Lane> + Clone, tables: &[Rows]) -> Self {
        let is_tagged = tables.len() > 1;
        let widest = tables.iter().map(|table| table.width().fixed).max().unwrap_or(0);
        let entry_len = usize::from(is_tagged) + widest;
        let total = |count: fn(&Columns) -> usize| lanes.clone().map(|l| count(&l.columns)).sum();
        let (mut selectors, wired) = (entry_len.max(total(|c| c.fixed)).., total(|c| c.wired));
        // A relation needs a wired cell, even if no gate does.
        let wired = usize::max(wired, 1);
        let (mut first, mut sites) = (Columns { fixed: 0, wired: 0, local: 0 }, Vec::new());
        for Lane { gates, columns, .. } in lanes {
            let column = |&place: &usize| match place.checked_sub(columns.wired) {
                None => first.wired + place,
                Some(local) => wired + first.local + local,
            };
            let lane = gates.iter().zip(&mut selectors).map(|(gate, selector)| {
                let cells = gate.places.iter().map(column).collect();
                Site { kind: gate.kind, selector, first_fixed: first.fixed, cells }
            });
            sites.push(lane.collect());
            first.fixed += columns.fixed;
            first.wired += columns.wired;
            first.local += columns.local;
        }
        let columns = Columns { fixed: selectors.start, wired, local: first.local };
        Self { lanes: sites, columns, is_tagged, entry_len }
    }

    pub fn relation(&self, kinds: &[Kind], tables: &[Rows]) -> Result<Relation> {
        let (mut definition, mut has_lookup) = (Definition::new(self.columns), false);
        for site in self.lanes.iter().flatten() {
            let (kind, on) = (&kinds[site.kind], || Expr::fixed(site.selector));
            let fixed = (site.first_fixed..).take(kind.uses.width().fixed).map(Expr::fixed);
            let cells: Vec<_> = site.cells.iter().copied().map(Expr::cell).collect();
            for requirement in (kind.requires)(&fixed.collect::<Vec<_>>(), &cells) {
                match requirement {
                    Requirement::Zero { name, polynomial } => {
                        definition.gate(name, on() * polynomial)
                    }
                    Requirement::InTable { name, table, values } => {
                        let (has, needs) = (values.len(), tables[table.0].width().fixed);
                        ensure!(
                            has == needs,
                            "lookup `{name}` has {has} values for {needs} columns"
                        );
                        has_lookup = true;
                        definition.lookup(name, on(), Expr::constant(table.0 as u64), values)
                    }
                };
            }
        }
        if has_lookup {
            let mut entry = (0..self.entry_len).map(Expr::fixed);
            let tag = self.is_tagged.then(|| entry.next()).flatten().unwrap_or(Expr::constant(0));
            definition.table(Expr::fixed(self.columns.fixed), tag, entry).columns.fixed += 1;
        }
        Ok(definition.finish()?)
    }

    /// Puts one use of a gate into the sheet's row.
    pub fn place(
        &self,
        lane: usize,
        kind: usize,
        gate: Row,
        Sheet { fixed, cells, .. }: &mut Sheet,
    ) {
        let site = self.lanes[lane].iter().find(|site| site.kind == kind).expect("it has a lane");
        fixed[site.selector] = Fr::ONE;
        fixed[site.first_fixed..][..gate.fixed.len()].copy_from_slice(gate.fixed);
        site.cells.iter().zip(gate.cells).for_each(|(&column, &cell)| cells[column] = cell);
    }

    pub fn place_entry(&self, table: usize, entry: &[Fr], Sheet { fixed, .. }: &mut Sheet) {
        let tag = self.is_tagged.then(|| Fr::from(table as u64));
        fixed.iter_mut().zip(tag.iter().chain(entry)).for_each(|(place, value)| *place = *value);
        fixed[self.columns.fixed] = Fr::ONE;
    }
}

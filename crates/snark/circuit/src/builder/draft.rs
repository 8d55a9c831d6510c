//! The gates of a circuit that is being built, and the rows that they become.

use shardproof_relation::{Relation, limits::MAX_WIRED};

use super::{
    custom::{CustomGate, Kind},
    lane::Lane,
    layout::Layout,
    sheet::Sheet,
};
use crate::{Circuit, Result, Row, Rows, error::ensure};

pub(super) const PLAIN: CustomGate = CustomGate(0);
/// Each lookup of a row costs a helper column, even on rows that leave it idle.
const MAX_LOOKUPS_BESIDE: usize = 4;

pub(super) struct Draft {
    pub kinds: Vec<Kind>,
    pub tables: Vec<Rows>,
    /// The kind of each use, in the order of the calls.
    order: Vec<u16>,
}

/// One use of a gate. `call` counts the uses of all gates.
#[derive(Clone, Copy)]
struct Use<'a> {
    call: usize,
    kind: usize,
    row: Row<'a>,
}

impl Draft {
    pub fn new() -> Self {
        Self { kinds: vec![Kind::plain()], tables: Vec::new(), order: Vec::new() }
    }

    pub fn push(&mut self, gate: CustomGate, row: Row) {
        self.kinds[usize::from(gate.0)].uses.push(row);
        self.order.push(gate.0);
    }

    pub fn plain_gates(&self) -> &Rows {
        &self.kinds[usize::from(PLAIN.0)].uses
    }

    /// `addresses` has the address of each variable, and of the constant.
    pub fn write(&self, public_inputs: u32, addresses: &[u32]) -> Result<Circuit> {
        let sheet = |relation| Sheet::new(relation, public_inputs, addresses);
        if self.plain_gates().len() == self.order.len() {
            let mut sheet = sheet(Relation::plain())?;
            for row in self.plain_gates().iter() {
                sheet.fixed.copy_from_slice(row.fixed);
                sheet.cells.copy_from_slice(row.cells);
                sheet.next_row()?;
            }
            return sheet.finish();
        }
        let looks_up: Vec<_> = self.kinds.iter().map(Kind::only_looks_up).collect();
        let [gates, lookups] =
            self.lanes(&looks_up, |variable| addresses[variable] <= public_inputs);
        let most = (MAX_LOOKUPS_BESIDE / lookups.gates.len().max(1)).max(1);
        let beside = lookups.uses.div_ceil(gates.uses.max(1)).min(most);
        let lanes = [&gates].into_iter().chain(vec![&lookups; beside]);
        self.check_wired(lanes.clone())?;
        let layout = Layout::new(lanes, &self.tables);
        let relation = layout.relation(&self.kinds, &self.tables)?;
        let tables = if relation.table().is_some() { &self.tables[..] } else { &[] };
        let mut sheet = sheet(relation)?;

        // A lookup waits for the gate that was called before it, which has likely made its values,
        // unless waiting would cost a row.
        let (mut gates_left, mut lookups_left) = (gates.uses, lookups.uses);
        let mut gates = self.uses().filter(|it| !looks_up[it.kind]).peekable();
        let mut lookups = self.uses().filter(|it| looks_up[it.kind]).peekable();
        while gates_left + lookups_left > 0 {
            if let Some(gate) = gates.next() {
                layout.place(0, gate.kind, gate.row, &mut sheet);
                gates_left -= 1;
            }
            let next_gate = gates.peek().map_or(usize::MAX, |gate| gate.call);
            for lane in 1..=beside {
                let is_due = |it: &Use| it.call < next_gate || lookups_left > gates_left * beside;
                let Some(lookup) = lookups.next_if(is_due) else { break };
                layout.place(lane, lookup.kind, lookup.row, &mut sheet);
                lookups_left -= 1;
            }
            sheet.next_row()?;
        }
        for (tag, table) in tables.iter().enumerate() {
            for entry in table.iter() {
                layout.place_entry(tag, entry.fixed, &mut sheet);
                sheet.next_row()?;
            }
        }
        sheet.finish()
    }

    /// The relation would refuse this too, but cannot tell which gate is at fault.
    fn check_wired<'a>(&self, lanes: impl Iterator<Item = &'a Lane>) -> Result<()> {
        let widest = lanes.filter_map(|lane| lane.gates.iter().max_by_key(|gate| gate.wired));
        let (counts, needs): (Vec<_>, Vec<_>) = widest
            .map(|it| (it.wired, format!("`{}` needs {}", self.kinds[it.kind].name(), it.wired)))
            .unzip();
        ensure!(
            counts.iter().sum::<usize>() <= MAX_WIRED,
            "a relation may have at most {MAX_WIRED} wired cells, and gate {}. A cell is wired if its \
             variable is public or is in another cell too: split the gate, or let it read fewer such cells",
            needs.join(", and beside it lookup ")
        );
        Ok(())
    }

    /// The lane of the gates that have a polynomial, and that of those which only look up.
    fn lanes(&self, looks_up: &[bool], is_public: impl Fn(usize) -> bool) -> [Lane; 2] {
        let all = || self.kinds.iter().flat_map(|kind| kind.uses.cells()).map(|&at| at as usize);
        let mut cells = vec![0u8; all().max().map_or(0, |last| last + 1)];
        all().for_each(|variable| cells[variable] = cells[variable].saturating_add(1));
        let is_shared = |at: u32| at != 0 && (cells[at as usize] > 1 || is_public(at as usize));
        [false, true].map(|wanted| {
            let used = self.kinds.iter().enumerate().filter(|(_, kind)| !kind.uses.is_empty());
            Lane::new(used.filter(|(kind, _)| looks_up[*kind] == wanted), is_shared)
        })
    }

    fn uses(&self) -> impl Iterator<Item = Use<'_>> {
        let mut next = vec![0; self.kinds.len()];
        self.order.iter().map(|&kind| usize::from(kind)).enumerate().map(move |(call, kind)| {
            next[kind] += 1;
            Use { call, kind, row: self.kinds[kind].uses.row(next[kind] - 1) }
        })
    }
}

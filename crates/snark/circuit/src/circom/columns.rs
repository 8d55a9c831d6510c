//! Which column each of a gate's variables goes in.
//!
//! Most of a proof's cost is terms of MSMs. A column's commitment has one term for each *distinct*
//! variable in it, so a variable should keep to one column. A helper column has one for each row that
//! uses any of its three cells, so a short gate should keep to the first three.

use super::layout::{MAX_CELLS, WideGate};

/// A set of columns, one in each bit.
type Columns = u8;

const HELPER_CELLS: usize = 3;

/// The columns that each variable has been put in so far.
#[derive(Default)]
pub(super) struct Homes(Vec<Columns>);

impl Homes {
    /// A column for each of the gate's variables, and where possible one that it has already.
    /// The two factors of a plain product may change places.
    pub fn place(&mut self, gate: &mut WideGate) -> [usize; MAX_CELLS] {
        let mut best = self.matching(gate);
        if best.moves > 0 && gate.swap_factors() {
            match self.matching(gate) {
                swapped if swapped.moves < best.moves => best = swapped,
                _ => _ = gate.swap_factors(),
            }
        }
        for (&variable, column) in gate.variables().iter().zip(best.columns) {
            if self.0.len() <= variable as usize {
                self.0.resize(variable as usize + 1, 0);
            }
            self.0[variable as usize] |= 1 << column;
        }
        best.columns
    }

    fn matching(&self, gate: &WideGate) -> Matching {
        let count = gate.variables().len();
        let (mut allowed, mut homes) = ([0; MAX_CELLS], [0; MAX_CELLS]);
        for (at, &variable) in gate.variables().iter().enumerate() {
            let columns = gate.columns_for(at);
            let end = columns.end.min(HELPER_CELLS * helpers(gate));
            allowed[at] = (1 << end) - (1 << columns.start);
            homes[at] = self.0.get(variable as usize).copied().unwrap_or(0);
        }
        let preferred = std::array::from_fn(|at| allowed[at] & homes[at]);
        let mut owners = [None; MAX_CELLS];
        for choices in [preferred, allowed] {
            for at in 0..count {
                if !owners.contains(&Some(at)) {
                    seat(at, &choices, &mut owners, &mut 0);
                }
            }
        }
        assert_eq!(owners.iter().flatten().count(), count, "a gate fits in its row");
        let mut columns = [0; MAX_CELLS];
        for (column, at) in (0..).zip(owners).filter_map(|(column, at)| Some((column, at?))) {
            columns[at] = column;
        }
        let moves = (0..count).filter(|&at| homes[at] != 0 && homes[at] >> columns[at] & 1 == 0);
        Matching { moves: moves.count(), columns }
    }
}

/// How many helper columns are not zero on the gate's row.
pub(super) fn helpers(gate: &WideGate) -> usize {
    gate.variables().len().div_ceil(HELPER_CELLS)
}

struct Matching {
    columns: [usize; MAX_CELLS],
    /// How many variables get another column beside those that they had.
    moves: usize,
}

/// Finds a free column among a variable's choices, or else one whose owner can move on.
fn seat(
    at: usize,
    choices: &[Columns; MAX_CELLS],
    owners: &mut [Option<usize>; MAX_CELLS],
    tried: &mut Columns,
) -> bool {
    let mut own = (0..MAX_CELLS).filter(|column| choices[at] >> column & 1 == 1);
    let column = own.clone().find(|&column| owners[column].is_none()).or_else(|| {
        own.find(|&column| {
            let is_new = *tried >> column & 1 == 0;
            *tried |= 1 << column;
            is_new && owners[column].is_some_and(|owner| seat(owner, choices, owners, tried))
        })
    });
    column.inspect(|&column| owners[column] = Some(at)).is_some()
}

//! A relation, and what makes one valid.

use std::sync::{Arc, LazyLock};

use ark_ff::AdditiveGroup;

use crate::limits::*;
use crate::{Definition, Expr, Fr, Node, NodeId, Polynomials, Values};

/// Below this, a helper column would serve fewer than three wired cells, and an MSM costs more than
/// a degree.
const MIN_DEGREE: usize = 4;

/// How many columns a row has of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Columns {
    /// Selectors, constants and tables.
    pub fixed: usize,
    /// At least one.
    pub wired: usize,
    /// Cells that only their own row sees.
    pub local: usize,
}

impl Columns {
    /// The wired and the local ones.
    pub fn cells(&self) -> usize {
        self.wired.saturating_add(self.local)
    }
}

/// A polynomial that is zero on every row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each is what its name says")]
pub struct Gate {
    pub name: String,
    pub polynomial: NodeId,
}

/// What a row reads from the table, or adds to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    /// Of fixed columns only. A circuit makes it 1 on the rows that have the entry, and 0 elsewhere.
    pub selector: NodeId,
    /// The tag of a table, and then values. A tuple is equal to itself followed by zeros.
    pub tuple: Vec<NodeId>,
}

/// An entry that some row must add to the table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each is what its name says")]
pub struct Lookup {
    pub name: String,
    pub entry: Entry,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Parts {
    pub columns: Columns,
    pub polynomials: Polynomials,
    pub gates: Vec<Gate>,
    pub lookups: Vec<Lookup>,
    pub table: Option<Entry>,
}

/// Columns, gates and lookups, within the [limits](crate::limits). Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Relation {
    parts: Arc<Parts>,
    degree: usize,
    degree_in_cells: usize,
}

/// Why a definition or some bytes are not a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum InvalidRelation {
    #[error("a relation may have at most {limit} {what}")]
    TooMany { what: &'static str, limit: usize },
    #[error("a relation needs a wired cell")]
    NoWiredCell,
    #[error("a polynomial names a column or an operation that there is not")]
    OutOfRange,
    #[error("a name must be 1 to {MAX_NAME} printable ASCII characters")]
    Name,
    #[error("gate {0} fails on a row of zeros, as the padding is: give it a selector")]
    FailsOnPadding(usize),
    #[error("the selector of a lookup or table must be of fixed columns, and zero where they are")]
    Selector,
    #[error("lookups need a table of fixed columns at least as wide, and a table needs a lookup")]
    Table,
    #[error("the relation is cut off, has trailing bytes or is not encoded as one")]
    Encoding,
}

impl InvalidRelation {
    pub(crate) fn at_most(what: &'static str, count: usize, limit: usize) -> Result<(), Self> {
        Self::TooMany { what, limit }.unless(count <= limit)
    }

    pub(crate) fn unless(self, holds: bool) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(self) }
    }
}

impl Relation {
    /// `ql·a + qr·b + qo·c + qm·a·b + qc = 0`, with the fixed columns `ql qr qo qm qc` and three
    /// wired cells.
    pub fn plain() -> Self {
        static PLAIN: LazyLock<Relation> = LazyLock::new(|| {
            let [ql, qr, qo, qm, qc] = std::array::from_fn(Expr::fixed);
            let [a, b, c] = std::array::from_fn(Expr::cell);
            let gate = ql * a.clone() + qr * b.clone() + qo * c + qm * (a * b) + qc;
            let mut plain = Definition::new(Columns { fixed: 5, wired: 3, local: 0 });
            plain.gate("plain", gate).finish().expect("it is within every limit")
        });
        PLAIN.clone()
    }

    pub(crate) fn new(parts: Parts) -> Result<Self, InvalidRelation> {
        parts.check_sizes()?;
        parts.check_references()?;
        parts.check_meaning()?;
        let degree = parts.degree();
        InvalidRelation::at_most("columns multiplied together", degree, MAX_DEGREE)?;
        let degrees = parts.polynomials.degrees_in_cells();
        let degree_in_cells =
            parts.gates.iter().map(|it| degrees[it.polynomial]).fold(1, usize::max);
        Ok(Self { parts: Arc::new(parts), degree, degree_in_cells })
    }

    /// How many there are of each kind.
    pub fn columns(&self) -> Columns {
        self.parts.columns
    }

    /// What the gates, the lookups and the table refer to.
    pub fn polynomials(&self) -> &Polynomials {
        &self.parts.polynomials
    }

    /// In the order of their definition.
    pub fn gates(&self) -> &[Gate] {
        &self.parts.gates
    }

    /// In the order of their definition.
    pub fn lookups(&self) -> &[Lookup] {
        &self.parts.lookups
    }

    /// What a row adds to the table. There is one exactly if there are lookups.
    pub fn table(&self) -> Option<&Entry> {
        self.parts.table.as_ref()
    }

    /// The highest degree of a gate, or of the constraint on a helper column. At least 4.
    pub fn degree(&self) -> usize {
        self.degree
    }

    /// The highest degree of a gate in the cells alone, counted without cancellation. At least 1.
    pub fn degree_in_cells(&self) -> usize {
        self.degree_in_cells
    }

    /// Whether a proof may fold its witnesses before it checks their wiring. Lookups are not linear
    /// in a witness, and with no gate nothing would tie the rounds over lanes to those after them.
    pub fn allows_lanes(&self) -> bool {
        self.lookups().is_empty() && !self.gates().is_empty()
    }

    /// Every polynomial on one row of scalars, which must have all the columns.
    pub fn evaluate(&self, fixed: &[Fr], cells: &[Fr]) -> Values<Fr> {
        self.polynomials().evaluate(|value| value, |i| fixed[i], |j| cells[j])
    }
}

impl Parts {
    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.lookups.iter().map(|lookup| &lookup.entry).chain(&self.table)
    }

    fn check_sizes(&self) -> Result<(), InvalidRelation> {
        let widest = self.entries().map(|entry| entry.tuple.len()).max().unwrap_or(0);
        let sizes = [
            ("fixed columns", self.columns.fixed, MAX_FIXED),
            ("wired cells", self.columns.wired, MAX_WIRED),
            ("cells", self.columns.cells(), MAX_CELLS),
            ("gates", self.gates.len(), MAX_GATES),
            ("lookups", self.lookups.len(), MAX_LOOKUPS),
            ("values in an entry of a table", widest, MAX_TUPLE),
            ("operations", self.polynomials.0.len(), MAX_NODES),
        ];
        for (what, count, limit) in sizes {
            InvalidRelation::at_most(what, count, limit)?;
        }
        InvalidRelation::NoWiredCell.unless(self.columns.wired > 0)?;
        let gates = self.gates.iter().map(|gate| &gate.name);
        InvalidRelation::Name.unless(gates.chain(self.lookups.iter().map(|l| &l.name)).all(
            |name| {
                (1..=MAX_NAME).contains(&name.len())
                    && name.bytes().all(|b| (b' '..=b'~').contains(&b))
            },
        ))
    }

    fn check_references(&self) -> Result<(), InvalidRelation> {
        let nodes = &self.polynomials.0;
        let in_range = |(at, node): (usize, &Node)| match *node {
            Node::Constant(_) => true,
            Node::Fixed(column) => usize::from(column) < self.columns.fixed,
            Node::Cell(column) => usize::from(column) < self.columns.cells(),
            Node::Add(a, b) | Node::Sub(a, b) | Node::Mul(a, b) => a.max(b).index() < at,
        };
        let entries = self.entries().flat_map(|entry| entry.tuple.iter().chain([&entry.selector]));
        let mut roots = self.gates.iter().map(|gate| &gate.polynomial).chain(entries);
        InvalidRelation::OutOfRange.unless(
            nodes.iter().enumerate().all(in_range) && roots.all(|root| root.index() < nodes.len()),
        )
    }

    fn check_meaning(&self) -> Result<(), InvalidRelation> {
        let padding = self.polynomials.evaluate(|value| value, |_| Fr::ZERO, |_| Fr::ZERO);
        if let Some(gate) = self.gates.iter().position(|g| padding[g.polynomial] != Fr::ZERO) {
            return Err(InvalidRelation::FailsOnPadding(gate));
        }
        let in_cells = self.polynomials.degrees_in_cells();
        let is_fixed = |node: &NodeId| in_cells[*node] == 0;
        let selects = |e: &Entry| is_fixed(&e.selector) && padding[e.selector] == Fr::ZERO;
        InvalidRelation::Selector.unless(self.entries().all(selects))?;
        InvalidRelation::Table.unless(match &self.table {
            None => self.lookups.is_empty(),
            Some(table) => {
                !self.lookups.is_empty()
                    && table.tuple.iter().all(is_fixed)
                    && self.entries().all(|e| (1..=table.tuple.len()).contains(&e.tuple.len()))
            }
        })
    }

    /// An entry's helper is multiplied by its tuple, and the table's selector by a count.
    fn degree(&self) -> usize {
        let degrees = self.polynomials.degrees(1);
        let of = |node: &NodeId| degrees[*node];
        let entries = self.entries().flat_map(|entry| entry.tuple.iter().chain([&entry.selector]));
        let gates = self.gates.iter().map(|gate| of(&gate.polynomial));
        gates.chain(entries.map(|node| of(node).saturating_add(1))).fold(MIN_DEGREE, usize::max)
    }
}

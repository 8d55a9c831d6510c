//! Custom gates, and lookups into fixed tables.

use ark_bn254::Fr;
use shardproof_relation::{Expr, Relation};

use crate::{Builder, Row, Rows, Variable, Width};

/// A gate that [`Builder::custom_gate`] defined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CustomGate(pub(super) u16);

/// A table that [`Builder::table`] made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Table(pub(super) usize);

/// One thing that a custom gate requires. A failure is reported by its name.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the constructor of each describes it")]
pub enum Requirement {
    Zero { name: String, polynomial: Expr },
    InTable { name: String, table: Table, values: Vec<Expr> },
}

impl Requirement {
    /// The polynomial must be zero on every row of the gate. A failure shows the name.
    pub fn zero(name: impl Into<String>, polynomial: Expr) -> Self {
        Self::Zero { name: name.into(), polynomial }
    }

    /// There must be a value for each column of the table.
    pub fn in_table(name: impl Into<String>, table: Table, values: impl Into<Vec<Expr>>) -> Self {
        Self::InTable { name: name.into(), table, values: values.into() }
    }
}

type Requires = dyn Fn(&[Expr], &[Expr]) -> Vec<Requirement> + Send + Sync;

/// A gate, and the fixed values and variables of each time that it was enabled.
pub(super) struct Kind {
    pub requires: Box<Requires>,
    pub uses: Rows,
}

impl Kind {
    pub fn plain() -> Self {
        let plain = Relation::plain();
        let uses = Rows::with_capacity(plain.columns().into(), 0);
        let requires = move |fixed: &[Expr], cells: &[Expr]| {
            let (fixed, cell) = (|i: usize| fixed[i].clone(), |j: usize| cells[j].clone());
            let (values, gate) =
                (plain.polynomials().evaluate(Expr::constant, fixed, cell), &plain.gates()[0]);
            vec![Requirement::zero(&gate.name, values.at(gate.polynomial))]
        };
        Self { requires: Box::new(requires), uses }
    }

    fn requirements(&self) -> Vec<Requirement> {
        let Width { fixed, cells } = self.uses.width();
        let fixed: Vec<_> = (0..fixed).map(Expr::fixed).collect();
        (self.requires)(&fixed, &(0..cells).map(Expr::cell).collect::<Vec<_>>())
    }

    /// That of its first requirement.
    pub fn name(&self) -> String {
        let name = |(Requirement::Zero { name, .. } | Requirement::InTable { name, .. })| name;
        self.requirements().into_iter().next().map(name).unwrap_or_default()
    }

    pub fn only_looks_up(&self) -> bool {
        self.requirements()
            .iter()
            .all(|requirement| matches!(requirement, Requirement::InTable { .. }))
    }
}

impl Builder {
    /// Defines a gate. `requires` is given its fixed values and its cells, as many as `width` says.
    ///
    /// The builder adds the selector, which raises the degree by one, and makes a cell local if its
    /// variables have no other cell. List the requirements in an order in which cells can be
    /// computed: a cell with the coefficient 1 or -1 then need not be sent to a worker.
    ///
    /// ```
    /// # use shardproof_circuit::{Builder, Requirement, Width};
    /// let mut builder = Builder::new();
    /// let cube = builder.custom_gate(Width { fixed: 1, cells: 2 }, |fixed, cells| {
    ///     let [x, y] = [cells[0].clone(), cells[1].clone()];
    ///     vec![Requirement::zero("cube", y - (x + fixed[0].clone()).pow(3))]
    /// });
    /// let (x, y) = (builder.input(2.into()), builder.public_input(27.into()));
    /// builder.enable(cube, &[1.into()], &[x, y]);
    /// let (circuit, witness) = builder.finish()?;
    /// assert_eq!(circuit.first_failure(&witness)?, None);
    /// # Ok::<(), shardproof_circuit::Error>(())
    /// ```
    pub fn custom_gate(
        &mut self,
        width: Width,
        requires: impl Fn(&[Expr], &[Expr]) -> Vec<Requirement> + Send + Sync + 'static,
    ) -> CustomGate {
        let gate = u16::try_from(self.draft.kinds.len()).expect("no relation has so many gates");
        let uses = Rows::with_capacity(width, 0);
        self.draft.kinds.push(Kind { requires: Box::new(requires), uses });
        CustomGate(gate)
    }

    /// Requires the gate to hold of these fixed values and variables.
    ///
    /// # Panics
    /// If they are not as many as the gate's width.
    pub fn enable(&mut self, gate: CustomGate, fixed: &[Fr], cells: &[Variable]) {
        let cells: Vec<_> = cells.iter().map(|variable| variable.0).collect();
        self.draft.push(gate, Row { fixed, cells: &cells });
    }

    /// An empty table of so many columns.
    pub fn table(&mut self, columns: usize) -> Table {
        self.draft.tables.push(Rows::with_capacity(Width { fixed: columns, cells: 0 }, 0));
        Table(self.draft.tables.len() - 1)
    }

    /// Adds an entry, which counts for earlier lookups too. Each takes a row of the circuit.
    ///
    /// # Panics
    /// If it does not have a value for each column.
    pub fn add_entry(&mut self, table: Table, entry: &[Fr]) {
        self.draft.tables[table.0].push(Row { fixed: entry, cells: &[] });
    }

    /// Defines the gate whose cells, one for each column, must be an entry of `table`.
    pub fn lookup(&mut self, name: impl Into<String>, table: Table) -> CustomGate {
        let (name, cells) = (name.into(), self.draft.tables[table.0].width().fixed);
        self.custom_gate(Width { fixed: 0, cells }, move |_, cells| {
            vec![Requirement::in_table(&name, table, cells)]
        })
    }
}

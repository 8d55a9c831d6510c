//! From named expressions to a [`Relation`].

use std::collections::HashMap;
use std::sync::Arc;

use crate::expr::Term;
use crate::limits::MAX_NODES;
use crate::relation::Parts;
use crate::{
    Columns, Entry, Expr, Gate, InvalidRelation, Lookup, Node, NodeId, Polynomials, Relation,
};

/// A relation that is being written.
#[derive(Clone, Debug)]
pub struct Definition {
    /// It may grow until [`Self::finish`].
    pub columns: Columns,
    gates: Vec<(String, Expr)>,
    lookups: Vec<(String, Expr, Vec<Expr>)>,
    table: Option<(Expr, Vec<Expr>)>,
}

impl Definition {
    /// With no gate and no lookup.
    pub fn new(columns: Columns) -> Self {
        Self { columns, gates: Vec::new(), lookups: Vec::new(), table: None }
    }

    /// `polynomial` must be zero on every row, and so on the padding, which is all zeros.
    pub fn gate(&mut self, name: impl Into<String>, polynomial: Expr) -> &mut Self {
        self.gates.push((name.into(), polynomial));
        self
    }

    /// Where `selector` is 1, the tag followed by the inputs must be an entry of the table.
    pub fn lookup(
        &mut self,
        name: impl Into<String>,
        selector: Expr,
        tag: Expr,
        inputs: impl IntoIterator<Item = Expr>,
    ) -> &mut Self {
        self.lookups.push((name.into(), selector, [tag].into_iter().chain(inputs).collect()));
        self
    }

    /// A row where `selector` is 1 adds these values to the table that `tag` names. A narrower
    /// table has zeros in the last columns.
    pub fn table(
        &mut self,
        selector: Expr,
        tag: Expr,
        columns: impl IntoIterator<Item = Expr>,
    ) -> &mut Self {
        self.table = Some((selector, [tag].into_iter().chain(columns).collect()));
        self
    }

    /// Checks the relation against its [limits](crate::limits).
    pub fn finish(&self) -> Result<Relation, InvalidRelation> {
        let mut list = Numbering::default();
        let (mut gates, mut lookups) = (Vec::new(), Vec::new());
        for (name, polynomial) in &self.gates {
            gates.push(Gate { name: name.clone(), polynomial: list.number(polynomial)? });
        }
        for (name, selector, tuple) in &self.lookups {
            lookups.push(Lookup { name: name.clone(), entry: list.entry(selector, tuple)? });
        }
        let table = self.table.as_ref().map(|(on, tuple)| list.entry(on, tuple)).transpose()?;
        let (columns, polynomials) = (self.columns, Polynomials(list.nodes));
        Relation::new(Parts { columns, polynomials, gates, lookups, table })
    }
}

/// Gives equal terms one node.
#[derive(Default)]
struct Numbering {
    nodes: Vec<Node>,
    by_node: HashMap<Node, NodeId>,
    by_address: HashMap<*const Term, NodeId>,
}

impl Numbering {
    fn entry(&mut self, selector: &Expr, tuple: &[Expr]) -> Result<Entry, InvalidRelation> {
        let selector = self.number(selector)?;
        let tuple = tuple.iter().map(|value| self.number(value)).collect::<Result<_, _>>()?;
        Ok(Entry { selector, tuple })
    }

    fn number(&mut self, expr: &Expr) -> Result<NodeId, InvalidRelation> {
        if let Some(&known) = self.by_address.get(&Arc::as_ptr(&expr.0)) {
            return Ok(known);
        }
        let column = |column: usize| column.try_into().unwrap_or(u16::MAX);
        let node = match &*expr.0 {
            Term::Constant(value) => Node::Constant(*value),
            Term::Fixed(index) => Node::Fixed(column(*index)),
            Term::Cell(index) => Node::Cell(column(*index)),
            Term::Add(a, b) => Node::Add(self.number(a)?, self.number(b)?),
            Term::Sub(a, b) => Node::Sub(self.number(a)?, self.number(b)?),
            Term::Mul(a, b) => Node::Mul(self.number(a)?, self.number(b)?),
        };
        let id = *self.by_node.entry(node).or_insert_with(|| {
            self.nodes.push(node);
            NodeId(self.nodes.len() as u16 - 1)
        });
        InvalidRelation::at_most("operations", self.nodes.len(), MAX_NODES)?;
        self.by_address.insert(Arc::as_ptr(&expr.0), id);
        Ok(id)
    }
}

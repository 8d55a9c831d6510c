//! halo2's expressions in postfix form, so that they can be compared, renamed and evaluated.

use ark_ff::AdditiveGroup;
use halo2_axiom::plonk::Expression;
use shardproof_relation::{Fr, Ring};

use crate::{Halo2Fr, scalar};

/// A column that each assignment fills.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    Advice(usize),
    Instance(usize),
}

/// A column that the circuit sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Preset {
    Fixed(usize),
    Selector(usize),
}

/// A column, and how many rows further down.
pub type Query<C> = (C, i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Leaf<F, C> {
    Constant(Fr),
    Fixed(F),
    Cell(C),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Token<L> {
    Leaf(L),
    Add,
    Sub,
    Mul,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Polynomial<L>(Vec<Token<L>>);

pub type Queried = Leaf<Query<Preset>, Query<Source>>;

impl Polynomial<Queried> {
    pub fn of(expression: &Expression<Halo2Fr>) -> Self {
        let mut polynomial = Self(Vec::new());
        polynomial.append(expression);
        polynomial
    }

    fn append(&mut self, expression: &Expression<Halo2Fr>) {
        let mut operation = |operands: [&Expression<Halo2Fr>; 2], token| {
            operands.into_iter().for_each(|operand| self.append(operand));
            token
        };
        let fixed = |query| Token::Leaf(Leaf::Fixed(query));
        let cell = |query| Token::Leaf(Leaf::Cell(query));
        let token = match expression {
            Expression::Constant(value) => Token::Leaf(Leaf::Constant(scalar(*value))),
            Expression::Selector(selector) => fixed((Preset::Selector(selector.index()), 0)),
            Expression::Fixed(q) => fixed((Preset::Fixed(q.column_index()), q.rotation().0)),
            Expression::Advice(q) => cell((Source::Advice(q.column_index()), q.rotation().0)),
            Expression::Instance(q) => cell((Source::Instance(q.column_index()), q.rotation().0)),
            Expression::Challenge(_) => unreachable!("a circuit that has one was refused"),
            Expression::Sum(a, b) => match &**b {
                Expression::Negated(b) => operation([a, b], Token::Sub),
                b => operation([a, b], Token::Add),
            },
            Expression::Product(a, b) => operation([a, b], Token::Mul),
            Expression::Scaled(a, by) => operation([&Expression::Constant(*by), a], Token::Mul),
            Expression::Negated(a) => {
                self.0.push(Token::Leaf(Leaf::Constant(Fr::ZERO)));
                self.append(a);
                Token::Sub
            }
        };
        self.0.push(token);
    }
}

impl<L: Copy> Polynomial<L> {
    pub fn leaves(&self) -> impl Iterator<Item = L> {
        self.0
            .iter()
            .filter_map(|token| if let Token::Leaf(leaf) = token { Some(*leaf) } else { None })
    }

    pub fn map<M>(&self, mut rename: impl FnMut(L) -> M) -> Polynomial<M> {
        let token = |token: &Token<L>| match *token {
            Token::Leaf(leaf) => Token::Leaf(rename(leaf)),
            Token::Add => Token::Add,
            Token::Sub => Token::Sub,
            Token::Mul => Token::Mul,
        };
        Polynomial(self.0.iter().map(token).collect())
    }

    pub fn evaluate<T: Ring>(&self, leaf: impl Fn(L) -> T) -> T {
        let mut stack = Vec::new();
        for token in &self.0 {
            let mut apply = |operation: fn(T, T) -> T| {
                let (b, a) = stack.pop().zip(stack.pop()).expect("its operands came before it");
                operation(a, b)
            };
            let value = match *token {
                Token::Leaf(value) => leaf(value),
                Token::Add => apply(T::add),
                Token::Sub => apply(T::sub),
                Token::Mul => apply(T::mul),
            };
            stack.push(value);
        }
        stack.pop().expect("an expression has a value")
    }
}

impl Source {
    /// The cell of this column on a row, for people to read.
    pub fn on(self, row: usize) -> String {
        match self {
            Self::Advice(column) => format!("row {row} of advice column {column}"),
            Self::Instance(column) => format!("row {row} of instance column {column}"),
        }
    }
}

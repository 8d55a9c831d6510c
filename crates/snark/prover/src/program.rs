//! Straight-line programs of sums and products, which run on scalars or on vectors of them.
//! A relation is compiled to these for each query, so its challenges are constants.

use std::collections::BTreeSet;

use shardproof_relation::Ring;
use shardproof_verifier::Fr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Operator {
    Add,
    Sub,
    Mul,
}

impl Operator {
    #[inline(always)]
    pub fn apply<T: Ring>(self, a: T, b: T) -> T {
        match self {
            Self::Add => a + b,
            Self::Sub => a - b,
            Self::Mul => a * b,
        }
    }
}

/// Where an operand is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Slot {
    Input(u32),
    Register(u32),
}

impl Slot {
    #[inline(always)]
    pub fn read<'a, T>(self, inputs: &'a [T], registers: &'a [T]) -> &'a T {
        match self {
            Self::Input(index) => &inputs[index as usize],
            Self::Register(index) => &registers[index as usize],
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Instruction {
    pub operator: Operator,
    pub operands: [Slot; 2],
    pub register: u32,
}

/// Made by [`Graph::compile`](crate::symbolic::Graph::compile).
#[derive(Clone, Debug, Default)]
pub(crate) struct Program {
    /// The registers as they start. Those that hold constants are never written.
    pub registers: Vec<Fr>,
    pub instructions: Vec<Instruction>,
    pub outputs: Vec<Slot>,
}

impl Program {
    /// Its outputs are its inputs.
    pub fn copy(inputs: usize) -> Self {
        Self { outputs: (0..inputs as u32).map(Slot::Input).collect(), ..Self::default() }
    }

    /// Those that it reads, in order.
    pub fn inputs(&self) -> Vec<usize> {
        let slots = self.instructions.iter().flat_map(|it| &it.operands).chain(&self.outputs);
        let input = |slot: &Slot| match *slot {
            Slot::Input(index) => Some(index as usize),
            Slot::Register(_) => None,
        };
        BTreeSet::from_iter(slots.filter_map(input)).into_iter().collect()
    }
}

/// A program with its registers.
pub(crate) struct Machine<T> {
    instructions: Vec<Instruction>,
    outputs: Vec<Slot>,
    registers: Vec<T>,
}

impl<T: Ring + Copy> Machine<T> {
    #[inline(always)]
    pub fn new(program: &Program, lift: impl Fn(Fr) -> T) -> Self {
        let mut registers = Vec::with_capacity(program.registers.len());
        for &value in &program.registers {
            registers.push(lift(value));
        }
        Self {
            instructions: program.instructions.clone(),
            outputs: program.outputs.clone(),
            registers,
        }
    }

    #[inline(always)]
    pub fn run(&mut self, inputs: &[T]) {
        for &Instruction { operator, operands: [a, b], register } in &self.instructions {
            let (a, b) = (a.read(inputs, &self.registers), b.read(inputs, &self.registers));
            // Each arm loads its own operands, so that they go straight into the arithmetic.
            self.registers[register as usize] = match operator {
                Operator::Add => *a + *b,
                Operator::Sub => *a - *b,
                Operator::Mul => *a * *b,
            };
        }
    }

    /// One result of the last run, which had these inputs.
    #[inline(always)]
    pub fn output(&self, index: usize, inputs: &[T]) -> T {
        *self.outputs[index].read(inputs, &self.registers)
    }
}

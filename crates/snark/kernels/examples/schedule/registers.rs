//! Instructions for a graph's nodes in a given order, in sixteen registers.

use std::fmt;

use crate::graph::{Address, Base, Graph, Operation, Value};

/// The vectors that the kernel sets aside for spills.
pub const SCRATCH: usize = 48;

#[derive(Clone, Copy, PartialEq)]
pub enum Operand {
    Register(usize),
    Memory(Address),
}

use Operand::{Memory, Register};

#[derive(Clone, Copy, PartialEq)]
pub enum Unit {
    /// A copy or a load.
    None,
    Adder,
    /// It also reads the register that it writes.
    Multiplier,
    Store,
}

/// Only the last source, or the target of a store, may be in memory.
#[derive(Clone, Copy)]
pub struct Instruction {
    name: &'static str,
    pub unit: Unit,
    pub target: Operand,
    pub first: Option<Operand>,
    pub last: Operand,
}

impl Instruction {
    fn copy(target: Operand, last: Operand) -> Self {
        let unit = if matches!(target, Memory(_)) { Unit::Store } else { Unit::None };
        Self { name: "vmovapd", unit, target, first: None, last }
    }
}

impl fmt::Display for Operand {
    /// Each base's register points 128 bytes past it, so that eight offsets fit in one byte.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Register(number) => write!(f, "ymm{number}"),
            Memory(Address(base, index)) => {
                let register = ["rdi", "rsi", "rdx", "rcx", "rax"][base as usize];
                write!(f, "[{register}{:+}]", 32 * index as isize - 128)
            }
        }
    }
}

impl fmt::Display for Instruction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}, ", self.name, self.target)?;
        self.first.iter().try_for_each(|first| write!(f, "{first}, "))?;
        write!(f, "{}", self.last)
    }
}

/// What the search may choose for a node. Any choice gives the same value.
#[derive(Clone, Copy)]
pub struct Hints(pub u8);

impl Hints {
    pub const BITS: usize = 7;
    pub const KEEP_FACTORS: Self = Self(0b11);

    /// The operand is loaded, and kept for its next use.
    fn keeps(self, operand: usize) -> bool {
        self.0 >> operand & 1 == 1
    }

    /// The operand gives up its register, if it is in memory too.
    fn drops(self, operand: usize) -> bool {
        self.0 >> (3 + operand) & 1 == 1
    }

    /// Of two operands in memory, the later one is loaded.
    fn loads_later(self) -> bool {
        self.0 >> 6 & 1 == 1
    }
}

const NEVER: usize = u32::MAX as usize;

/// Evicting a value that is in memory too saves a store, which is worth about this many nodes.
const STORE_SAVED: usize = 12;

struct Allocator {
    holders: [Option<Value>; 16],
    registers: Vec<Option<usize>>,
    homes: Vec<Option<Address>>,
    next_uses: Vec<usize>,
    /// A bit for each register that the present node needs.
    needed: u16,
    /// A bit for each vector of scratch that is in use.
    spilled: u64,
    code: Vec<Instruction>,
}

pub fn allocate(graph: &Graph, order: &[Value], hints: &[Hints]) -> Vec<Instruction> {
    let (mut next_uses, mut afterwards) = (vec![NEVER; graph.nodes.len()], Vec::new());
    for (time, &value) in order.iter().enumerate().rev() {
        let operands = &graph.nodes[value].operands;
        afterwards.push([0, 1, 2].map(|i| operands.get(i).map_or(NEVER, |&it| next_uses[it])));
        operands.iter().for_each(|&operand| next_uses[operand] = time);
    }
    let homes = graph.nodes.iter().map(|node| match node.operation {
        Operation::Input(address) => Some(address),
        _ => None,
    });
    let mut allocator = Allocator {
        holders: [None; 16],
        registers: vec![None; graph.nodes.len()],
        homes: homes.collect(),
        next_uses,
        needed: 0,
        spilled: 0,
        code: Vec::with_capacity(2 * order.len()),
    };
    for (&value, next_uses) in order.iter().zip(afterwards.into_iter().rev()) {
        allocator.emit(graph, value, hints[value], next_uses);
    }
    allocator.code
}

impl Allocator {
    fn emit(&mut self, graph: &Graph, value: Value, hints: Hints, next_uses: [usize; 3]) {
        let operands = &graph.nodes[value].operands[..];
        let held = operands.iter().filter_map(|&operand| self.registers[operand]);
        self.needed = held.fold(0, |needed, register| needed | 1 << register);
        for (i, &operand) in operands.iter().enumerate() {
            self.next_uses[operand] = next_uses[i];
            if hints.keeps(i) && next_uses[i] != NEVER {
                self.load(operand);
            }
        }
        let leaves = [0, 1, 2].map(|i| {
            let is_stored = operands.get(i).is_some_and(|&operand| self.homes[operand].is_some());
            next_uses[i] == NEVER || hints.drops(i) && is_stored
        });
        let instruction = match graph.nodes[value].operation {
            Operation::Input(_) => unreachable!("an input takes no instruction"),
            Operation::Output(to) => Instruction::copy(Memory(to), self.load(operands[0])),
            Operation::Add => self.sum("vaddpd", true, operands, leaves),
            Operation::Sub => self.sum("vsubpd", false, operands, leaves),
            Operation::Fused => {
                self.fused(["vfmadd231pd", "vfmadd213pd", "vfmadd132pd"], operands, leaves, hints)
            }
            Operation::FusedMinus => {
                self.fused(["vfmsub231pd", "vfmsub213pd", "vfmsub132pd"], operands, leaves, hints)
            }
        };
        self.code.push(instruction);
        for (i, &operand) in operands.iter().enumerate() {
            if let Some(register) = self.registers[operand].take_if(|_| leaves[i]) {
                self.holders[register] = None;
            }
            if let (Some(Address(Base::Scratch, slot)), NEVER) = (self.homes[operand], next_uses[i])
            {
                self.spilled &= !(1 << slot);
            }
        }
        if let Register(register) = instruction.target {
            (self.holders[register], self.registers[value]) = (Some(value), Some(register));
        }
    }

    fn sum(
        &mut self,
        name: &'static str,
        commutes: bool,
        operands: &[Value],
        leaves: [bool; 3],
    ) -> Instruction {
        let first = usize::from(commutes && self.registers[operands[0]].is_none());
        let (first, last) = (Some(self.load(operands[first])), self.find(operands[1 - first]));
        let left = (0..2).find_map(|i| self.registers[operands[i]].filter(|_| leaves[i]));
        let target = Register(left.unwrap_or_else(|| self.vacate()));
        Instruction { name, unit: Unit::Adder, target, first, last }
    }

    /// It overwrites one operand: best one that leaves, and next best one that must be loaded anyway.
    fn fused(
        &mut self,
        forms: [&'static str; 3],
        operands: &[Value],
        leaves: [bool; 3],
        hints: Hints,
    ) -> Instruction {
        let is_held = |i: usize| self.registers[operands[i]].is_some();
        let left = [2, 0, 1].into_iter().find(|&i| is_held(i) && leaves[i]);
        let lost = left.or([2, 1, 0].into_iter().find(|&i| !is_held(i))).unwrap_or(2);
        let mut others = [[1, 2], [0, 2], [0, 1]][lost];
        if !is_held(others[0]) && (is_held(others[1]) || hints.loads_later()) {
            others.reverse();
        }
        let first = Some(self.load(operands[others[0]]));
        let target = match left {
            Some(i) => self.find(operands[i]),
            None => Register(self.copy(operands[lost])),
        };
        let name = forms[[lost, others[1], others[0]].iter().take_while(|&&i| i != 2).count()];
        let last = self.find(operands[others[1]]);
        Instruction { name, unit: Unit::Multiplier, target, first, last }
    }

    fn find(&self, value: Value) -> Operand {
        let places = self.registers[value].map(Register).or(self.homes[value].map(Memory));
        places.expect("a value is kept until its last use")
    }

    fn load(&mut self, value: Value) -> Operand {
        if self.registers[value].is_none() {
            let register = self.copy(value);
            (self.holders[register], self.registers[value]) = (Some(value), Some(register));
        }
        self.find(value)
    }

    fn copy(&mut self, value: Value) -> usize {
        let register = self.vacate();
        self.code.push(Instruction::copy(Register(register), self.find(value)));
        register
    }

    /// A free register, or else that of the value which is needed latest.
    fn vacate(&mut self) -> usize {
        let distance = |&register: &usize| {
            let saving = |value: Value| self.homes[value].map_or(0, |_| STORE_SAVED);
            self.holders[register].map_or(usize::MAX, |it| self.next_uses[it] + saving(it))
        };
        let unneeded = (0..16).filter(|register| self.needed >> register & 1 == 0);
        let register = unneeded.max_by_key(distance).expect("a node needs four registers at most");
        self.needed |= 1 << register;
        if let Some(value) = self.holders[register].take() {
            self.registers[value] = None;
            if self.homes[value].is_none() {
                let slot = self.spilled.trailing_ones() as usize;
                assert!(slot < SCRATCH);
                let home = Address(Base::Scratch, slot);
                (self.spilled, self.homes[value]) = (self.spilled | 1 << slot, Some(home));
                self.code.push(Instruction::copy(Memory(home), Register(register)));
            }
        }
        register
    }
}

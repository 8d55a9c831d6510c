//! Gives a graph's live nodes registers, and writes them as instructions.

use serde::{Deserialize, Serialize};

use super::graph::{Graph, Id, NONE, Node, Value};
use super::operators::Operator;

/// What a node or an instruction does, with its operands `a` and `b` and its number `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    // Of integers.
    Add,
    Sub,
    Mul,
    And,
    Or,
    Xor,
    /// `(a >> n) & b`.
    Bits,
    Equal,
    Less,
    /// `a`, in a lane that fails if it is negative.
    Natural,
    // Of field elements.
    Input,
    ToField,
    FieldAdd,
    FieldSub,
    FieldMul,
    Invert,
    /// The operator `n`, lane by lane.
    Slow,
    // From field elements to integers.
    IsZero,
    Words,
    /// `(a >> n) & b`, of words.
    WordBits,
    // Hints.
    /// Makes `a` the argument or the result with the number `n`.
    Pass,
    Call,
    Passed,
    // Guards.
    AssertEqual,
    AssertFieldZero,
    // Only as instructions.
    Write,
    WriteField,
    /// Ends a routine, or the tape.
    Return,
    // Only as a node.
    Constant,
}

impl Code {
    /// In the order of their numbers.
    #[rustfmt::skip]
    const ALL: [Self; 29] = {
        use Code::*;
        [
            Add, Sub, Mul, And, Or, Xor, Bits, Equal, Less, Natural, Input, ToField, FieldAdd, FieldSub,
            FieldMul, Invert, Slow, IsZero, Words, WordBits, Pass, Call, Passed, AssertEqual,
            AssertFieldZero, Write, WriteField, Return, Constant,
        ]
    };
}

/// Its numbers are those of registers, but that `to` is an address in the witness for a write and
/// the node's `n` for a pass, and `a` is the node's `n` for an input, a call or what was passed.
pub struct Instruction {
    pub code: Code,
    pub n: u8,
    pub to: u32,
    pub a: u32,
    pub b: u32,
}

/// An instruction, as it is stored and run.
pub type Encoded = [u8; 14];

impl Instruction {
    fn encode(self, all: &mut Vec<u8>) {
        all.extend([self.code as u8, self.n]);
        all.extend([self.to, self.a, self.b].map(u32::to_le_bytes).as_flattened());
    }

    #[inline(always)]
    pub fn decode([code, n, rest @ ..]: &Encoded) -> Self {
        let word = |at: usize| u32::from_le_bytes(rest.as_chunks().0[at]);
        Self { code: Code::ALL[usize::from(*code)], n: *n, to: word(0), a: word(1), b: word(2) }
    }
}

// The files of registers.
pub const INTEGERS: usize = 0;
pub const FIELD: usize = 1;
pub const WORDS: usize = 2;
/// Arguments and results.
pub const PASSED: usize = 3;

/// All of a program but its instructions.
#[derive(Default, Serialize, Deserialize)]
pub struct Registers {
    pub counts: [u32; 4],
    pub integers: Vec<(u32, i64)>,
    pub constants: Vec<(u32, [u64; 4])>,
}

/// Each routine has registers of its own, and none calls itself.
#[derive(Default)]
pub struct Program {
    pub registers: Registers,
    pub instructions: Vec<u8>,
}

impl Registers {
    /// What they take with the widest kernel.
    pub fn bytes(&self) -> u64 {
        self.counts
            .iter()
            .zip([128, 640, 640, 640])
            .map(|(&count, each)| u64::from(count) * each)
            .sum()
    }
}

/// Each node's last reader, or itself, or `NONE` if it is dead.
fn last_readers(graph: &Graph, wires: &[Id]) -> Vec<Id> {
    let mut last = vec![NONE; graph.nodes.len()];
    wires.iter().chain(&graph.guards).for_each(|&id| last[id as usize] = id);
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        let is_live = last[id] != NONE;
        for operand in [node.a, node.b].into_iter().filter(|&it| is_live && it != NONE) {
            let last = &mut last[operand as usize];
            *last = if *last == NONE { id as Id } else { (*last).max(id as Id) };
        }
    }
    last
}

fn work(graph: &Graph, node: &Node) -> u64 {
    match node.code {
        Code::Slow => {
            let b = graph.constant(node.b).and_then(Value::known);
            200 + Operator::ALL[node.n as usize].work(b)
        }
        Code::Invert => Operator::Invert.work(None),
        Code::FieldMul | Code::ToField | Code::Words => 70,
        _ => 12,
    }
}

impl Program {
    /// Appends a routine, or the tape's own code. Returns the number of its first instruction, and
    /// its work for one lane by itself and without its hints, in Wasmtime's instructions.
    pub fn add(&mut self, graph: &Graph, wires: &[Id]) -> (usize, u64) {
        let (last, nodes) = (last_readers(graph, wires), &graph.nodes);
        let Self { registers: all, instructions } = self;
        let (start, mut total) = (instructions.len() / size_of::<Encoded>(), 0);
        let mut writes = Vec::from_iter(wires.iter().copied().zip(0..));
        writes.sort_unstable();
        let mut writes = writes.into_iter().peekable();
        let (mut registers, mut free) = (vec![NONE; nodes.len()], [const { Vec::new() }; 3]);
        let file = |id: Id| match nodes[id as usize].code {
            Code::Words => WORDS,
            _ if graph.is_integer(id) => INTEGERS,
            _ => FIELD,
        };
        for (id, node) in (0..).zip(nodes).filter(|&(id, _)| last[id as usize] != NONE) {
            let (constant, own) = (graph.constant(id), file(id));
            let reused = if constant.is_some() { None } else { free[own].pop() };
            let to = reused.unwrap_or(all.counts[own]);
            all.counts[own] += u32::from(reused.is_none());
            registers[id as usize] = to;
            let [a, b] = [node.a, node.b].map(|it| *registers.get(it as usize).unwrap_or(&0));
            match constant {
                Some(Value::Small(x)) => all.integers.push((to, x)),
                Some(Value::Large(x)) => all.constants.push((to, x.0)),
                _ => {
                    let is_numbered = matches!(node.code, Code::Input | Code::Call | Code::Passed);
                    let (code, a) = (node.code, if is_numbered { node.n } else { a });
                    if matches!(code, Code::Pass | Code::Passed) {
                        all.counts[PASSED] = all.counts[PASSED].max(node.n + 1);
                    }
                    let to = if code == Code::Pass { node.n } else { to };
                    Instruction { code, n: node.n as u8, to, a, b }.encode(instructions);
                    total += work(graph, node);
                }
            }
            while let Some((_, address)) = writes.next_if(|write| write.0 == id) {
                let (code, work) =
                    if own == FIELD { (Code::WriteField, 70) } else { (Code::Write, 20) };
                Instruction { code, n: 0, to: address, a: to, b: 0 }.encode(instructions);
                total += work;
            }
            for done in [id, node.a, if node.b == node.a { NONE } else { node.b }] {
                if done != NONE && last[done as usize] == id && graph.constant(done).is_none() {
                    free[file(done)].push(registers[done as usize]);
                }
            }
        }
        Instruction { code: Code::Return, n: 0, to: 0, a: 0, b: 0 }.encode(instructions);
        (start, total)
    }
}

//! Runs a calculator's code on values that may be unknown. Addresses and counters are worked out, and
//! operations on unknown elements are recorded in the graph.

use super::code::{Action, END, Function, MAX_FOLDED};
use super::graph::{Graph, Value};
use super::hints::Library;
use super::memory::{ELEMENT, Memory};
use super::module::Module;
use super::runtime::Builtin;
use super::{Traced, ensure};
use crate::Wanted;

/// Of calls and arms together.
const MAX_DEPTH: usize = 128;
const WORK_A_STEP: u64 = 8;
/// In a local that the arms of an `if` have left different.
pub const UNSET: u64 = 0xdead_beef_dead_beef;

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    /// At the step where the arms meet.
    Joined,
    Returned,
    /// The lanes that come here are left to the WebAssembly.
    Failed,
}

/// What has been done, or may be.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Effort {
    /// About as many of Wasmtime's instructions as take the same time.
    pub work: u64,
    /// At least the fuel of circom's own functions.
    pub fuel: u64,
}

impl Effort {
    /// At least the fuel of all that was done.
    #[inline(always)]
    pub fn all_fuel(self) -> u64 {
        self.fuel + self.work * (MAX_FOLDED / WORK_A_STEP)
    }

    #[inline(always)]
    pub fn is_within(self, allowed: Self) -> bool {
        self.work <= allowed.work && self.all_fuel() <= allowed.fuel
    }
}

/// A function that is running. Its locals are on the stack from `base` on, below its operands.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub function: &'a Function,
    pub base: usize,
}

pub struct Machine<'a> {
    pub module: &'a Module,
    pub memory: Memory,
    pub stack: Vec<u64>,
    pub graph: Graph,
    pub spent: Effort,
    pub allowed: Effort,
    /// Only for hints. A trace goes on though nobody waits for it.
    pub wanted: Option<&'a Wanted>,
    pub depth: usize,
    /// Within the function of circom that is being tried.
    pub forks: usize,
    pub library: Library,
}

impl<'a> Machine<'a> {
    pub fn new(module: &'a Module, memory: Memory, graph: Graph, allowed: Effort) -> Self {
        let (stack, spent, library) = Default::default();
        let (wanted, depth, forks) = (None, 0, 0);
        Self { module, memory, stack, graph, spent, allowed, wanted, depth, forks, library }
    }

    #[inline(always)]
    pub fn pop(&mut self) -> u64 {
        self.stack.pop().expect("the module is valid")
    }

    #[inline(always)]
    fn change(&mut self, apply: impl FnOnce(u64) -> u64) {
        let last = self.stack.last_mut().expect("the module is valid");
        *last = apply(*last);
    }

    /// The WebAssembly must have had the fuel, or a tape would succeed where it fails.
    #[inline(always)]
    pub fn check_effort(&self) -> Traced<()> {
        ensure(self.wanted.is_none_or(Wanted::is_still), "nobody waits for it")?;
        ensure(self.graph.has_room(), "it has too many operations")?;
        ensure(self.spent.is_within(self.allowed), "it runs too long")
    }

    pub fn function(&self, index: u32) -> Traced<&'a Function> {
        let function = self.module.functions.get(index as usize).and_then(Option::as_ref);
        function.ok_or("a function has code that circom does not write")
    }

    /// Takes the parameters from the stack, and leaves the result.
    pub fn enter(&mut self, function: &'a Function) -> Traced<End> {
        let base = self.stack.len() - function.parameters;
        self.stack.resize(base + function.locals, 0);
        self.spent.work += function.locals as u64;
        self.deeper(Frame { function, base }, 0, END)
    }

    pub fn deeper(&mut self, frame: Frame<'a>, start: u32, join: u32) -> Traced<End> {
        ensure(self.depth < MAX_DEPTH, "it is nested too deep")?;
        self.check_effort()?;
        self.depth += 1;
        let end = self.run(frame, start, join);
        self.depth -= 1;
        end
    }

    fn run(&mut self, frame: Frame<'a>, mut at: u32, join: u32) -> Traced<End> {
        let Frame { function, base } = frame;
        let add = |a: u64, b: u32| u64::from(b.wrapping_add(a as u32));
        while at != join {
            let step = &function.steps[at as usize];
            (at, self.spent.work) = (at + 1, self.spent.work + WORK_A_STEP);
            let local = |index: u32| match self.stack[base + index as usize] {
                UNSET => Err("it reads a local that depends on the inputs"),
                value => Ok(value),
            };
            match *step {
                Action::Const(x) => self.stack.push(x),
                Action::Get(index) => self.stack.push(local(index)?),
                Action::Sum(index, x) => self.stack.push(add(local(index)?, x)),
                Action::Set(index) => self.stack[base + index as usize] = self.pop(),
                Action::Tee(index) => {
                    self.stack[base + index as usize] = self.stack[self.stack.len() - 1]
                }
                Action::Plus(x) => self.change(|a| add(a, x)),
                Action::Index(size, index) => {
                    let first = local(index)?;
                    self.change(|a| add(first, size.wrapping_mul(a as u32)));
                }
                Action::Add | Action::Sub | Action::Mul | Action::Binary(_) => {
                    let b = self.pop();
                    self.change(|a| match step {
                        Action::Binary(apply) => apply(a, b),
                        Action::Add => add(a, b as u32),
                        Action::Sub => add(a, (b as u32).wrapping_neg()),
                        _ => (a as u32).wrapping_mul(b as u32).into(),
                    });
                }
                Action::IsZero => self.change(|a| (a == 0).into()),
                Action::Load { offset, bytes } => {
                    let from = self.pop() as usize + offset as usize;
                    self.stack.push(match bytes {
                        4 => self.memory.load(from, 4)?,
                        _ => self.memory.load(from, bytes.into())?,
                    });
                }
                Action::Store { offset, bytes } => {
                    let (value, to) = (self.pop() as u32, self.pop() as usize + offset as usize);
                    self.memory.store(to, bytes.into(), value)?;
                }
                Action::Fill { local: index, offset, from, count } => {
                    let to = add(local(index.into())?, offset) as usize;
                    self.charge_elements(count.into())?;
                    self.memory.fill(to, from as usize, count.into())?;
                }
                Action::CopyArray { count, to, from } => {
                    let [len, first, second] = [local(count)?, local(to)?, local(from)?];
                    self.charge_elements(len)?;
                    self.memory.copy_many(first as usize, second as usize, len as usize)?;
                    let bytes = (len * ELEMENT as u64) as u32;
                    for (index, value) in
                        [(count, 0), (to, add(first, bytes)), (from, add(second, bytes))]
                    {
                        self.stack[base + index as usize] = value;
                    }
                    self.stack.push(0);
                }
                Action::Drop => _ = self.pop(),
                Action::Jump(to) => at = self.check_effort().and(Ok(to))?,
                Action::JumpIf(to) if self.pop() != 0 => at = self.check_effort().and(Ok(to))?,
                Action::If { otherwise, .. } if self.pop() == 0 => at = otherwise,
                Action::JumpIf(_) | Action::If { .. } => {}
                Action::Builtin(Builtin::IsTrue) => {
                    let from = self.pop() as usize;
                    match self.memory.get(from)? {
                        Value::Small(x) => self.stack.push((x != 0).into()),
                        Value::Large(_) => self.stack.push(1),
                        unknown => match self.branch(frame, unknown, &mut at)? {
                            End::Joined => {}
                            end => return Ok(end),
                        },
                    }
                    self.spent.fuel += Builtin::IsTrue.fuel();
                }
                Action::Builtin(builtin) if self.builtin(builtin)? == End::Failed => {
                    return Ok(End::Failed);
                }
                Action::Call(index) if self.call(index)? == End::Failed => return Ok(End::Failed),
                Action::Builtin(_) | Action::Call(_) => {}
                Action::CallIndirect(kind) => {
                    let index = self.module.table.get(self.pop() as usize).ok_or("it traps")?;
                    let function = self.function(*index)?;
                    ensure(function.kind == kind, "it traps")?;
                    if self.enter(function)? == End::Failed {
                        return Ok(End::Failed);
                    }
                }
                Action::Return => {
                    self.stack.drain(base..self.stack.len() - function.results);
                    return Ok(End::Returned);
                }
            }
        }
        Ok(End::Joined)
    }
}

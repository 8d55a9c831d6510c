//! A function of circom that is not traced in its place is a *hint*, which the tape calls.
//!
//! It runs on a machine of its own, at its own addresses, with only the constants and its arguments
//! set. So it can read nothing that the tape has not worked out, and write nothing that the trace relies on.
//! If its loops and indices are the same for all inputs, that machine traces it once into a *routine*,
//! which runs in all lanes and serves every call like it. Otherwise it is interpreted, lane by lane.

use std::collections::{HashMap, HashSet};

use ark_ff::BigInt;
use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;

use super::code::Function;
use super::graph::{Graph, Signs, Value};
use super::machine::{Effort, End, Machine};
use super::memory::{ELEMENT, Fence, Memory};
use super::module::Module;
use super::operators::Number;
use super::program::Program;
use super::{BYTES_A_NODE, Traced, ensure};
use crate::Wanted;

/// Of one call's arguments, and of its results.
const MAX_ELEMENTS: usize = 1 << 16;
const WORK_AN_ELEMENT: u64 = 40;
/// Of setting up a routine's machine, beside that for the circuit's constants.
const WORK_A_MACHINE: u64 = 1 << 18;

/// How a call is carried out.
#[derive(Serialize, Deserialize)]
pub enum Hint {
    Interpreted(Call),
    Routine {
        /// The number of its first instruction.
        start: usize,
        /// For one lane, without the hints that it calls.
        effort: Effort,
    },
}

/// All that a function can see, but for the values that are given.
#[derive(Serialize, Deserialize)]
pub struct Call {
    function: u32,
    fence: Fence,
    /// Of the memory, at least.
    size: usize,
    depth: usize,
    arguments: Vec<Element>,
}

/// An argument or a result.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Element {
    Unset,
    Small(i64),
    Large([u64; 4]),
    /// It is known only when the tape runs.
    Given,
}

/// What the machines of one trace share.
#[derive(Default)]
pub struct Library {
    pub hints: Vec<Hint>,
    /// The routines so far.
    pub program: Program,
    /// What is left for tracing more of them.
    routines_work: u64,
    /// Each hint's number and results, by the digest of its call.
    known: HashMap<Digest, (u32, Vec<Element>)>,
    /// The functions that could not be traced in their place, and those that gave no routine either.
    hinted: HashSet<u32>,
    interpreted: HashSet<u32>,
}

impl Library {
    pub fn new(routines_work: u64) -> Self {
        Self { routines_work, ..Self::default() }
    }
}

impl Element {
    fn of(value: Option<Value>) -> Self {
        match value {
            None => Self::Unset,
            Some(Value::Small(x)) => Self::Small(x),
            Some(Value::Large(x)) => Self::Large(x.0),
            Some(Value::Node(_)) => Self::Given,
        }
    }

    fn value(self, given: impl FnOnce() -> Value) -> Option<Value> {
        match self {
            Self::Unset => None,
            Self::Small(x) => Some(Value::Small(x)),
            Self::Large(x) => Some(Value::Large(BigInt(x))),
            Self::Given => Some(given()),
        }
    }
}

impl Call {
    /// How many of its arguments the tape gives.
    pub fn given(&self) -> usize {
        self.arguments.iter().filter(|&&it| it == Element::Given).count()
    }
}

fn unknown(values: &[Option<Value>]) -> Vec<Value> {
    values.iter().flatten().copied().filter(|it| matches!(it, Value::Node(_))).collect()
}

impl<'a> Machine<'a> {
    /// A function of circom takes the address and the number of its results, and gives 0. Its
    /// arguments have just been written above the stack.
    pub fn call(&mut self, index: u32) -> Traced<End> {
        let (function, written) = (self.function(index)?, self.memory.written);
        if (function.parameters, function.results) != (2, 1)
            || self.memory.fence.is_some()
            || self.graph.nodes.is_empty()
        {
            return self.enter(function);
        }
        let frame = self.memory.top()?;
        let places = (frame..written).step_by(ELEMENT).take(MAX_ELEMENTS);
        let arguments = places.map(|at| self.memory.peek(at)).collect::<Traced<Vec<_>>>()?;
        self.spent.work += WORK_AN_ELEMENT * arguments.len() as u64;
        let given = unknown(&arguments);
        if given.is_empty() {
            return self.enter(function);
        }
        let [to, count] = self.stack.last_chunk().expect("it is valid").map(|it| it as usize);
        let fence = Fence { results: to..to + count * ELEMENT, frame };
        if !self.library.hinted.contains(&index)
            && let Some(end) = self.attempt(function, &fence)?
        {
            return Ok(end);
        }
        ensure(count <= MAX_ELEMENTS && fence.results.end <= frame, "a result is misplaced")?;
        self.library.hinted.insert(index);
        self.spent.work += self.memory.forget(frame)? + WORK_AN_ELEMENT * count as u64;
        let (size, depth, places) = (self.memory.size, self.depth, fence.results.clone());
        let arguments = arguments.into_iter().map(Element::of).collect();
        let (number, results) = self.hint(Call { function: index, fence, size, depth, arguments });
        let (call, mut taken) = (self.graph.call(number, &given), 0..);
        for (at, result) in places.step_by(ELEMENT).zip(results) {
            let value = result.value(|| self.graph.passed(Some(call), &mut taken));
            self.memory.set_or_unset(at, value)?;
        }
        self.stack.splice(self.stack.len() - 2.., [0]);
        self.check_effort().and(Ok(End::Returned))
    }

    /// Traces the function. If that fails, all is as before, but within the fence.
    fn attempt(&mut self, function: &'a Function, fence: &Fence) -> Traced<Option<End>> {
        let (stack, guards, size) = (self.stack.clone(), self.graph.guards.len(), self.memory.size);
        self.spent.work += stack.len() as u64;
        (self.memory.fence, self.memory.has_left_fence, self.forks) =
            (Some(fence.clone()), false, 0);
        let end = self.enter(function);
        self.memory.fence = None;
        if end.is_err() && !self.memory.has_left_fence {
            (self.stack, self.memory.size) = (stack, size);
            self.graph.guards.truncate(guards);
            return self.memory.store(0, 4, fence.frame as u32).and(Ok(None));
        }
        end.map(Some)
    }

    /// The number of the hint for this call, and its results.
    fn hint(&mut self, call: Call) -> (u32, Vec<Element>) {
        let name = Digest::of(&postcard::to_stdvec(&call).expect("it is plain data"));
        if let Some(known) = self.library.known.get(&name) {
            return known.clone();
        }
        let is_tried = !self.library.interpreted.contains(&call.function);
        let (hint, results) =
            is_tried.then(|| self.routine(&call).ok()).flatten().unwrap_or_else(|| {
                self.library.interpreted.insert(call.function);
                self.graph.reserve(call.arguments.len());
                let results = vec![Element::Given; call.fence.results.len() / ELEMENT];
                (Hint::Interpreted(call), results)
            });
        self.graph.reserve(1 + results.len());
        let known = (self.library.hints.len() as u32, results);
        self.library.hints.push(hint);
        self.library.known.insert(name, known.clone());
        known
    }

    fn routine(&mut self, call: &Call) -> Traced<(Hint, Vec<Element>)> {
        let (module, work) = (self.module, self.library.routines_work);
        let for_memory = (Memory::most_bytes(module) + call.size as u64).div_ceil(BYTES_A_NODE);
        let room = self.graph.free().checked_sub(for_memory as usize).ok_or("it is too large")?;
        let setting_up = WORK_A_MACHINE + WORK_AN_ELEMENT * module.constants.len() as u64 / 8;
        let allowed = work.checked_sub(setting_up).ok_or("it runs too long")?;
        let (graph, allowed) =
            (Graph::new(room, Signs::Any), Effort { work: allowed, ..self.allowed });
        let mut it = Machine::new(module, Memory::of_constants(module)?, graph, allowed);
        it.library = std::mem::take(&mut self.library);
        it.library.routines_work = allowed.work;

        let mut taken = 0..;
        let results = it.apart(call, |graph| graph.passed(None, &mut taken));
        self.library = it.library;
        self.library.routines_work = self.library.routines_work.saturating_sub(it.spent.work);
        if self.memory.floor.frame > 0 {
            // This machine traces a routine too, and both draw on one allowance.
            self.allowed.work = self.allowed.work.saturating_sub(work - self.library.routines_work);
        }
        self.graph.reserve(room - it.graph.room);
        let results = results?;
        it.graph.give_back(&unknown(&results));
        self.graph.reserve(it.graph.nodes.len() / 2);
        let (start, work) = self.library.program.add(&it.graph, &[]);
        let effort = Effort { work, fuel: it.spent.all_fuel() };
        Ok((Hint::Routine { start, effort }, results.into_iter().map(Element::of).collect()))
    }

    /// Makes the call on a machine that has only the constants, and gives its results.
    fn apart(
        &mut self,
        call: &Call,
        mut given: impl FnMut(&mut Graph) -> Value,
    ) -> Traced<Vec<Option<Value>>> {
        let Fence { results, frame } = call.fence.clone();
        (self.depth, self.memory.size, self.memory.floor) = (call.depth, 0, call.fence.clone());
        self.memory.grow(call.size)?;
        self.memory.store(0, 4, frame as u32)?;
        for (at, argument) in (frame..).step_by(ELEMENT).zip(&call.arguments) {
            if let Some(value) = argument.value(|| given(&mut self.graph)) {
                self.memory.set(at, value)?;
            }
        }
        self.stack = vec![results.start as u64, (results.len() / ELEMENT) as u64];
        let end = self.enter(self.function(call.function)?)?;
        self.check_effort()?;
        let is_tidy = self.stack == [0] && self.memory.top()? == frame;
        ensure(end == End::Returned && is_tidy, "it fails")?;
        results.step_by(ELEMENT).map(|at| self.memory.peek(at)).collect()
    }
}

/// Runs the hints that have no routine.
pub struct Interpreter<'a> {
    module: &'a Module,
    allowed: Effort,
    wanted: &'a Wanted,
    /// It is made anew after a failure, which may leave anything behind.
    machine: Option<Machine<'a>>,
}

impl<'a> Interpreter<'a> {
    /// Each lane is `allowed` so much for all its hints. They fail once they are no longer `wanted`.
    pub fn new(module: &'a Module, allowed: Effort, wanted: &'a Wanted) -> Self {
        Self { module, allowed, wanted, machine: None }
    }

    /// The results, of which some may be unset. It adds to what the lane has `spent`.
    pub fn run(
        &mut self,
        call: &Call,
        mut given: impl Iterator<Item = Number>,
        spent: &mut Effort,
    ) -> Traced<Vec<Option<Number>>> {
        let Self { module, allowed, .. } = *self;
        let mut it = match self.machine.take() {
            Some(machine) => machine,
            None => Machine::new(
                module,
                Memory::of_constants(module)?,
                Graph::new(0, Signs::Any),
                allowed,
            ),
        };
        (it.wanted, it.spent) = (Some(self.wanted), *spent);
        let values =
            it.apart(call, |_| Value::of(given.next().expect("the tape gives them all")))?;
        let mut results = call.fence.results.clone().step_by(ELEMENT);
        results.try_for_each(|at| it.memory.set_or_unset(at, None))?;
        it.spent.work += WORK_AN_ELEMENT * (call.arguments.len() + values.len()) as u64;
        it.spent.work += it.memory.forget(call.fence.frame)?;
        (*spent, self.machine) = (it.spent, Some(it));
        Ok(values.into_iter().map(|it| it.and_then(Value::known)).collect())
    }
}

//! A function of circom whose loops or indices depend on the inputs is a *hint*: the tape calls it for
//! each lane by itself.
//!
//! It runs on the tracer's machine, at its own addresses, with only the constants and its arguments
//! set. So it can read nothing that the tape has not worked out, and write nothing that the trace relies on.

use serde::{Deserialize, Serialize};

use super::code::Function;
use super::graph::{Graph, Signs, Value};
use super::machine::{Effort, End, Machine};
use super::memory::{ELEMENT, Fence, Memory};
use super::module::Module;
use super::operators::Number;
use super::{Traced, ensure};
use crate::Wanted;

/// Of one call's arguments, and of its results.
const MAX_ELEMENTS: usize = 1 << 16;
const WORK_AN_ELEMENT: u64 = 40;

/// One call.
#[derive(Serialize, Deserialize)]
pub struct Hint {
    function: u32,
    fence: Fence,
    /// Of the memory, at least.
    size: usize,
    depth: usize,
    arguments: Vec<Argument>,
}

#[derive(Serialize, Deserialize)]
enum Argument {
    Unset,
    Small(i64),
    /// The next one that the tape gives.
    Given,
}

impl<'a> Machine<'a> {
    /// A function of circom takes the address and the number of its results, and gives 0. Its
    /// arguments have just been written above the stack.
    pub fn call(&mut self, index: u32) -> Traced<End> {
        let (function, written) = (self.function(index)?, self.memory.written);
        if (function.parameters, function.results) != (2, 1) || self.memory.fence.is_some() {
            return self.enter(function);
        }
        let frame = self.memory.top()?;
        let places = (frame..written).step_by(ELEMENT).take(MAX_ELEMENTS);
        let arguments = places.map(|at| self.memory.peek(at)).collect::<Traced<Vec<_>>>()?;
        self.spent.work += WORK_AN_ELEMENT * arguments.len() as u64;
        if !arguments.iter().any(|it| matches!(it, Some(Value::Node(_)))) {
            return self.enter(function);
        }
        let [to, count] = self.stack.last_chunk().expect("it is valid").map(|it| it as usize);
        let fence = Fence { results: to..to + count * ELEMENT, frame };
        if !self.hinted.contains(&index)
            && let Some(end) = self.attempt(function, &fence)?
        {
            return Ok(end);
        }
        ensure(count <= MAX_ELEMENTS && fence.results.end <= frame, "a result is misplaced")?;
        self.hinted.insert(index);
        self.spent.work += self.memory.forget(frame)? + WORK_AN_ELEMENT * count as u64;
        let is_given = |value: &Value| !matches!(value, Value::Small(_));
        let given = Vec::from_iter(arguments.iter().flatten().copied().filter(is_given));
        let results = self.graph.hint(self.hints.len() as u32, &given, count as u32);
        let mut places = fence.results.clone().step_by(ELEMENT).zip(results);
        places.try_for_each(|(at, result)| self.memory.set(at, result))?;
        let arguments = Vec::from_iter(arguments.into_iter().map(|it| match it {
            None => Argument::Unset,
            Some(Value::Small(x)) => Argument::Small(x),
            Some(_) => Argument::Given,
        }));
        self.graph.reserve(arguments.len());
        let (size, depth) = (self.memory.size, self.depth);
        self.hints.push(Hint { function: index, fence, size, depth, arguments });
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
}

/// Runs the hints of a tape.
pub struct Hints<'a> {
    module: &'a Module,
    allowed: Effort,
    wanted: &'a Wanted,
    /// It is made anew after a failure, which may leave anything behind.
    machine: Option<Machine<'a>>,
}

impl<'a> Hints<'a> {
    /// Each lane is `allowed` so much for all its hints. They fail once they are no longer `wanted`.
    pub fn new(module: &'a Module, allowed: Effort, wanted: &'a Wanted) -> Self {
        Self { module, allowed, wanted, machine: None }
    }

    /// The results, of which some may be unset. It adds to what the lane has `spent`.
    pub fn run(
        &mut self,
        hint: &Hint,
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
        it.wanted = Some(self.wanted);
        let Fence { results, frame } = hint.fence.clone();
        (it.spent, it.depth, it.memory.size) = (*spent, hint.depth, 0);
        it.memory.grow(hint.size)?;
        it.memory.fence = Some(hint.fence.clone());
        it.memory.store(0, 4, frame as u32)?;
        for (at, argument) in (frame..).step_by(ELEMENT).zip(&hint.arguments) {
            match *argument {
                Argument::Unset => {}
                Argument::Small(x) => it.memory.set(at, Value::Small(x))?,
                Argument::Given => it.memory.set(at, Value::of(given.next().ok_or("too few")?))?,
            }
        }
        it.stack = vec![results.start as u64, (results.len() / ELEMENT) as u64];
        let end = it.enter(it.function(hint.function)?)?;
        it.check_effort()?;
        let is_tidy = it.stack == [0] && it.memory.top()? == frame && !it.memory.has_left_fence;
        ensure(end == End::Returned && is_tidy, "it fails")?;
        let values = results
            .clone()
            .step_by(ELEMENT)
            .map(|at| Ok(it.memory.peek(at)?.and_then(Value::known)));
        let values = values.collect::<Traced<Vec<_>>>()?;
        results.step_by(ELEMENT).try_for_each(|at| it.memory.set_or_unset(at, None))?;
        it.spent.work += WORK_AN_ELEMENT * (hint.arguments.len() + values.len()) as u64;
        it.spent.work += it.memory.forget(frame)?;
        (*spent, self.machine) = (it.spent, Some(it));
        Ok(values)
    }
}

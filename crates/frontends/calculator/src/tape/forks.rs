//! Branches on unknown values. Both arms of an `if` are run, and what they leave is merged. An arm
//! that fails becomes a guard, which is always sound: its lanes are left to the WebAssembly.

use super::code::Action;
use super::graph::Value;
use super::machine::{End, Frame, Machine, UNSET};
use super::memory::Cell;
use super::operators::Operator;
use super::runtime::Builtin;
use super::{Traced, ensure};

/// A function of circom that has more is quicker as a hint, which takes only one arm of each.
const MAX_FORKS_A_CALL: usize = 64;
const WORK_A_CELL: u64 = 200;

/// What an arm left.
struct Arm {
    end: End,
    /// In the order of their addresses.
    cells: Vec<Cell>,
    /// From the frame's base on.
    stack: Vec<u64>,
    top: usize,
    size: usize,
}

fn place(cell: &Cell) -> (usize, usize) {
    (cell.at, cell.len)
}

impl<'a> Machine<'a> {
    /// Takes the branch that tests `value`, from the step `at`. If it joins, `at` is where to go on.
    pub fn branch(&mut self, frame: Frame<'a>, value: Value, at: &mut u32) -> Traced<End> {
        use Action::*;
        let mut truth = self.graph.truth(value);
        if let IsZero = frame.function.steps[*at as usize] {
            (truth, *at) = (self.graph.not(truth), *at + 1);
        }
        let (steps, opposite) = (&frame.function.steps[*at as usize..], self.graph.not(truth));
        *at += 1;
        match *steps {
            // circom compares arrays in a loop, which it leaves at the first difference.
            [JumpIf(_), Get(_), Const(1), Sub, Tee(_), IsZero, JumpIf(_), ..] => {}
            [If { otherwise, .. }, Builtin(self::Builtin::Fail), ..] => *at = otherwise,
            [If { otherwise, join }, ..] => {
                let starts = [std::mem::replace(at, join), otherwise];
                return self.fork(frame, [truth, opposite], starts, join);
            }
            _ => return Err("a loop depends on the inputs"),
        }
        self.graph.require(opposite);
        Ok(End::Joined)
    }

    fn fork(
        &mut self,
        frame: Frame<'a>,
        truths: [Value; 2],
        starts: [u32; 2],
        join: u32,
    ) -> Traced<End> {
        self.forks += 1;
        let is_tried = self.memory.fence.is_some();
        ensure(!is_tried || self.forks <= MAX_FORKS_A_CALL, "it branches too often")?;
        let yes = self.arm(frame, truths[0], starts[0], join)?;
        let no = self.arm(frame, truths[1], starts[1], join)?;
        self.stack.truncate(frame.base);
        if yes.end == End::Failed || no.end == End::Failed {
            let (truth, arm) =
                if no.end == End::Failed { (truths[0], yes) } else { (truths[1], no) };
            self.graph.require(truth);
            self.memory.size = arm.size;
            arm.cells.iter().try_for_each(|cell| self.memory.write(cell))?;
            self.stack.extend(arm.stack);
            return Ok(arm.end);
        }
        let locals = if yes.end == End::Joined { frame.function.locals } else { 0 };
        let is_alike = yes.end == no.end && yes.stack[locals..] == no.stack[locals..];
        ensure(is_alike, "the arms of a branch end differently")?;
        let both = yes.stack.iter().zip(&no.stack);
        self.stack.extend(both.map(|(&yes, &no)| if yes == no { yes } else { UNSET }));
        self.memory.size = yes.size.min(no.size);
        self.merge(truths[0], &yes, &no).and(Ok(yes.end))
    }

    /// Runs an arm, and takes back what it did. Above the top of the stack, nothing stays set.
    fn arm(&mut self, frame: Frame<'a>, truth: Value, start: u32, join: u32) -> Traced<Arm> {
        let (path, top, size) = (self.graph.path, self.memory.top()?, self.memory.size);
        let (stack, noted) = (self.stack[frame.base..].to_vec(), self.memory.undo.len());
        let outer = std::mem::replace(&mut self.memory.noted_below, top);
        self.graph.path = self.graph.apply(Operator::And, path, truth);
        let end = self.deeper(frame, start, join);
        let undo = self.memory.undo.split_off(noted);
        let mut cells = Vec::from_iter(undo.iter().map(|it| self.memory.cell(it.at, it.len)));
        cells.sort_unstable_by_key(place);
        cells.dedup_by_key(|it| place(it));
        let left = (self.memory.top(), std::mem::replace(&mut self.memory.size, size));
        undo.iter().rev().for_each(|cell| self.memory.restore(cell));
        (self.graph.path, self.memory.noted_below) = (path, outer);
        self.spent.work += self.memory.forget(top)? + WORK_A_CELL * undo.len() as u64;
        let (end, own) = (end?, self.stack.split_off(frame.base));
        self.stack.extend(stack);
        Ok(Arm { end, cells, stack: own, top: left.0?, size: left.1 })
    }

    fn merge(&mut self, truth: Value, yes: &Arm, no: &Arm) -> Traced<()> {
        let mut places = Vec::from_iter(yes.cells.iter().chain(&no.cells).map(place));
        places.sort_unstable();
        places.dedup();
        let overlaps = places.windows(2).any(|two| two[0].0 + two[0].1 > two[1].0);
        ensure(!overlaps, "elements overlap")?;
        for (at, len) in places {
            let [a, b] =
                [yes, no].map(|arm| match arm.cells.binary_search_by_key(&(at, len), place) {
                    Ok(found) => arm.cells[found],
                    Err(_) => self.memory.cell(at, len),
                });
            match a.value().zip(b.value()) {
                _ if a == b => self.memory.write(&a)?,
                // The frame of a function that has returned is not worth merging.
                Some((a, b)) if at < yes.top => {
                    let merged = self.graph.select(truth, a, b);
                    self.memory.set(at, merged)?;
                }
                _ => self.memory.write(&a.unset())?,
            }
        }
        Ok(())
    }
}

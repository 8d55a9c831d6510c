//! What circom's own functions do to the machine.

use ark_ff::BigInteger;

use super::graph::Value;
use super::machine::{End, Machine};
use super::memory::are_apart;
use super::operators::Operator;
use super::runtime::Builtin;
use super::{Traced, ensure};

const WORK_A_BUILTIN: u64 = 24;
const WORK_AN_ELEMENT: u64 = 6;
const FUEL_AN_ELEMENT: u64 = 80;

/// At least what circom's function takes beyond the usual, by its operands where they are known.
fn fuel(operator: Operator, a: Value, b: Value) -> u64 {
    use Operator::*;
    match operator {
        // Each round of its long division gains as many bits as the divisor has, up to 24.
        Quotient | Remainder if b.known().is_some_and(|it| it.num_bits() > 24) => 1 << 14,
        Quotient | Remainder if matches!(a, Value::Small(0..)) => 1 << 16,
        Quotient | Remainder | Pow => 1 << 19,
        Invert => 1 << 16,
        Shl | Shr => 1 << 11,
        _ => 0,
    }
}

impl Builtin {
    /// At least its fuel, with its operands in their dearest forms. A change of form takes up to 500.
    #[inline(always)]
    pub fn fuel(self) -> u64 {
        use Operator::{Add, Mul, Sub};
        match self {
            Self::Copy | Self::CopyMany | Self::CopyLong | Self::IsTrue | Self::Reserve => 64,
            Self::Binary(Add | Sub | Mul) | Self::ToInt | Self::Normalize => 1000,
            _ => 2000,
        }
    }
}

impl Machine<'_> {
    #[inline(always)]
    pub fn builtin(&mut self, builtin: Builtin) -> Traced<End> {
        self.spent.fuel += builtin.fuel();
        self.spent.work += WORK_A_BUILTIN;
        let last = match builtin {
            Builtin::Fail => return Ok(End::Failed),
            Builtin::Log => return Ok(End::Returned),
            _ => self.pop() as usize,
        };
        match builtin {
            Builtin::Copy | Builtin::Accept => {
                let to = self.pop() as usize;
                let is_sound =
                    builtin == Builtin::Copy || (to != last && self.memory.is_normal(last)?);
                ensure(is_sound, "an input is misplaced")?;
                self.memory.copy(to, last)?;
            }
            Builtin::CopyMany => {
                let (from, to) = (self.pop() as usize, self.pop() as usize);
                self.charge_elements(last as u64)?;
                self.memory.copy_many(to, from, last)?;
            }
            Builtin::CopyLong => {
                let [from, to] = [self.pop() as usize, last].map(|it| it.saturating_sub(8));
                let are_normal = self.memory.is_normal(from)? && self.memory.is_normal(to)?;
                ensure(are_normal && are_apart(to, from), "it copies a part of an element")?;
                let value = self.memory.peek(from)?.ok_or("it copies a part of an element")?;
                self.memory.set_normal(to, value)?;
            }
            Builtin::ToInt => match self.memory.get(last)? {
                Value::Small(x) => self.stack.push((x as u32).into()),
                _ => return Err("an index depends on the inputs"),
            },
            Builtin::Normalize => {
                let value = self.memory.get(last)?;
                self.memory.set_normal(last, value)?;
            }
            Builtin::Reserve => {
                let top = self.memory.top()?;
                self.memory.grow(top + last)?;
                self.memory.store(0, 4, (top + last) as u32)?;
                self.stack.push(top as u64);
            }
            Builtin::Not | Builtin::LogicalNot | Builtin::Negate => {
                return self.operate(builtin, last, last);
            }
            _ => {
                let first = self.pop() as usize;
                return self.operate(builtin, first, last);
            }
        }
        Ok(End::Returned)
    }

    /// For copying so many at once.
    #[inline(always)]
    pub fn charge_elements(&mut self, count: u64) -> Traced<()> {
        self.spent.work += WORK_A_BUILTIN + WORK_AN_ELEMENT * count;
        self.spent.fuel += FUEL_AN_ELEMENT * count;
        self.check_effort()
    }

    #[inline(always)]
    fn operate(&mut self, builtin: Builtin, first: usize, second: usize) -> Traced<End> {
        use Operator::{Equal, Invert, Mul, Pow, Quotient, Remainder, Sub};
        let to = self.pop() as usize;
        // Some functions write their result before they have read all. A power gives its operands
        // different forms, so circom never gives it one element for both.
        let is_own_power = builtin == Builtin::Binary(Pow) && first == second;
        ensure(are_apart(to, first) && are_apart(to, second) && !is_own_power, "elements overlap")?;
        let (a, b) = (self.memory.get(first)?, self.memory.get(second)?);
        let result = match builtin {
            Builtin::Binary(Quotient | Remainder) if b == Value::Small(0) => {
                return Ok(End::Failed);
            }
            Builtin::Binary(operator) => {
                if let (Quotient | Remainder, Value::Node(_)) = (operator, b) {
                    let divides = self.graph.truth(b);
                    self.graph.require(divides);
                }
                self.apply(operator, a, b)
            }
            Builtin::Compare(operator, is_swapped, is_negated) => {
                let (a, b) = if is_swapped { (b, a) } else { (a, b) };
                let truth = self.apply(operator, a, b);
                if is_negated { self.graph.not(truth) } else { truth }
            }
            Builtin::Logical(operator) => {
                let (a, b) = (self.graph.truth(a), self.graph.truth(b));
                self.apply(operator, a, b)
            }
            Builtin::Divide => {
                let inverse = self.apply(Invert, b, b);
                self.apply(Mul, a, inverse)
            }
            Builtin::Not => self.apply(Operator::Not, a, a),
            Builtin::Negate => self.apply(Sub, Value::Small(0), a),
            Builtin::LogicalNot => self.apply(Equal, a, Value::Small(0)),
            _ => unreachable!("it has no result"),
        };
        self.memory.set(to, result).and(Ok(End::Returned))
    }

    #[inline(always)]
    fn apply(&mut self, operator: Operator, a: Value, b: Value) -> Value {
        self.spent.fuel += fuel(operator, a, b);
        if let (Value::Small(a), Value::Small(b)) = (a, b)
            && let Some(x) = operator.apply_small(a, b)
        {
            return Value::Small(x);
        }
        self.spent.work += operator.work(b.known());
        self.graph.apply(operator, a, b)
    }
}

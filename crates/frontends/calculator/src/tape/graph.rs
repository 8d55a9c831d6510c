//! What a trace builds. Each value is a field element, or an integer with known bounds.
//!
//! The bounds hold in every lane that passes all guards, also for the arms that it does not take.

use std::collections::HashMap;
use std::ops::RangeFrom;

use ark_ff::BigInteger;

use super::operators::{Number, Operator, logarithm, number, small};
use super::program::Code;

pub type Id = u32;
pub const NONE: Id = Id::MAX;

/// An operation is looked for only among so many earlier ones. circom repeats one at once, to assert it.
const LOG_RECENT: u32 = 16;
/// The bounds of a field element.
const UNBOUNDED: (i64, i64) = (1, 0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Value {
    Small(i64),
    /// It and its negative have over 63 bits.
    Large(Number),
    Node(Id),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    pub code: Code,
    pub a: Id,
    pub b: Id,
    pub n: u32,
}

type Range = (i128, i128);

/// What is done where the bits are read of an integer that may be negative. Bounds are loose: those of
/// a sum of exclusive ors are negative, though it never is.
#[derive(Clone, Copy, PartialEq)]
pub enum Signs {
    /// A lane in which it is negative fails.
    Bet,
    /// It becomes a field element.
    Any,
}

pub struct Graph {
    pub nodes: Vec<Node>,
    /// The nodes that must run though nothing reads them.
    pub guards: Vec<Id>,
    pub constants: Vec<Value>,
    /// The condition under which the code runs that is being traced.
    pub path: Value,
    ranges: Vec<(i64, i64)>,
    recent: Vec<Id>,
    constant_ids: HashMap<Value, Id>,
    /// For so many nodes, of which some may be taken.
    pub room: usize,
    signs: Signs,
}

impl Value {
    #[inline]
    pub fn of(x: Number) -> Self {
        small(x).map_or(Self::Large(x), Self::Small)
    }

    #[inline]
    pub fn known(self) -> Option<Number> {
        match self {
            Self::Small(x) => Some(number(x)),
            Self::Large(x) => Some(x),
            Self::Node(_) => None,
        }
    }
}

fn fits((low, high): Range) -> Option<(i64, i64)> {
    Some((i64::try_from(low).ok().filter(|&it| it > i64::MIN)?, i64::try_from(high).ok()?))
}

impl Graph {
    /// With `room` for so many nodes.
    pub fn new(room: usize, signs: Signs) -> Self {
        let (nodes, guards, constants, ranges, constant_ids) = Default::default();
        let (recent, path) = (vec![0; 1 << LOG_RECENT], Value::Small(1));
        Self { nodes, guards, constants, path, ranges, recent, constant_ids, room, signs }
    }

    #[inline(always)]
    pub fn has_room(&self) -> bool {
        self.taken() <= self.room
    }

    #[inline(always)]
    fn taken(&self) -> usize {
        self.nodes.len() + self.guards.len() / 8 + 4 * self.constants.len()
    }

    /// The room that is left.
    pub fn free(&self) -> usize {
        self.room.saturating_sub(self.taken())
    }

    pub fn has_bets(&self) -> bool {
        self.guards.iter().any(|&id| self.nodes[id as usize].code == Code::Natural)
    }

    /// Gives up the room of so many nodes.
    pub fn reserve(&mut self, nodes: usize) {
        self.room = self.room.saturating_sub(nodes);
    }

    fn push(&mut self, code: Code, [a, b]: [Id; 2], n: u32, range: (i64, i64)) -> Id {
        self.nodes.push(Node { code, a, b, n });
        self.ranges.push(range);
        self.nodes.len() as Id - 1
    }

    fn node(&mut self, code: Code, [a, b]: [Id; 2], n: u32, range: (i64, i64)) -> Id {
        let mix = |hash: u64, it: u32| (hash ^ u64::from(it)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = [code as u32, a, b, n].into_iter().fold(0, mix);
        let slot = (hash >> (64 - LOG_RECENT)) as usize;
        if self.nodes.get(self.recent[slot] as usize) != Some(&Node { code, a, b, n }) {
            self.recent[slot] = self.push(code, [a, b], n, range);
        }
        self.recent[slot]
    }

    pub fn is_integer(&self, id: Id) -> bool {
        self.ranges[id as usize] != UNBOUNDED
    }

    pub fn input(&mut self, number: u32) -> Value {
        Value::Node(self.push(Code::Input, [NONE; 2], number, UNBOUNDED))
    }

    fn range(&self, value: Value) -> Option<Range> {
        let (low, high) = match value {
            Value::Small(x) => (x, x),
            Value::Large(_) => UNBOUNDED,
            Value::Node(id) => self.ranges[id as usize],
        };
        (low <= high).then_some((low.into(), high.into()))
    }

    pub fn id(&mut self, value: Value) -> Id {
        let range = match value {
            Value::Small(x) => (x, x),
            Value::Large(_) => UNBOUNDED,
            Value::Node(id) => return id,
        };
        if let Some(&id) = self.constant_ids.get(&value) {
            return id;
        }
        let id = self.push(Code::Constant, [NONE; 2], self.constants.len() as u32, range);
        self.constants.push(value);
        self.constant_ids.insert(value, id);
        id
    }

    fn field(&mut self, value: Value) -> Id {
        match value {
            // As a large one, it gets a register of the field.
            Value::Small(x) => self.id(Value::Large(number(x))),
            Value::Node(id) if self.is_integer(id) => {
                self.node(Code::ToField, [id, NONE], 0, UNBOUNDED)
            }
            _ => self.id(value),
        }
    }

    /// The value of a node, if it is a constant.
    pub fn constant(&self, id: Id) -> Option<Value> {
        let node = self.nodes.get(id as usize).filter(|it| it.code == Code::Constant)?;
        Some(self.constants[node.n as usize])
    }

    fn integer(&mut self, code: Code, both: [Value; 2], n: u32, range: Range) -> Option<Value> {
        let (range, ids) = (fits(range)?, both.map(|it| self.id(it)));
        Some(Value::Node(self.node(code, ids, n, range)))
    }

    /// An integer whose bits can be read, and its upper bound.
    fn natural(&mut self, value: Value) -> Option<(Value, i128)> {
        match self.range(value)? {
            (0.., high) => Some((value, high)),
            (_, high @ 1..) if self.signs == Signs::Bet => {
                let own = self.apply(Operator::Mul, value, self.path);
                self.range(own)?;
                let natural = self.integer(Code::Natural, [own; 2], 0, (0, high))?;
                let guard = self.id(natural);
                self.guards.push(guard);
                Some((natural, high))
            }
            _ => None,
        }
    }

    pub fn apply(&mut self, operator: Operator, a: Value, b: Value) -> Value {
        use {Operator::*, Value::Small};
        let (x, y) = (a.known(), b.known());
        if let Some((x, y)) = x.zip(y) {
            return Value::of(operator.apply(x, y));
        }
        let commutes = matches!(operator, Add | Mul | And | Or | Xor | Equal);
        let (a, b) = if commutes && x.is_some() { (b, a) } else { (a, b) };
        match (operator, b) {
            (Add | Sub | Shl | Shr | Or | Xor, Small(0)) | (Mul | Pow, Small(1)) => return a,
            (And, Small(1)) if self.range(a) == Some((0, 1)) => return a,
            (Mul | And, Small(0)) => return b,
            (Sub | Equal, _) if a == b => return Small((operator == Equal).into()),
            (Mul, _) if self.is_bit_check(a, b) => return Small(0),
            (Pow, Small(2)) => return self.apply(Mul, a, a),
            (Quotient, _) if let Some(by) = y.and_then(logarithm) => {
                return self.apply(Shr, a, Small(by.into()));
            }
            (Remainder, _) if let Some(mut mask) = y.filter(|&it| logarithm(it).is_some()) => {
                mask.sub_with_borrow(&Number::one());
                return self.apply(And, a, Value::of(mask));
            }
            _ => {}
        }
        self.on_integers(operator, a, b).unwrap_or_else(|| self.on_field(operator, a, b))
    }

    /// Whether it is `x·(x − 1)` for a bit `x`.
    fn is_bit_check(&self, a: Value, b: Value) -> bool {
        let (Value::Node(x), Value::Node(less)) = (a, b) else { return false };
        let node = self.nodes[less as usize];
        self.range(a) == Some((0, 1))
            && (node.code, node.a) == (Code::Sub, x)
            && self.ranges[node.b as usize] == (1, 1)
    }

    fn on_integers(&mut self, operator: Operator, a: Value, b: Value) -> Option<Value> {
        use {Operator::*, Value::Small};
        let (x, y) = (self.range(a)?, self.range(b)?);
        match (operator, b) {
            (Add, _) => self.integer(Code::Add, [a, b], 0, (x.0 + y.0, x.1 + y.1)),
            (Sub, _) => self.integer(Code::Sub, [a, b], 0, (x.0 - y.1, x.1 - y.0)),
            (Mul, _) => {
                let ends = [x.0 * y.0, x.0 * y.1, x.1 * y.0, x.1 * y.1].into_iter();
                self.integer(Code::Mul, [a, b], 0, (ends.clone().min()?, ends.max()?))
            }
            (Equal, _) => self.integer(Code::Equal, [a, b], 0, (0, 1)),
            (Less, _) => self.integer(Code::Less, [a, b], 0, (0, 1)),
            (Shl, Small(by @ 0..63)) => {
                let a = self.natural(a)?.0;
                self.on_integers(Mul, a, Small(1 << by))
            }
            (Shr, Small(by @ 0..)) => {
                let ((a, high), by) = (self.natural(a)?, by.min(63));
                self.integer(Code::Bits, [a, Small(-1)], by as u32, (0, high >> by))
            }
            (And | Or | Xor, _) => {
                let ((a, x), (b, y)) = (self.natural(a)?, self.natural(b)?);
                let all = (0, (x.max(y) as u128 + 1).next_power_of_two() as i128 - 1);
                let id = self.id(a);
                let shifted = self.nodes[id as usize];
                match operator {
                    And if shifted.code == Code::Bits
                        && self.ranges[shifted.b as usize] == (-1, -1) =>
                    {
                        let whole = Value::Node(shifted.a);
                        self.integer(Code::Bits, [whole, b], shifted.n, (0, x.min(y)))
                    }
                    And => self.integer(Code::And, [a, b], 0, (0, x.min(y))),
                    Or => self.integer(Code::Or, [a, b], 0, all),
                    _ => self.integer(Code::Xor, [a, b], 0, all),
                }
            }
            _ => None,
        }
    }

    fn on_field(&mut self, operator: Operator, a: Value, b: Value) -> Value {
        use {Operator::*, Value::Small};
        let (code, n) = match (operator, b) {
            (Add, _) => (Code::FieldAdd, 0),
            (Sub, _) => (Code::FieldSub, 0),
            (Mul, _) => (Code::FieldMul, 0),
            (Invert, _) => (Code::Invert, 0),
            (Equal, _) => {
                let difference = self.apply(Sub, a, b);
                let ids = [self.field(difference), NONE];
                return Value::Node(self.node(Code::IsZero, ids, 0, (0, 1)));
            }
            (And, Small(mask @ 0..)) => return self.low_bits(a, mask),
            _ => (Code::Slow, operator as u32),
        };
        let ids = [self.field(a), self.field(b)];
        let value = Value::Node(self.node(code, ids, n, UNBOUNDED));
        if operator == Less { self.low_bits(value, 1) } else { value }
    }

    fn low_bits(&mut self, a: Value, mask: i64) -> Value {
        let (mut whole, mut from) = (self.field(a), 0);
        let node = self.nodes[whole as usize];
        if (node.code, node.n) == (Code::Slow, Operator::Shr as u32)
            && let Some(by @ 0..254) = self.constant(node.b).and_then(|it| small(it.known()?))
        {
            (whole, from) = (node.a, by as u32);
        }
        let ids =
            [self.node(Code::Words, [whole, NONE], 0, UNBOUNDED), self.id(Value::Small(mask))];
        Value::Node(self.node(Code::WordBits, ids, from, (0, mask)))
    }

    /// 0 or 1.
    pub fn truth(&mut self, value: Value) -> Value {
        if self.range(value) == Some((0, 1)) {
            return value;
        }
        let is_zero = self.apply(Operator::Equal, value, Value::Small(0));
        self.not(is_zero)
    }

    pub fn not(&mut self, truth: Value) -> Value {
        match truth {
            Value::Small(x) => Value::Small(1 - x),
            Value::Node(id)
                if let Node { code: Code::Sub, a, b, .. } = self.nodes[id as usize]
                    && [a, b].map(|it| self.ranges[it as usize]) == [(1, 1), (0, 1)] =>
            {
                Value::Node(b)
            }
            _ => self.apply(Operator::Sub, Value::Small(1), truth),
        }
    }

    pub fn select(&mut self, truth: Value, yes: Value, no: Value) -> Value {
        let difference = self.apply(Operator::Sub, yes, no);
        let step = self.apply(Operator::Mul, truth, difference);
        let chosen = self.apply(Operator::Add, no, step);
        if let (Value::Node(id), Some(x), Some(y)) = (chosen, self.range(yes), self.range(no))
            && self.is_integer(id)
        {
            self.ranges[id as usize] = (x.0.min(y.0) as i64, x.1.max(y.1) as i64);
        }
        chosen
    }

    /// Calls the hint with this `number`, in the lanes that are on this path.
    pub fn call(&mut self, number: u32, arguments: &[Value]) -> Id {
        let (path, last) = (self.id(self.path), self.pass(arguments));
        let call = self.push(Code::Call, [last, path], number, UNBOUNDED);
        self.guards.push(call);
        call
    }

    /// Ends a routine with these results.
    pub fn give_back(&mut self, results: &[Value]) {
        let last = self.pass(results);
        self.guards.extend((last != NONE).then_some(last));
    }

    /// Returns the end of a chain, which keeps them all alive.
    fn pass(&mut self, values: &[Value]) -> Id {
        let ids = Vec::from_iter(values.iter().map(|&it| self.field(it)));
        let chain = |last, (at, id)| self.push(Code::Pass, [id, last], at, UNBOUNDED);
        (0..).zip(ids).fold(NONE, chain)
    }

    /// The next result of the `call` that was just made, or else the routine's next argument.
    pub fn passed(&mut self, call: Option<Id>, taken: &mut RangeFrom<u32>) -> Value {
        let at = taken.next().expect("there are few");
        Value::Node(self.push(Code::Passed, [call.unwrap_or(NONE), NONE], at, UNBOUNDED))
    }

    /// A lane on this path fails unless this is true.
    pub fn require(&mut self, truth: Value) {
        let truth = match self.path {
            Value::Small(1) => truth,
            path => self.select(path, truth, Value::Small(1)),
        };
        if truth == Value::Small(1) {
            return;
        }
        let id = self.id(truth);
        let (code, ids) = match self.nodes[id as usize] {
            Node { code: Code::Equal, a, b, .. } => (Code::AssertEqual, [a, b]),
            Node { code: Code::IsZero, a, b, .. } => (Code::AssertFieldZero, [a, b]),
            _ => (Code::AssertEqual, [id, self.id(Value::Small(1))]),
        };
        let guard = self.node(code, ids, 0, UNBOUNDED);
        self.guards.push(guard);
    }
}

//! Arithmetic on vectors of doubles, as a graph that fixes no order and no registers.

/// What an address is counted from. The kernel's `product.rs` sets a register for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Base {
    /// The result. That of a product may be the same memory as `A`.
    Out,
    A,
    B,
    Constants,
    Scratch,
}

/// So many vectors past a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address(pub Base, pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Input(Address),
    Add,
    Sub,
    /// `x·y + z`, rounded once.
    Fused,
    /// `x·y − z`, rounded once.
    FusedMinus,
    Output(Address),
}

/// A node's number.
pub type Value = usize;

pub struct Node {
    pub operation: Operation,
    pub operands: Vec<Value>,
}

/// It is built for lanes 0 to 3 and lanes 4 to 7 at once, which gives the multiplier independent work.
#[derive(Default)]
pub struct Graph {
    pub nodes: Vec<Node>,
}

/// A value in each half of the lanes.
pub type Pair = [Value; 2];

impl Graph {
    fn push(&mut self, operation: Operation, operands: Vec<Value>) -> Value {
        self.nodes.push(Node { operation, operands });
        self.nodes.len() - 1
    }

    fn at(&mut self, address: Address) -> Value {
        let input = Operation::Input(address);
        let known = self.nodes.iter().position(|node| node.operation == input);
        known.unwrap_or_else(|| self.push(input, Vec::new()))
    }

    pub fn constant(&mut self, index: usize) -> Pair {
        [self.at(Address(Base::Constants, index)); 2]
    }

    pub fn limbs<const N: usize>(&mut self, base: Base) -> [Pair; N] {
        std::array::from_fn(|limb| [0, 1].map(|half| self.at(Address(base, 2 * limb + half))))
    }

    pub fn apply<const N: usize>(&mut self, operation: Operation, operands: [Pair; N]) -> Pair {
        [0, 1].map(|half| self.push(operation, operands.map(|pair| pair[half]).into()))
    }

    pub fn output(&mut self, limb: usize, value: Pair) {
        for (half, value) in value.into_iter().enumerate() {
            self.push(Operation::Output(Address(Base::Out, 2 * limb + half)), vec![value]);
        }
    }

    /// Whether `later` takes the value of `earlier`, or may overwrite something that it reads.
    pub fn must_follow(&self, later: Value, earlier: Value) -> bool {
        let overwrites = |&read: &Value| {
            matches!(
                (self.nodes[later].operation, self.nodes[read].operation),
                (Operation::Output(Address(_, to)), Operation::Input(Address(Base::Out | Base::A, from)))
                    if to == from
            )
        };
        self.nodes[later].operands.contains(&earlier)
            || self.nodes[earlier].operands.iter().any(overwrites)
    }
}

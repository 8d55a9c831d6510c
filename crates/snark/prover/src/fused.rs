//! A [`Program`] for vectors, in which products that are only added together share one reduction.

use shardproof_kernels::{MAX_PRODUCTS, Packed, Product};
use shardproof_verifier::Fr;

use crate::program::{Instruction, Operator, Program, Slot};

#[derive(Clone)]
enum Operation {
    Add([Slot; 2]),
    Sub([Slot; 2]),
    /// One to [`MAX_PRODUCTS`] of them.
    Products(Vec<Product<Slot>>),
}

impl Operation {
    fn operands(&mut self) -> Vec<&mut Slot> {
        match self {
            Self::Add(operands) | Self::Sub(operands) => operands.iter_mut().collect(),
            Self::Products(terms) => terms.iter_mut().flat_map(|term| &mut term.factors).collect(),
        }
    }
}

/// It has the outputs of the program that it is made from.
#[derive(Clone)]
pub(crate) struct Fused {
    /// The registers as they start.
    registers: Vec<Fr>,
    /// Each with the register that it writes.
    operations: Vec<(Operation, u32)>,
    outputs: Vec<Slot>,
}

/// A value that is not worked out yet: `rest + Σ products`. It has at least one of the two.
#[derive(Clone)]
struct Pending {
    rest: Option<Slot>,
    products: Vec<Product<Slot>>,
}

impl From<Slot> for Pending {
    fn from(slot: Slot) -> Self {
        Self { rest: Some(slot), products: Vec::new() }
    }
}

impl Fused {
    pub fn new(program: &Program) -> Self {
        let registers = program.registers.clone();
        let mut held =
            Vec::from_iter((0..registers.len() as u32).map(|at| Slot::Register(at).into()));
        let value = |held: &[Pending], slot| match slot {
            Slot::Input(_) => slot.into(),
            Slot::Register(at) => held[at as usize].clone(),
        };
        let mut fused = Self { registers, operations: Vec::new(), outputs: Vec::new() };
        for (instruction, readers) in program.instructions.iter().zip(readers(program)) {
            let [a, b] = instruction.operands.map(|slot| value(&held, slot));
            let result = match instruction.operator {
                Operator::Mul => {
                    let factors = [fused.settle(a), fused.settle(b)];
                    Pending { rest: None, products: vec![Product { factors, negated: false }] }
                }
                operator => fused.join(a, b, operator == Operator::Sub),
            };
            held[instruction.register as usize] =
                if readers == 1 { result } else { fused.settle(result).into() };
        }
        fused.outputs = program.outputs.iter().map(|&it| fused.settle(value(&held, it))).collect();
        fused.share_registers();
        fused
    }

    pub fn outputs(&self) -> usize {
        self.outputs.len()
    }

    /// Until [`Self::share_registers`], each result has a register of its own, after the program's.
    fn emit(&mut self, operation: Operation) -> Slot {
        let register = (self.registers.len() + self.operations.len()) as u32;
        self.operations.push((operation, register));
        Slot::Register(register)
    }

    fn settle(&mut self, Pending { rest, products }: Pending) -> Slot {
        let sum = (!products.is_empty()).then(|| self.emit(Operation::Products(products)));
        match (rest, sum) {
            (Some(rest), Some(sum)) => self.emit(Operation::Add([rest, sum])),
            _ => rest.or(sum).expect("a pending value has a term"),
        }
    }

    /// `a + b`, or `a − b` if `b` is `negated`.
    fn join(&mut self, mut a: Pending, mut b: Pending, negated: bool) -> Pending {
        // A rest has no sign of its own, so it needs another to be taken from.
        let lacks_rest = negated && a.rest.is_none() && b.rest.is_some();
        if lacks_rest || a.products.len() + b.products.len() > MAX_PRODUCTS {
            a = self.settle(a).into();
        }
        b.products.iter_mut().for_each(|term| term.negated ^= negated);
        let rest = match (a.rest, b.rest) {
            (Some(a), Some(b)) if negated => Some(self.emit(Operation::Sub([a, b]))),
            (Some(a), Some(b)) => Some(self.emit(Operation::Add([a, b]))),
            (a, b) => a.or(b),
        };
        Pending { rest, products: [a.products, b.products].concat() }
    }

    /// Lets each result take the register of one that is no longer needed.
    fn share_registers(&mut self) {
        let first = std::mem::take(&mut self.registers);
        let mut readers = vec![0_u32; first.len() + self.operations.len()];
        let operands = self.operations.iter_mut().flat_map(|(operation, _)| operation.operands());
        for slot in operands.chain(&mut self.outputs) {
            if let Slot::Register(at) = *slot {
                readers[at as usize] += 1;
            }
        }
        // Those of the program that are still read hold constants, and are never free.
        let (mut places, mut free) = (vec![0; readers.len()], Vec::new());
        for (at, value) in first.into_iter().enumerate() {
            if readers[at] > 0 {
                (places[at], readers[at]) = (self.registers.len() as u32, readers[at] + 1);
                self.registers.push(value);
            }
        }
        for (operation, register) in &mut self.operations {
            for slot in operation.operands() {
                let Slot::Register(at) = slot else { continue };
                let old = std::mem::replace(at, places[*at as usize]) as usize;
                readers[old] -= 1;
                free.extend((readers[old] == 0).then_some(*at));
            }
            places[*register as usize] = free.pop().unwrap_or_else(|| {
                self.registers.push(Default::default());
                self.registers.len() as u32 - 1
            });
            *register = places[*register as usize];
        }
        for slot in &mut self.outputs {
            if let Slot::Register(at) = slot {
                *at = places[*at as usize];
            }
        }
    }
}

/// How often the result of each instruction is read.
fn readers(program: &Program) -> Vec<u32> {
    let read = |later: &mut [u32], slots: &[Slot]| {
        for slot in slots {
            if let Slot::Register(at) = *slot {
                later[at as usize] += 1;
            }
        }
    };
    let (mut later, mut readers) = (vec![0; program.registers.len()], Vec::new());
    read(&mut later, &program.outputs);
    for Instruction { operands, register, .. } in program.instructions.iter().rev() {
        readers.push(std::mem::take(&mut later[*register as usize]));
        read(&mut later, operands);
    }
    readers.reverse();
    readers
}

/// A fused program with its registers.
pub(crate) struct VectorMachine<'a, P> {
    program: &'a Fused,
    registers: Vec<P>,
}

impl<'a, P: Packed> VectorMachine<'a, P> {
    #[inline(always)]
    pub fn new(program: &'a Fused) -> Self {
        Self { program, registers: splat_all(&program.registers) }
    }

    #[inline(always)]
    pub fn run(&mut self, inputs: &[P]) {
        for (operation, register) in &self.program.operations {
            let read = |slot: Slot| slot.read(inputs, &self.registers);
            // Each arm stores its own result, which would otherwise be copied on the way.
            let at = *register as usize;
            match operation {
                &Operation::Add([a, b]) => self.registers[at] = *read(a) + *read(b),
                &Operation::Sub([a, b]) => self.registers[at] = *read(a) - *read(b),
                Operation::Products(terms) => match terms[..] {
                    [Product { factors: [a, b], negated: false }] if a == b => {
                        self.registers[at] = read(a).square();
                    }
                    [Product { factors: [a, b], negated: false }] => {
                        self.registers[at] = *read(a) * *read(b);
                    }
                    _ => {
                        let spare = Product { factors: [&self.registers[at]; 2], negated: false };
                        let mut own = [spare; MAX_PRODUCTS];
                        for (own, &Product { factors: [a, b], negated }) in
                            own.iter_mut().zip(terms)
                        {
                            *own = Product { factors: [read(a), read(b)], negated };
                        }
                        self.registers[at] = P::sum_of_products(&own[..terms.len()]);
                    }
                },
            }
        }
    }

    pub fn outputs(&self) -> usize {
        self.program.outputs()
    }

    /// One result of the last run, which had these inputs.
    #[inline(always)]
    pub fn output(&self, index: usize, inputs: &[P]) -> P {
        *self.program.outputs[index].read(inputs, &self.registers)
    }
}

/// Each value in every lane of a vector.
#[inline(always)]
pub(crate) fn splat_all<P: Packed>(values: &[Fr]) -> Vec<P> {
    let mut vectors = Vec::with_capacity(values.len());
    for &value in values {
        vectors.push(P::splat(value));
    }
    vectors
}

/// `Σ weights[i]·value(i)`, for one to [`MAX_PRODUCTS`] weights.
#[inline(always)]
pub(crate) fn weighted_sum<'a, P: Packed>(weights: &'a [P], value: impl Fn(usize) -> &'a P) -> P {
    let mut terms = [Product { factors: [&weights[0]; 2], negated: false }; MAX_PRODUCTS];
    for (at, weight) in weights.iter().enumerate() {
        terms[at].factors = [weight, value(at)];
    }
    P::sum_of_products(&terms[..weights.len()])
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;
    use shardproof_kernels::{Kernel, Pass};

    use super::*;
    use crate::{program::Machine, symbolic::Graph};

    struct Outputs<'a>(&'a Fused, &'a [Fr]);

    impl Pass for Outputs<'_> {
        type Output = Vec<Fr>;

        fn run<P: Packed>(self) -> Vec<Fr> {
            let (mut machine, inputs) = (VectorMachine::<P>::new(self.0), splat_all(self.1));
            // A constant that is written over shows in the second run.
            machine.run(&inputs);
            machine.run(&inputs);
            let mut outputs = vec![Fr::from(0); self.0.outputs()];
            for (index, out) in outputs.chunks_mut(1).enumerate() {
                machine.output(index, &inputs).store(out);
            }
            outputs
        }
    }

    #[test]
    fn fusing_keeps_the_outputs_of_any_program() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for steps in (0..60).cycle().take(3000) {
            let graph = Graph::default();
            let inputs = graph.inputs(4);
            let constants = [0, 1, 7, 9].map(|value| graph.constant(value.into()));
            // Most results are read once, as those that are fused must be.
            let (mut shared, mut unread) = ([&inputs[..], &constants].concat(), Vec::new());
            for _ in 0..steps {
                let [a, b] = [(); 2].map(|()| {
                    let latest = unread.pop_if(|_| rng.random());
                    latest.unwrap_or_else(|| *shared.choose(rng).unwrap())
                });
                let operator = [Operator::Add, Operator::Sub, Operator::Mul].choose(rng).unwrap();
                let is_term = a.degree().max(b.degree()) <= 1 && rng.random();
                let result = if is_term { a * b } else { operator.apply(a, b) };
                if rng.random_ratio(1, 8) { shared.push(result) } else { unread.push(result) }
            }
            let total = unread.into_iter().fold(inputs[0], |sum, term| term - sum);
            let program = graph.compile(&inputs, &[total, *shared.choose(rng).unwrap()]);
            let values = [(); 4].map(|()| Fr::from(rng.random::<u128>()));
            let (mut plain, fused) = (Machine::new(&program, |value| value), Fused::new(&program));
            plain.run(&values);
            for kernel in Kernel::available() {
                assert_eq!(
                    kernel.run(Outputs(&fused, &values)),
                    [0, 1].map(|at| plain.output(at, &values))
                );
            }
        }
    }
}

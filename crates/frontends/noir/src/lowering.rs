//! From opcodes to constraints. This and the gadgets decide what a proof means.
//!
//! Each call is inlined, under a *guard*: a bit that is set if it and all its callers are made.
//! Every constant of an expression is multiplied by the guard, so a call that is not made is
//! satisfied by witnesses of zero. Its results are zero whatever a forger puts there.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;

use acvm::FieldElement;
use acvm::acir::circuit::opcodes::{BlockType, MemOpKind};
use acvm::acir::circuit::{Circuit, Opcode};
use acvm::acir::native_types::{Expression, Witness};
use ark_bn254::Fr;
use ark_ff::Field;
use shardproof_circuit::MAX_GATES;

use crate::execution::Values;
use crate::gadgets::bits::Bit;
use crate::gadgets::memory::{Access, Memory};
use crate::system::{Sum, System};
use crate::{Result, error::ensure};

/// A constraint of the quintic layout has room for three such.
const LONGEST_SUM: usize = 1 << 12;

pub type Function = Circuit<FieldElement>;

/// The parameters, and then what is returned, as Noir's own prover has them.
pub fn public_inputs(main: &Function) -> impl Iterator<Item = Witness> {
    main.public_parameters.0.iter().chain(&main.return_values.0).copied()
}

/// The `functions` must have passed [`crate::support::check`]. `calls` has the values of each call
/// that was made, in the order in which they began. Constraints go to `file` as they are made.
pub fn lower(
    functions: &[Function],
    calls: &[Values],
    system: &mut System,
    file: &mut dyn Write,
) -> Result<()> {
    let mut lowering = Lowering { functions, calls: calls.iter(), file };
    let mut frame = lowering.frame(system, Sum::ONE);
    for witness in public_inputs(&functions[0]) {
        let public = frame.system.hint(frame.value(witness));
        if let Some(earlier) = frame.wires.insert(witness, public.clone()) {
            frame.system.require_equal(&earlier, &public);
        }
    }
    lowering.function(&functions[0], &mut frame)
}

struct Lowering<'a> {
    functions: &'a [Function],
    calls: std::slice::Iter<'a, Values>,
    file: &'a mut dyn Write,
}

/// One call of a function.
pub struct Frame<'a> {
    pub system: &'a mut System,
    pub guard: Sum,
    /// The bits of each witness that has been split so far.
    pub split: HashMap<Witness, Vec<Bit>>,
    values: Option<&'a Values>,
    wires: HashMap<Witness, Sum>,
}

impl<'a> Lowering<'a> {
    fn frame<'s>(&mut self, system: &'s mut System, guard: Sum) -> Frame<'s>
    where
        'a: 's,
    {
        let values = (guard.value() == Fr::ONE).then(|| self.calls.next()).flatten();
        Frame { system, guard, values, wires: HashMap::new(), split: HashMap::new() }
    }

    fn function(&mut self, function: &Function, frame: &mut Frame) -> Result<()> {
        let blocks = function.opcodes.iter().enumerate().filter_map(|(at, opcode)| match opcode {
            Opcode::MemoryOp { block_id, .. } => Some((block_id, at)),
            _ => None,
        });
        let (last_uses, mut memories) = (blocks.collect::<HashMap<_, _>>(), HashMap::new());
        for (at, opcode) in function.opcodes.iter().enumerate() {
            match opcode {
                Opcode::AssertZero(expression) => {
                    let [a, b, rest] = frame.expression(expression);
                    frame.system.require(&a, &b, &-rest);
                }
                Opcode::BlackBoxFuncCall(call) => frame.black_box(call),
                Opcode::MemoryInit { block_id, init, block_type } => {
                    assert_eq!(*block_type, BlockType::Memory, "the data bus is refused");
                    if last_uses.contains_key(block_id) {
                        let initial = init.iter().map(|&it| frame.wire(it)).collect();
                        memories.insert(block_id, Memory { initial, accesses: Vec::new() });
                    }
                }
                Opcode::MemoryOp { block_id, op } => {
                    let mut memory = memories.remove(block_id).expect("a block is made first");
                    let (index, value) = (frame.wire(op.index), frame.wire(op.value));
                    if memory.initial.is_empty() {
                        frame.system.require_equal(&frame.guard, &Sum::ZERO);
                    } else {
                        let is_write = op.operation == MemOpKind::Write;
                        memory.accesses.push(Access { is_write, index, value });
                    }
                    if last_uses[block_id] == at {
                        memory.check(frame.system);
                    } else {
                        memories.insert(block_id, memory);
                    }
                }
                // Its results are hints: other opcodes constrain them, or nothing does.
                Opcode::BrilligCall { .. } => {}
                Opcode::Call { id, inputs, outputs, predicate } => {
                    let callee = &self.functions[id.as_usize()];
                    self.call(frame, callee, predicate, inputs, outputs)?;
                }
            }
            ensure!(frame.system.size() <= MAX_GATES, "it has over {MAX_GATES} constraints");
            frame.system.drain(self.file)?;
        }
        Ok(())
    }

    fn call(
        &mut self,
        caller: &mut Frame,
        callee: &Function,
        predicate: &Expression<FieldElement>,
        inputs: &[Witness],
        outputs: &[Witness],
    ) -> Result<()> {
        let guard = if *predicate == Expression::one() {
            caller.guard.clone()
        } else {
            let [a, b, rest] = caller.expression(predicate);
            let predicate = caller.system.mul_add(&a, &b, &rest);
            caller.system.require_bit(&predicate);
            let guard = caller.system.mul(&caller.guard, &predicate);
            caller.system.name(guard)
        };
        let inputs = Vec::from_iter(inputs.iter().map(|&it| caller.wire(it)));
        let mut frame = self.frame(caller.system, guard.clone());
        for (input, parameter) in inputs.iter().zip(0..) {
            frame.wires.insert(Witness(parameter), frame.system.mul(&guard, input));
        }
        self.function(callee, &mut frame)?;
        let results = Vec::from_iter(callee.return_values.0.iter().map(|&it| frame.wire(it)));
        for (&output, result) in outputs.iter().zip(&results) {
            let output = caller.wire(output);
            caller.system.require(&guard, result, &output);
        }
        Ok(())
    }
}

impl Frame<'_> {
    fn value(&self, witness: Witness) -> Fr {
        let value = self.values.and_then(|values| values.get(&witness));
        value.map(|it| it.into_repr()).unwrap_or_default()
    }

    /// A witness gets its wire at its first use, which keeps a constraint's wires close together.
    pub fn wire(&mut self, witness: Witness) -> Sum {
        if let Some(wire) = self.wires.get(&witness) {
            return wire.clone();
        }
        let wire = self.system.hint(self.value(witness));
        self.wires.insert(witness, wire.clone());
        wire
    }

    fn plus(&mut self, sum: Sum, coefficient: FieldElement, witness: Witness) -> Sum {
        let sum = if sum.most_terms() < LONGEST_SUM { sum } else { self.system.name(sum) };
        sum + &(self.wire(witness) * coefficient.into_repr())
    }

    /// As `[a, b, c]`, for `a·b + c`. Products that share a factor take one constraint together.
    fn expression(&mut self, expression: &Expression<FieldElement>) -> [Sum; 3] {
        let mut rest = &self.guard * expression.q_c.into_repr();
        for &(coefficient, witness) in &expression.linear_combinations {
            rest = self.plus(rest, coefficient, witness);
        }
        let (mut uses, mut products) = (BTreeMap::new(), BTreeMap::new());
        for factor in expression.mul_terms.iter().flat_map(|&(_, a, b)| [a, b]) {
            *uses.entry(factor).or_insert(0usize) += 1;
        }
        for &(coefficient, a, b) in &expression.mul_terms {
            let (shared, other) = if uses[&a] >= uses[&b] { (a, b) } else { (b, a) };
            let others = products.remove(&shared).unwrap_or(Sum::ZERO);
            products.insert(shared, self.plus(others, coefficient, other));
        }
        products.into_iter().fold([Sum::ZERO, Sum::ZERO, rest], |[a, b, rest], (shared, others)| {
            [self.wire(shared), others, self.system.mul_add(&a, &b, &rest)]
        })
    }
}

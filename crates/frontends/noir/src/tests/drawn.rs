//! Random programs, with inputs at the edges of what they accept, and sometimes beyond.

use std::array;

use acvm::acir::circuit::opcodes::{
    AcirFunctionId, BlackBoxFuncCall as Call, BlockId, BlockType, FunctionInput, MemOp,
};
use acvm::acir::circuit::{Opcode, PublicInputs};
use acvm::acir::native_types::{Expression, Witness};
use acvm::{AcirField, FieldElement};
use ark_bn254::Fr;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field, PrimeField};
use num_bigint::BigUint;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::lowering::Function;

/// Of every function. The last few are the predicates of calls.
pub const PARAMETERS: u32 = 32;
const PREDICATES: u32 = 4;

type Input = FunctionInput<FieldElement>;
pub type Kind = fn(&mut Draft);

pub fn element(rng: &mut ChaCha8Rng) -> Fr {
    Fr::from_le_bytes_mod_order(&rng.random::<[u8; 32]>())
}

/// A function of `count` operations of these kinds, behind up to two calls, and its parameters.
/// Every witness of `main` is public, so that witness `i` is wire `i + 1`.
pub fn program(rng: &mut ChaCha8Rng, kinds: &[Kind], count: usize) -> (Vec<Function>, Vec<Fr>) {
    let (opcodes, values, made) = Default::default();
    let mut draft = Draft { opcodes, values, made, next: PARAMETERS, rng };
    (0..count).for_each(|_| kinds.choose(draft.rng).unwrap()(&mut draft));
    let Draft { opcodes, mut values, next, .. } = draft;
    values.resize((PARAMETERS - PREDICATES) as usize, Fr::ZERO);
    values.extend((0..PREDICATES).map(|_| Fr::from(predicate(rng))));

    let [inputs, outputs] = [0..PARAMETERS, PARAMETERS..next].map(|range| range.map(Witness));
    let function = |opcodes| Function {
        opcodes,
        public_parameters: PublicInputs(inputs.clone().collect()),
        return_values: PublicInputs(outputs.clone().collect()),
        ..Function::default()
    };
    let depth = *[0, 0, 1, 2].choose(rng).unwrap();
    let caller = |depth: u32| {
        let [a, b] = [1, 2].map(|back| Witness(PARAMETERS - 2 * depth - back));
        let both =
            Expression { mul_terms: vec![(FieldElement::one(), a, b)], ..Expression::zero() };
        let predicate = [Expression::one(), a.into(), both][rng.random_range(0..3)].clone();
        let (inputs, outputs) = (inputs.clone().collect(), outputs.clone().collect());
        function(vec![Opcode::Call {
            id: AcirFunctionId::new(depth + 1),
            inputs,
            outputs,
            predicate,
        }])
    };
    ((0..depth).map(caller).chain([function(opcodes)]).collect(), values)
}

fn predicate(rng: &mut ChaCha8Rng) -> u8 {
    *[0, 0, 1, 1, 1, 1, 1, 1, 2].choose(rng).unwrap()
}

pub struct Draft<'a> {
    opcodes: Vec<Opcode<FieldElement>>,
    /// Of the parameters so far.
    values: Vec<Fr>,
    /// Each witness so far, and how many bits it should have at most.
    made: Vec<(Witness, u32)>,
    next: u32,
    rng: &'a mut ChaCha8Rng,
}

impl Draft<'_> {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self.rng).unwrap().clone()
    }

    fn output(&mut self, bits: u32) -> Witness {
        self.made.push((Witness(self.next), bits));
        self.next += 1;
        Witness(self.next - 1)
    }

    fn define(&mut self, mut expression: Expression<FieldElement>) -> Witness {
        let output = self.output(254);
        expression.linear_combinations.push((-FieldElement::one(), output));
        self.opcodes.push(Opcode::AssertZero(expression));
        output
    }

    /// A parameter, while there are any left.
    fn witness_of(&mut self, value: Fr) -> Witness {
        let witness = Witness(self.values.len() as u32);
        if witness.0 == PARAMETERS - PREDICATES {
            return self.define(Expression::from_field(FieldElement::from_repr(value)));
        }
        self.values.push(value);
        self.made.push((witness, FieldElement::from_repr(value).num_bits()));
        witness
    }

    fn inputs_of<const N: usize>(&mut self, values: [Fr; N]) -> [Input; N] {
        match self.rng.random_ratio(1, 4) {
            true => values.map(|it| Input::Constant(FieldElement::from_repr(it))),
            false => values.map(|it| Input::Witness(self.witness_of(it))),
        }
    }

    /// It is too large once in so many `draws`.
    fn number(&mut self, bits: u32, draws: u32) -> Fr {
        let (bound, any) = (Fr::from(2).pow([u64::from(bits)]), element(self.rng));
        if self.rng.random_ratio(1, draws) {
            return self.pick(&[bound, bound + Fr::ONE, -Fr::ONE]);
        }
        let below = Fr::from(any.into_bigint() >> 254u32.saturating_sub(bits));
        self.pick(&[Fr::ZERO, bound - Fr::ONE, below, below, below])
    }

    fn input(&mut self, bits: u32, draws: u32) -> Input {
        let slack = if self.rng.random_ratio(1, draws) { 254 } else { 0 };
        let fit = Vec::from_iter(self.made.iter().copied().filter(|it| it.1 <= bits + slack));
        if !fit.is_empty() && self.rng.random() {
            return Input::Witness(self.pick(&fit).0);
        }
        let number = self.number(bits, draws);
        self.inputs_of([number])[0]
    }

    fn witness(&mut self) -> Witness {
        match self.input(254, 4) {
            Input::Witness(witness) => witness,
            Input::Constant(value) => self.witness_of(value.into_repr()),
        }
    }

    fn call(&mut self, call: Call<FieldElement>) {
        self.opcodes.push(Opcode::BlackBoxFuncCall(call));
    }

    pub fn arithmetic(it: &mut Draft) {
        let coefficient = |it: &mut Draft| {
            let any = element(it.rng);
            FieldElement::from_repr(it.pick(&[Fr::ZERO, Fr::ONE, -Fr::ONE, any]))
        };
        let [products, terms] = [5, 8].map(|most| 0..it.rng.random_range(0..most));
        let expression = Expression {
            mul_terms: products.map(|_| (coefficient(it), it.witness(), it.witness())).collect(),
            linear_combinations: terms.map(|_| (coefficient(it), it.witness())).collect(),
            q_c: coefficient(it),
        };
        match it.rng.random_ratio(1, 8) {
            true => it.opcodes.push(Opcode::AssertZero(expression)),
            false => _ = it.define(expression),
        }
    }

    pub fn range(it: &mut Draft) {
        let num_bits = it.pick(&[0, 1, 2, 7, 8, 32, 64, 128, 253, 254, 300]);
        let input = it.input(num_bits, 4);
        it.call(Call::RANGE { input, num_bits });
    }

    pub fn logic(it: &mut Draft) {
        let num_bits = it.pick(&[1, 3, 8, 32, 64, 84, 85, 253]);
        let ([lhs, rhs], output) = ([(); 2].map(|()| it.input(num_bits, 10)), it.output(num_bits));
        let both =
            [Call::AND { lhs, rhs, num_bits, output }, Call::XOR { lhs, rhs, num_bits, output }];
        let call = it.pick(&both);
        it.call(call);
    }

    pub fn small_memory(it: &mut Draft) {
        let [length, accesses] = [6, 5].map(|most| it.rng.random_range(0..most));
        it.memory(length, accesses);
    }

    /// It is sorted, or else its flags take several sums.
    pub fn large_memory(it: &mut Draft) {
        let sorted = [(); 2].map(|()| it.rng.random_range(45..64));
        let [length, accesses] = it.pick(&[sorted, sorted, [600, 2]]);
        it.memory(length, accesses);
    }

    fn memory(&mut self, length: i32, accesses: i32) {
        let init = (0..length).map(|_| self.witness()).collect();
        let block_id = BlockId::new(self.opcodes.len() as u32);
        self.opcodes.push(Opcode::MemoryInit { block_id, init, block_type: BlockType::Memory });
        for _ in 0..accesses {
            let index = match self.rng.random_ratio(1, 4 * accesses as u32) {
                true => self.pick(&[-1, length, length + 1]),
                false => self.rng.random_range(0..length.max(1)),
            };
            let index = self.witness_of(index.into());
            let op = match self.rng.random() {
                true => MemOp::write_to_mem_index(index, self.witness()),
                false => MemOp::read_at_mem_index(index, self.output(254)),
            };
            self.opcodes.push(Opcode::MemoryOp { block_id, op });
        }
    }

    fn inputs<const N: usize>(&mut self, bits: u32) -> Box<[Input; N]> {
        Box::new(array::from_fn(|_| self.input(bits, N as u32)))
    }

    fn outputs<const N: usize>(&mut self, bits: u32) -> Box<[Witness; N]> {
        Box::new(array::from_fn(|_| self.output(bits)))
    }

    pub fn poseidon2(it: &mut Draft) {
        let (inputs, outputs) = (it.inputs::<4>(254).to_vec(), it.outputs::<4>(254).to_vec());
        it.call(Call::Poseidon2Permutation { inputs, outputs });
    }

    pub fn sha256(it: &mut Draft) {
        let (inputs, hash_values, outputs) = (it.inputs(32), it.inputs(32), it.outputs(32));
        it.call(Call::Sha256Compression { inputs, hash_values, outputs });
    }

    pub fn keccak(it: &mut Draft) {
        let (inputs, outputs) = (it.inputs(64), it.outputs(64));
        it.call(Call::Keccakf1600 { inputs, outputs });
    }

    /// Noir's solver cuts each input to a byte, and its compiler checks the ranges first, as this does.
    pub fn blake<const VERSION: u8, const BYTES: usize>(it: &mut Draft) {
        let inputs = Vec::from_iter((0..BYTES).map(|at| match at + 70 < BYTES {
            true => Input::Constant(u32::from(it.rng.random::<u8>()).into()),
            false => it.input(8, 1000),
        }));
        inputs.iter().for_each(|&input| it.call(Call::RANGE { input, num_bits: 8 }));
        let outputs = it.outputs(8);
        it.call(match VERSION {
            2 => Call::Blake2s { inputs, outputs },
            _ => Call::Blake3 { inputs, outputs },
        });
    }

    /// Often equal or opposite to another, or infinite.
    fn point(&mut self) -> [Input; 2] {
        let any = self.rng.random::<i64>();
        let times = ark_grumpkin::Fr::from(self.pick(&[0, 1, 1, -1, -1, 2, any]));
        let point = (ark_grumpkin::Affine::generator() * times).into_affine();
        let (x, y) = point.xy().unwrap_or_default();
        // A cube root of one gives another point with the same `y`.
        let root = (Fr::from(-3).sqrt().unwrap() - Fr::ONE) / Fr::from(2);
        let point = match self.rng.random_ratio(1, 10) {
            true => self.pick(&[[x, y + Fr::ONE], [x, Fr::ZERO], [Fr::ZERO, y], [Fr::ONE; 2]]),
            false => self.pick(&[[x, y], [x, y], [x, y], [x * root, y]]),
        };
        self.inputs_of(point)
    }

    fn scalar(&mut self) -> [Input; 2] {
        let order: BigUint = ark_grumpkin::Fr::MODULUS.to_string().parse().unwrap();
        let (any, small) = (self.rng.random::<[u8; 32]>(), self.rng.random_range(0..5u8));
        let any = BigUint::from_bytes_le(&any) % &order;
        let edges = [small.into(), &order - small, &order / 2u8 + small, &order + small];
        let mut bytes =
            self.pick(&[&edges[..3], &edges, &[any.clone(), any]].concat()).to_bytes_le();
        bytes.resize(32, 0);
        let [low, high] = [0, 16].map(|at| Fr::from_le_bytes_mod_order(&bytes[at..][..16]));
        let borrow = Fr::from(self.rng.random_ratio(1, 16));
        self.inputs_of([low + borrow * Fr::from(2).pow([128]), high - borrow])
    }

    fn predicate(&mut self) -> Input {
        let value = predicate(self.rng);
        self.inputs_of([value.into()])[0]
    }

    pub fn curve_sum(it: &mut Draft) {
        let (input1, input2, predicate) = (it.point().into(), it.point().into(), it.predicate());
        let outputs = (it.output(254), it.output(254));
        it.call(Call::EmbeddedCurveAdd { input1, input2, predicate, outputs });
    }

    pub fn curve_products(it: &mut Draft) {
        let count = it.pick(&[0, 1, 1, 1, 1, 2, 2]);
        let points = (0..count).flat_map(|_| it.point()).collect();
        let scalars = (0..count).flat_map(|_| it.scalar()).collect();
        let (predicate, outputs) = (it.predicate(), (it.output(254), it.output(254)));
        it.call(Call::MultiScalarMul { points, scalars, predicate, outputs });
    }
}

//! Ties the gadgets to the witnesses of a call.

use std::array;

use acvm::FieldElement;
use acvm::acir::circuit::opcodes::{BlackBoxFuncCall as Call, FunctionInput};
use acvm::acir::native_types::Witness;
use ark_bn254::Fr;
use ark_ff::Field;

use crate::Form;
use crate::gadgets::bits::{Bit, MAX_BITS};
use crate::gadgets::curve::{self, LIMB_BITS, Point};
use crate::gadgets::word::{Bits, Word};
use crate::gadgets::{blake, keccak, poseidon2, sha256};
use crate::lookups::{IN_PLACE, MAX_SPREAD, Table, hashes};
use crate::lowering::Frame;
use crate::system::{Sum, System};

type Input = FunctionInput<FieldElement>;

impl Frame<'_> {
    pub fn black_box(&mut self, call: &Call<FieldElement>) {
        let looks_up = self.system.form == Form::Lookups;
        match call {
            // Every element of the field has so few bits.
            Call::RANGE { num_bits, .. } if *num_bits as usize > MAX_BITS => {}
            Call::RANGE { input, num_bits } if looks_up && *num_bits > 1 => {
                let input = self.number(input);
                self.system.look_up_range(&input, *num_bits as usize);
            }
            Call::AND { lhs, rhs, num_bits, output } | Call::XOR { lhs, rhs, num_bits, output }
                if looks_up && (2..=MAX_SPREAD).contains(&(*num_bits as usize)) =>
            {
                let bits = *num_bits as usize;
                let [a, b] =
                    [lhs, rhs].map(|it| self.number(it)).map(|it| self.system.spread(&it, bits));
                let table =
                    if matches!(call, Call::AND { .. }) { Table::CARRY } else { Table::PARITY };
                let result = self.system.map(table, &(a + &b), bits, IN_PLACE);
                self.give(&[*output], &[result], &self.guard.clone());
            }
            Call::Sha256Compression { inputs, hash_values, outputs } if looks_up => {
                let block = inputs.iter().map(|it| self.number(it)).collect();
                let state = hash_values.map(|it| self.number(&it));
                let state = hashes::sha256(self.system, block, &state);
                self.give(&outputs[..], &state, &self.guard.clone());
            }
            Call::Keccakf1600 { inputs, outputs } if looks_up => {
                let lanes = inputs.map(|it| self.number(&it));
                let lanes = hashes::keccak(self.system, &lanes);
                self.give(&outputs[..], &lanes, &self.guard.clone());
            }
            Call::RANGE { input, num_bits } => drop(self.bits(input, *num_bits as usize)),
            Call::AND { lhs, rhs, num_bits, output } => {
                self.bitwise([lhs, rhs], *num_bits, *output, System::and);
            }
            Call::XOR { lhs, rhs, num_bits, output } => {
                self.bitwise([lhs, rhs], *num_bits, *output, System::xor);
            }
            Call::Poseidon2Permutation { inputs, outputs } => {
                let state = array::from_fn(|at| self.input(&inputs[at]));
                let state = poseidon2::permute(self.system, state);
                self.give(outputs, &state, &self.guard.clone());
            }
            Call::Sha256Compression { inputs, hash_values, outputs } => {
                let (block, state) = (self.words(&inputs[..]), self.words(&hash_values[..]));
                let state = sha256::compress(self.system, block, &state);
                self.give(&outputs[..], &state, &self.guard.clone());
            }
            Call::Keccakf1600 { inputs, outputs } => {
                let lanes = inputs.each_ref().map(|input| self.bit_array(input));
                for (&output, lane) in outputs.iter().zip(keccak::permute(self.system, lanes)) {
                    self.give_bits(output, &lane);
                }
            }
            Call::Blake2s { inputs, outputs } => self.hash(inputs, outputs, blake::blake2s),
            Call::Blake3 { inputs, outputs } => self.hash(inputs, outputs, blake::blake3),
            Call::EmbeddedCurveAdd { input1, input2, predicate, outputs } => {
                let is_on = self.is_on(predicate);
                let [p, q] = [input1, input2].map(|point| self.point(&point[..], &is_on));
                let sum = curve::add(self.system, &p, &q);
                self.give(&[outputs.0, outputs.1], &sum, &is_on);
            }
            Call::MultiScalarMul { points, scalars, predicate, outputs } => {
                let (is_on, mut total) = (self.is_on(predicate), None);
                for (point, limbs) in points.chunks(2).zip(scalars.chunks(2)) {
                    let point = self.point(point, &is_on);
                    let scalar = [0, 1].map(|at| self.bits_if(&limbs[at], LIMB_BITS[at], &is_on));
                    let product = curve::multiply(self.system, &point, &scalar.concat());
                    let sum = total.map(|total| curve::add(self.system, &total, &product));
                    total = sum.or(Some(product));
                }
                self.give(&[outputs.0, outputs.1], &total.unwrap_or(curve::INFINITY), &is_on);
            }
            Call::AES128Encrypt { .. }
            | Call::EcdsaSecp256k1 { .. }
            | Call::EcdsaSecp256r1 { .. }
            | Call::RecursiveAggregation { .. } => unreachable!("{} is refused", call.name()),
        }
    }

    fn input(&mut self, input: &Input) -> Sum {
        match *input {
            Input::Constant(constant) => Sum::of(constant.into_repr()),
            Input::Witness(witness) => self.wire(witness),
        }
    }

    /// An input whose size will be checked. In a call that is not made, it can be zero.
    fn number(&mut self, input: &Input) -> Sum {
        match input {
            Input::Constant(constant) => &self.guard * constant.into_repr(),
            Input::Witness(witness) => self.wire(*witness),
        }
    }

    /// Requires that the input has at most so many bits.
    fn bits(&mut self, input: &Input, count: usize) -> Vec<Bit> {
        let Input::Witness(witness) = *input else {
            return self.bits_if(input, count, &self.guard.clone());
        };
        let wire = self.wire(witness);
        let known = self.split.entry(witness).or_insert_with(|| self.system.bits(&wire, count));
        if known.len() > count {
            self.system.require_equal(&self.system.pack(&known.split_off(count)), &Sum::ZERO);
        }
        known.iter().copied().chain(std::iter::repeat(Bit::of(false))).take(count).collect()
    }

    /// The same if the bit `is_on` is set. Otherwise it requires nothing, and the bits are zero.
    fn bits_if(&mut self, input: &Input, count: usize, is_on: &Sum) -> Vec<Bit> {
        if is_always(is_on) && !input.is_constant() {
            return self.bits(input, count);
        }
        let input = self.input(input);
        let input = self.system.mul(is_on, &input);
        self.system.bits(&input, count)
    }

    fn bit_array<const N: usize>(&mut self, input: &Input) -> [Bit; N] {
        self.bits(input, N).try_into().expect("so many were asked for")
    }

    fn words(&mut self, inputs: &[Input]) -> Vec<Word> {
        let word = |input| {
            let bits = self.bit_array(input);
            let sum = if input.is_constant() { self.system.pack(&bits) } else { self.input(input) };
            Word { bits, sum }
        };
        inputs.iter().map(word).collect()
    }

    /// Noir's solver takes any predicate but 1 to be false.
    fn is_on(&mut self, predicate: &Input) -> Sum {
        let difference = self.input(predicate) - &Sum::ONE;
        let is_one = self.system.is_zero(&difference);
        self.system.mul(&is_one, &self.guard)
    }

    fn point(&mut self, coordinates: &[Input], is_on: &Sum) -> Point {
        let point = [0, 1].map(|at| self.input(&coordinates[at]));
        curve::checked(self.system, point, is_on)
    }

    /// Requires that the outputs are the results if the bit `is_on` is set, and otherwise zero.
    fn give(&mut self, outputs: &[Witness], results: &[Sum], is_on: &Sum) {
        assert_eq!(outputs.len(), results.len());
        for (&output, result) in outputs.iter().zip(results) {
            let output = self.wire(output);
            self.system.require(is_on, result, &output);
        }
    }

    fn give_bits(&mut self, output: Witness, bits: &[Bit]) {
        self.give(&[output], &[self.system.pack(bits)], &self.guard.clone());
        if is_always(&self.guard) {
            self.split.entry(output).or_insert_with(|| bits.to_vec());
        }
    }

    fn bitwise(
        &mut self,
        inputs: [&Input; 2],
        count: u32,
        output: Witness,
        operation: fn(&mut System, Bit, Bit) -> Bit,
    ) {
        let [a, b] = inputs.map(|input| self.bits(input, count as usize));
        let bits = Vec::from_iter(a.into_iter().zip(b).map(|(a, b)| operation(self.system, a, b)));
        self.give_bits(output, &bits);
    }

    fn hash(
        &mut self,
        bytes: &[Input],
        outputs: &[Witness; 32],
        hash: fn(&mut System, &[Bit]) -> [Bits; 8],
    ) {
        let message = Vec::from_iter(bytes.iter().flat_map(|byte| self.bits(byte, 8)));
        let hash = hash(self.system, &message);
        for (&output, byte) in outputs.iter().zip(hash.as_flattened().chunks(8)) {
            self.give_bits(output, byte);
        }
    }
}

fn is_always(bit: &Sum) -> bool {
    bit.as_constant() == Some(Fr::ONE)
}

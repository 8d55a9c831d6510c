//! Rank-one constraints and their values, made by the same calls.
//!
//! A program is lowered once for its constraints, and again for each witness. Both must number the
//! wires alike, so no caller may branch on a value, unless it is a [constant](Sum::as_constant).

use std::io::{self, Read, Seek, Write};
use std::ops::{Add, Mul, Neg, Sub};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInt, Field, PrimeField};
use shardproof_circuit::Witness;

use crate::{Form, lookups::rows::LookupRows};

/// A linear combination of wires, and its value.
#[derive(Clone, Debug)]
pub struct Sum {
    /// Empty when only the witness is being made.
    terms: Vec<(u32, Fr)>,
    constant: Fr,
    /// No fewer than `terms` has when the constraints are being made.
    most_terms: usize,
    value: Fr,
}

impl Sum {
    pub const ZERO: Self = Self::of(Fr::ZERO);
    pub const ONE: Self = Self::of(Fr::ONE);

    pub const fn of(constant: Fr) -> Self {
        Self { terms: Vec::new(), constant, most_terms: 0, value: constant }
    }

    pub fn value(&self) -> Fr {
        self.value
    }

    pub fn as_constant(&self) -> Option<Fr> {
        (self.most_terms == 0).then_some(self.constant)
    }

    pub fn most_terms(&self) -> usize {
        self.most_terms
    }

    /// Its terms, with the wires rising and no coefficient zero. The constant is that of wire 0.
    pub fn into_terms(mut self) -> Vec<(u32, Fr)> {
        self.terms.push((0, self.constant));
        self.terms.sort_by_key(|term| term.0);
        let merged = self.terms.chunk_by(|a, b| a.0 == b.0);
        let merged = merged.map(|same| (same[0].0, same.iter().map(|it| it.1).sum::<Fr>()));
        merged.filter(|term| term.1 != Fr::ZERO).collect()
    }
}

impl Add<&Sum> for Sum {
    type Output = Self;

    fn add(mut self, other: &Self) -> Self {
        self.terms.extend(&other.terms);
        self.constant += other.constant;
        self.value += other.value;
        self.most_terms += other.most_terms;
        self
    }
}

impl Neg for Sum {
    type Output = Self;

    fn neg(mut self) -> Self {
        self.terms.iter_mut().for_each(|term| term.1 = -term.1);
        Self { constant: -self.constant, value: -self.value, ..self }
    }
}

impl Sub<&Sum> for Sum {
    type Output = Self;

    fn sub(self, other: &Self) -> Self {
        self + &-other.clone()
    }
}

impl Mul<Fr> for Sum {
    type Output = Self;

    fn mul(mut self, factor: Fr) -> Self {
        self.terms.iter_mut().for_each(|term| term.1 *= factor);
        Self { constant: self.constant * factor, value: self.value * factor, ..self }
    }
}

macro_rules! by_reference {
    ($($trait:ident $method:ident $other:ty),*) => {$(
        impl $trait<$other> for &Sum {
            type Output = Sum;

            fn $method(self, other: $other) -> Sum {
                self.clone().$method(other)
            }
        }
    )*};
}
by_reference!(Add add &Sum, Sub sub &Sum, Mul mul Fr);

impl std::iter::Sum for Sum {
    fn sum<I: Iterator<Item = Self>>(sums: I) -> Self {
        sums.fold(Self::ZERO, |all, one| all + &one)
    }
}

/// Keeps either the constraints, as a .r1cs file has them, or the values, as a .wtns file does.
pub struct System {
    pub form: Form,
    lookups: LookupRows,
    keeps_constraints: bool,
    bytes: Vec<u8>,
    wires: u32,
    constraints: u64,
}

impl System {
    pub fn for_constraints(form: Form) -> Self {
        Self {
            form,
            lookups: LookupRows::default(),
            keeps_constraints: true,
            bytes: header(0, 0, 0, 0),
            wires: 1,
            constraints: 0,
        }
    }

    pub fn for_values(form: Form) -> Self {
        let mut bytes = Witness::header(0);
        put(&mut bytes, BigInt::one());
        Self { keeps_constraints: false, bytes, ..Self::for_constraints(form) }
    }

    pub fn wires(&self) -> u32 {
        self.wires
    }

    /// None for a witness.
    pub fn lookup_rows(&mut self) -> Option<&mut LookupRows> {
        self.keeps_constraints.then_some(&mut self.lookups)
    }

    /// The wires or the constraints so far, whichever are more.
    pub fn size(&self) -> u64 {
        self.constraints.max(self.wires.into())
    }

    /// The number of a new wire that nothing constrains yet.
    pub fn wire(&mut self, value: BigInt<4>) -> u32 {
        if !self.keeps_constraints {
            put(&mut self.bytes, value);
        }
        self.wires = self.wires.checked_add(1).expect("no opcode has billions of wires");
        self.wires - 1
    }

    /// The sum of these `terms`, which the caller knows to have this `value`.
    pub fn sum(
        &self,
        value: Fr,
        most_terms: usize,
        terms: impl IntoIterator<Item = (u32, Fr)>,
    ) -> Sum {
        let terms = if self.keeps_constraints { Vec::from_iter(terms) } else { Vec::new() };
        Sum { terms, constant: Fr::ZERO, most_terms, value }
    }

    /// A new wire, in which a forger may put anything.
    pub fn hint(&mut self, value: Fr) -> Sum {
        let wire = self.wire(value.into_bigint());
        self.sum(value, 1, [(wire, Fr::ONE)])
    }

    /// Requires `a·b = c` of what `sides` gives, which is not called for a witness.
    pub fn require_with(&mut self, sides: impl FnOnce(&Self) -> [Sum; 3]) {
        if !self.keeps_constraints {
            return;
        }
        self.constraints += 1;
        for merged in sides(self).map(Sum::into_terms) {
            self.bytes.extend((merged.len() as u32).to_le_bytes());
            for (wire, coefficient) in merged {
                self.bytes.extend(wire.to_le_bytes());
                put(&mut self.bytes, coefficient.into_bigint());
            }
        }
    }

    /// Requires `a·b = c`.
    pub fn require(&mut self, a: &Sum, b: &Sum, c: &Sum) {
        self.require_with(|_| [a, b, c].map(Sum::clone));
    }

    pub fn require_equal(&mut self, a: &Sum, b: &Sum) {
        if a.as_constant().is_none() || a.as_constant() != b.as_constant() {
            self.require_with(|_| [Sum::ZERO, Sum::ZERO, a - b]);
        }
    }

    pub fn require_bit(&mut self, a: &Sum) {
        self.require_with(|_| [a.clone(), a - &Sum::ONE, Sum::ZERO]);
    }

    /// `a·b + c`, as a wire of its own unless a factor is constant.
    pub fn mul_add(&mut self, a: &Sum, b: &Sum, c: &Sum) -> Sum {
        match (a.as_constant(), b.as_constant()) {
            (Some(factor), _) | (_, Some(factor)) if factor == Fr::ZERO => c.clone(),
            (Some(factor), _) => b * factor + c,
            (_, Some(factor)) => a * factor + c,
            _ => {
                let result = self.hint(a.value * b.value + c.value);
                self.require_with(|_| [a.clone(), b.clone(), &result - c]);
                result
            }
        }
    }

    pub fn mul(&mut self, a: &Sum, b: &Sum) -> Sum {
        self.mul_add(a, b, &Sum::ZERO)
    }

    /// `condition` must be known to be a bit.
    pub fn select(&mut self, condition: &Sum, then: &Sum, otherwise: &Sum) -> Sum {
        self.mul_add(condition, &(then - otherwise), otherwise)
    }

    /// The same value in one term.
    pub fn name(&mut self, sum: Sum) -> Sum {
        if sum.most_terms == 0 {
            return sum;
        }
        let name = self.hint(sum.value);
        self.require_equal(&name, &sum);
        name
    }

    /// `a/b`. The caller must know that `b` is not zero, or a forger chooses the result.
    pub fn divide(&mut self, a: &Sum, b: &Sum) -> Sum {
        let quotient = self.hint(a.value * b.value.inverse().unwrap_or_default());
        self.require(&quotient, b, a);
        quotient
    }

    /// One if `a` is zero, and otherwise zero.
    pub fn is_zero(&mut self, a: &Sum) -> Sum {
        if let Some(constant) = a.as_constant() {
            return Sum::of((constant == Fr::ZERO).into());
        }
        let inverse = self.hint(a.value.inverse().unwrap_or_default());
        let result = self.mul_add(&-inverse, a, &Sum::ONE);
        self.require(&result, a, &Sum::ZERO);
        result
    }

    /// Moves the constraints so far to their file.
    pub fn drain(&mut self, file: &mut dyn Write) -> io::Result<()> {
        if self.keeps_constraints {
            file.write_all(&self.bytes)?;
            self.bytes.clear();
        }
        Ok(())
    }

    /// Ends the .r1cs file, and gives what it cannot say. The first wires that were made are the `public` ones.
    pub fn finish_r1cs(
        mut self,
        public: u32,
        file: &mut (impl Write + Seek),
    ) -> io::Result<LookupRows> {
        self.drain(file)?;
        let section = file.stream_position()? - header(0, 0, 0, 0).len() as u64;
        let constraints = self.constraints.try_into().map_err(io::Error::other)?;
        // Its reader believes in no more wires than it has bytes, and skips a section of this type.
        file.write_all(
            &[&u32::MAX.to_le_bytes()[..], &u64::from(self.wires).to_le_bytes()].concat(),
        )?;
        io::copy(&mut io::repeat(0).take(self.wires.into()), file)?;
        file.rewind()?;
        file.write_all(&header(self.wires, public, constraints, section))?;
        file.flush().map(|()| self.lookups)
    }

    pub fn finish_witness(mut self) -> Witness {
        let header = Witness::header(self.wires);
        self.bytes[..header.len()].copy_from_slice(&header);
        Witness::from_bytes(self.bytes).expect("it has a value for each wire")
    }
}

fn put(bytes: &mut Vec<u8>, number: BigInt<4>) {
    bytes.extend_from_slice(number.0.map(u64::to_le_bytes).as_flattened());
}

/// All of a .r1cs file that comes before the constraints, whose section has so many bytes.
fn header(wires: u32, public: u32, constraints: u32, section: u64) -> Vec<u8> {
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
    // Version 1, three sections; the header, of 64 bytes; numbers of 32 bytes.
    let mut bytes = [b"r1cs".to_vec(), words(&[1, 3, 1, 64, 0, 32])].concat();
    put(&mut bytes, Fr::MODULUS);
    // No outputs, private inputs or labels; the second section.
    bytes.extend(words(&[wires, 0, public, 0, 0, 0, constraints, 2]));
    bytes.extend(section.to_le_bytes());
    bytes
}

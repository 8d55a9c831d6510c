//! R1CS to gates, one constraint at a time.
//!
//! Every gate but a constraint's last defines a new variable from earlier ones, so it holds for
//! exactly one value of that variable. With those values put in, the last gate is a non-zero
//! multiple of the constraint. Hence the gates accept exactly the witnesses that the R1CS accepts.
//! A constraint that a wire is a [bit](super::bits) may instead be checked by some later row.

use std::collections::HashMap;

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};

use super::{
    Combination, Constraints, Located, Term,
    bits::WaitingBits,
    columns::Homes,
    layout::{BITS_A_ROW, R1csLayout, WideGate},
    quintic,
    r1cs::R1cs,
};
use crate::{
    Circuit, CircuitWriter, Result,
    error::{ensure, malformed},
    gate::MINUS_ONE,
};

/// Bounds the memory of remembered sums, and how far back a gate may reach for one.
const REMEMBERED_TERMS: usize = 1 << 16;

/// Progress is told once for so many constraints.
const PROGRESS_STEP: u64 = 1 << 16;

/// `homes` has the columns that the products need.
pub(super) fn write_rows(
    r1cs: &dyn Constraints,
    order: &[Located],
    layout: R1csLayout,
    mut homes: Homes,
    progress: &(dyn Fn(R1csLayout, u64, u64) + Sync),
) -> Result<Circuit> {
    let mut writer = CircuitWriter::new(layout.relation(), r1cs.public(), r1cs.wires())?;
    let told = order.iter().zip(0..).map(|(&constraint, done)| {
        if done % PROGRESS_STEP == 0 {
            progress(layout, done, order.len() as u64);
        }
        constraint
    });
    for_each_gate(r1cs, told, layout, |constraint, mut gate| {
        let columns = homes.place(&mut gate);
        gate.with_row(columns, constraint, |sources, row| writer.push_from(sources, row))
    })?;
    writer.finish()
}

/// The most memory that a conversion takes: a place for each constraint, a byte for each variable,
/// the longest constraint, which each layout holds several times over, and the quintic layout's windows.
pub fn conversion_bytes(bytes: &[u8], most_terms: u64) -> Result<u64> {
    let r1cs = R1cs::parse(bytes)?;
    let (number, terms) = r1cs.longest()?;
    ensure!(
        terms <= most_terms,
        "constraint {number} has {terms} terms, and the limit is {most_terms}: split it, or send \
         what `shardproof convert` makes of the file"
    );
    let variables = u64::from(r1cs.wires) + bytes.len() as u64 / 36;
    Ok(size_of::<Located>() as u64 * u64::from(r1cs.constraints)
        + 2 * variables
        + quintic::most_bytes(&r1cs, bytes.len() as u64)
        + 512 * (terms + REMEMBERED_TERMS as u64))
}

/// Gives `each` the gates in order, and the number of the constraint that each comes from.
pub(super) fn for_each_gate(
    r1cs: &dyn Constraints,
    order: impl Iterator<Item = Located>,
    layout: R1csLayout,
    each: impl FnMut(u32, WideGate) -> Result<()>,
) -> Result<()> {
    let mut converter = Converter {
        each,
        layout,
        source: 0,
        next_variable: r1cs.wires(),
        sums: HashMap::new(),
        remembered_terms: 0,
        waiting: WaitingBits::default(),
        overdue: Vec::new(),
    };
    for constraint in order {
        shardproof_kernels::checkpoint();
        converter.source = constraint.number;
        converter.constraint(r1cs.read(constraint)?)?;
        converter.check_overdue_bits(false)?;
    }
    converter.check_overdue_bits(true)
}

struct Converter<F> {
    each: F,
    layout: R1csLayout,
    source: u32,
    next_variable: u32,
    /// The variables that hold recent factors: an S-box `x^5` has `x` as a factor three times.
    sums: HashMap<Vec<Term>, Term>,
    remembered_terms: usize,
    waiting: WaitingBits,
    /// Bits that no sum took, with their constraints, until they fill a row.
    overdue: Vec<(u32, u32)>,
}

impl<F: FnMut(u32, WideGate) -> Result<()>> Converter<F> {
    fn constraint(&mut self, [mut a, mut b, c]: [Combination; 3]) -> Result<()> {
        if a.terms.is_empty() || b.terms.is_empty() {
            let (factor, other) =
                if a.terms.is_empty() { (a.constant, b) } else { (b.constant, a) };
            return self.linear(other.times(factor).chain(c.times(MINUS_ONE)).collect());
        }

        // A must become one variable, and B can stay a sum if it fits. So B is the longer that does.
        let room = self.layout.cells() - 2;
        let saving =
            |side: &Combination| if side.terms.len() <= room { side.terms.len() - 1 } else { 0 };
        if saving(&a) > saving(&b) {
            (a, b) = (b, a);
        }
        let x = self.factor(a.terms)?;
        if b.terms.len() > room || self.sums.contains_key(&b.terms) {
            b.terms = vec![self.factor(b.terms)?];
        }
        let mut gate = WideGate::product(self.layout, (x, a.constant), (&b.terms, b.constant));
        let mut rest: Vec<_> = c.times(MINUS_ONE).filter(|&term| !gate.absorbs(term)).collect();
        let last = rest.pop().unwrap_or_default();
        let overflow = rest.split_off(rest.len().min(gate.room()));
        rest.into_iter().for_each(|term| gate.push(term));
        if overflow.is_empty() {
            return self.emit(gate, last);
        }
        let so_far = self.define(gate)?;
        self.linear(overflow.into_iter().chain([last, so_far]).collect())
    }

    /// Requires the terms to add up to zero.
    fn linear(&mut self, terms: Vec<Term>) -> Result<()> {
        let Combination { constant, mut terms } = Combination::of(terms);
        if terms.is_empty() && constant == Fr::ZERO {
            return Ok(());
        }
        let last = terms.pop().unwrap_or_default();
        let gate = self.adding(&terms, constant)?;
        self.emit(gate, last)
    }

    /// One term that equals the sum of `terms`. It costs nothing if they were a factor recently.
    fn factor(&mut self, terms: Vec<Term>) -> Result<Term> {
        if let [term] = terms[..] {
            return Ok(term);
        }
        if let Some(&known) = self.sums.get(&terms) {
            return Ok(known);
        }
        let gate = self.adding(&terms, Fr::ZERO)?;
        let sum = self.define(gate)?;
        if self.remembered_terms > REMEMBERED_TERMS {
            self.sums.clear();
            self.remembered_terms = 0;
        }
        self.remembered_terms += terms.len();
        self.sums.insert(terms, sum);
        Ok(sum)
    }

    /// A gate that adds up the terms and the constant, after gates for as many as do not fit.
    fn adding(&mut self, terms: &[Term], constant: Fr) -> Result<WideGate> {
        let mut gate = WideGate::new(self.layout, Fr::ZERO);
        for &term in terms {
            if gate.room() == 0 {
                let so_far = self.define(gate)?;
                gate = WideGate::new(self.layout, Fr::ZERO);
                gate.push(so_far);
            }
            gate.push(term);
        }
        gate.absorbs((0, constant));
        Ok(gate)
    }

    /// A new variable, for the value of all the gate's terms.
    fn define(&mut self, gate: WideGate) -> Result<Term> {
        let variable = self.next_variable;
        self.next_variable = variable
            .checked_add(1)
            .ok_or_else(|| malformed!("the circuit has too many variables"))?;
        self.emit(gate, (variable, MINUS_ONE)).map(|()| (variable, Fr::ONE))
    }

    fn emit(&mut self, mut gate: WideGate, last: Term) -> Result<()> {
        if last.0 != 0 {
            gate.push(last);
        }
        if self.layout == R1csLayout::Bits {
            match gate.as_bit_check() {
                Some(wire) if self.waiting.add(wire, self.source) => return Ok(()),
                _ if gate.is_product() => {}
                _ => gate.bits = self.waiting.take_among(gate.variables()),
            }
        }
        (self.each)(self.source, gate)
    }

    /// They get rows that do nothing else. The last such row repeats a bit to fill its cells.
    fn check_overdue_bits(&mut self, is_over: bool) -> Result<()> {
        while let Some(bit) = self.waiting.take_overdue(is_over) {
            self.overdue.push(bit);
        }
        let ready = self.overdue.len() - if is_over { 0 } else { self.overdue.len() % BITS_A_ROW };
        for bits in self.overdue[..ready].chunks(BITS_A_ROW) {
            let mut gate = WideGate::new(self.layout, Fr::ZERO);
            let bits: [_; BITS_A_ROW] = std::array::from_fn(|at| bits[at % bits.len()]);
            bits.iter().for_each(|&(wire, _)| gate.push((wire, Fr::ZERO)));
            gate.bits = Some(std::array::from_fn(|at| (at, bits[at].1)));
            (self.each)(bits[0].1, gate)?;
        }
        self.overdue.drain(..ready);
        Ok(())
    }
}

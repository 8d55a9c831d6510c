//! Copies of one R1CS, wired together: a benchmark of any size from a circuit that compiles quickly.
//!
//! The wires are the constant, the first copy's public values, a public serial number, the rest of
//! the first copy, each other copy, and the *links*. The serial number makes statements differ, so a
//! few witnesses serve any number of batches.
//!
//! The links are one chain, from the serial number through every copy. Each is
//! `(last + own) * (last + far)`, for a wire of the copy that it follows and a wire of any copy.
//! They stand for a rollup's chain of roots, and for the hash that reads every transaction.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field, PrimeField};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Constraints, field_header,
    r1cs::{CONSTRAINTS_SECTION, HEADER_SECTION, MAGIC, R1cs},
    scalar_to_bytes,
};
use crate::{Result, Witness, error::ensure, witness};

/// In `payments`, one bit goes to the hash of the batch's data for every 640 constraints.
const CONSTRAINTS_A_LINK: u32 = 512;

/// Copies of one R1CS, wired together, as one larger R1CS.
pub struct Copies {
    copies: u32,
    /// Of one copy, like the next two.
    wires: u32,
    public: u32,
    constraints: u32,
    /// One copy's constraints as a file has them, and where in that each wire is named.
    pattern: Vec<u8>,
    mentions: Vec<usize>,
}

impl Copies {
    /// `r1cs` is the content of a .r1cs file.
    pub fn new(r1cs: &[u8], copies: u32) -> Result<Self> {
        let r1cs = R1cs::parse(r1cs)?;
        let R1cs { wires, public, constraints, .. } = r1cs;
        let fits = copies > 0
            && (wires.max(constraints) + 1 + constraints / CONSTRAINTS_A_LINK)
                .checked_mul(copies)
                .is_some();
        ensure!(fits, "a .r1cs file cannot hold {copies} copies");
        let (mut pattern, mut mentions) = (Vec::new(), Vec::new());
        for constraint in r1cs.locate()? {
            for side in r1cs.read(constraint)? {
                let terms: Vec<_> = side.times(Fr::ONE).filter(|term| term.1 != Fr::ZERO).collect();
                pattern.extend((terms.len() as u32).to_le_bytes());
                for (wire, coefficient) in terms {
                    mentions.push(pattern.len());
                    pattern.extend(wire.to_le_bytes());
                    pattern.extend(scalar_to_bytes(coefficient));
                }
            }
        }
        Ok(Self { copies, wires, public, constraints, pattern, mentions })
    }

    /// Of all copies and links.
    pub fn constraints(&self) -> u32 {
        self.copies * (self.constraints + self.links())
    }

    /// Of one copy.
    fn links(&self) -> u32 {
        if self.wires > 1 { self.constraints / CONSTRAINTS_A_LINK } else { 0 }
    }

    fn first_link(&self) -> u32 {
        2 + self.copies * (self.wires - 1)
    }

    /// How many values a witness of the whole has.
    pub fn witness_len(&self) -> u32 {
        self.first_link() + self.copies * self.links()
    }

    /// What each link of this copy reads: twice a copy and a wire of it.
    fn linked(&self, copy: u32) -> impl Iterator<Item = [(u32, u32); 2]> {
        let mut rng = ChaCha8Rng::seed_from_u64(copy.into());
        (0..self.links()).map(move |_| {
            [copy, rng.random_range(0..self.copies)].map(|of| (of, rng.random_range(1..self.wires)))
        })
    }

    fn wire(&self, copy: u32, wire: u32) -> u32 {
        let is_before_serial = wire == 0 || (copy == 0 && wire <= self.public);
        if is_before_serial { wire } else { 1 + copy * (self.wires - 1) + wire }
    }

    /// Writes all the copies as one .r1cs file.
    pub fn write_r1cs(&self, path: impl AsRef<Path>) -> Result<()> {
        let words = |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect();
        let [outputs, private_inputs] = [0; 2];
        let header: [Vec<u8>; 4] = [
            field_header(),
            words(&[self.witness_len(), outputs, self.public + 1, private_inputs]),
            u64::from(self.witness_len()).to_le_bytes().into(),
            words(&[self.constraints()]),
        ];
        let (header, version, sections) = (header.concat(), 1, 2);
        let mut file = BufWriter::new(File::create(path)?);
        file.write_all(MAGIC.as_bytes())?;
        file.write_all(&words(&[version, sections, HEADER_SECTION]))?;
        file.write_all(&(header.len() as u64).to_le_bytes())?;
        file.write_all(&header)?;
        file.write_all(&CONSTRAINTS_SECTION.to_le_bytes())?;
        let bytes_each = self.pattern.len() + self.links() as usize * link(0, [0; 2], 0).len();
        file.write_all(&(u64::from(self.copies) * bytes_each as u64).to_le_bytes())?;
        let (mut last, mut links) = (self.public + 1, self.first_link()..);
        for copy in 0..self.copies {
            let mut bytes = self.pattern.clone();
            for &at in &self.mentions {
                let name = &mut bytes[at..].as_chunks_mut().0[0];
                *name = self.wire(copy, u32::from_le_bytes(*name)).to_le_bytes();
            }
            for (read, next) in self.linked(copy).zip(&mut links) {
                bytes.extend(link(last, read.map(|(of, wire)| self.wire(of, wire)), next));
                last = next;
            }
            file.write_all(&bytes)?;
        }
        Ok(file.flush()?)
    }

    /// `of_copy` gives a witness of the original circuit for each copy.
    pub fn write_witness<'a>(
        &self,
        serial: u64,
        mut of_copy: impl FnMut() -> &'a Witness,
        path: impl AsRef<Path>,
    ) -> Result<Witness> {
        let mut file = File::create(&path)?;
        file.write_all(&witness::header(self.witness_len()))?;
        let all: Vec<_> = (0..self.copies).map(|_| of_copy()).collect();
        for (copy, own) in all.iter().enumerate() {
            own.check_len(self.wires)?;
            let (head, rest) = own.words().split_at(1 + self.public as usize);
            if copy == 0 {
                file.write_all(head.as_flattened())?;
                file.write_all(&scalar_to_bytes(serial.into()))?;
            } else {
                file.write_all(head[1..].as_flattened())?;
            }
            file.write_all(rest.as_flattened())?;
        }
        let value = |(of, wire): (u32, u32)| {
            Fr::from_le_bytes_mod_order(&all[of as usize].words()[wire as usize])
        };
        let (mut last, mut links) = (Fr::from(serial), Vec::new());
        for [own, far] in (0..self.copies).flat_map(|copy| self.linked(copy)) {
            last = (last + value(own)) * (last + value(far));
            links.extend(scalar_to_bytes(last));
        }
        file.write_all(&links)?;
        Witness::open(path)
    }
}

/// The constraint `(last + own) * (last + far) = next`, as a file has it.
fn link(last: u32, read: [u32; 2], next: u32) -> Vec<u8> {
    let [own, far] = read.map(|wire| [wire.min(last), wire.max(last)]);
    let mut bytes = Vec::new();
    for side in [&own[..], &far, &[next]] {
        bytes.extend((side.len() as u32).to_le_bytes());
        for wire in side {
            bytes.extend(wire.to_le_bytes());
            bytes.extend(scalar_to_bytes(Fr::ONE));
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Circuit;

    #[test]
    fn no_copy_can_take_another_true_witness_unless_the_links_follow() {
        // Its wires 1, 2 and 3 are x, y and (x + y)^2.
        let one = link(1, [2, 2], 3);
        let (constraints, each) = (16 * CONSTRAINTS_A_LINK, [4, 40, 80, 116, 156]);
        let starts = (0..constraints as usize).map(|number| number * one.len());
        let mentions = starts.flat_map(|start| each.map(|at| start + at)).collect();
        let pattern = one.repeat(constraints as usize);
        let copies = Copies { copies: 4, wires: 4, public: 0, constraints, pattern, mentions };
        let dir = tempfile::tempdir().unwrap();
        let [r1cs, wtns] = ["r1cs", "wtns"].map(|name| dir.path().join(name));
        copies.write_r1cs(&r1cs).unwrap();
        let (circuit, own) = (Circuit::open(r1cs).unwrap(), [1, 2, 9].map(Fr::from));
        let own = Witness::from_values(&own);
        let whole = copies.write_witness(77, || &own, wtns).unwrap();
        assert!(circuit.first_failure(&whole).unwrap().is_none());
        for copy in 0..4 {
            let words = whole.words()[1..].iter();
            let mut values = Vec::from_iter(words.map(|it| Fr::from_le_bytes_mod_order(it)));
            values[1 + 3 * copy..][..3].copy_from_slice(&[2, 3, 25].map(Fr::from));
            assert!(
                circuit.first_failure(&Witness::from_values(&values)).unwrap().is_some(),
                "{copy}"
            );
        }
    }
}

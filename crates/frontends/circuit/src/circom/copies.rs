//! Copies of one R1CS laid side by side: a benchmark of any size from a circuit that compiles quickly.
//!
//! The wires are the constant, the first copy's public values, a public serial number that no
//! constraint mentions, the rest of the first copy, and then each other copy, all private. The
//! serial number makes statements differ, so a few witnesses serve any number of batches.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, Field};

use super::{
    field_header,
    r1cs::{CONSTRAINTS_SECTION, HEADER_SECTION, MAGIC, R1cs},
    scalar_to_bytes,
};
use crate::{Result, Witness, error::ensure, witness};

/// Copies of one R1CS, side by side, as one larger R1CS.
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
        let fits = copies > 0 && (wires.max(constraints) + 1).checked_mul(copies).is_some();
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

    /// Of all copies.
    pub fn constraints(&self) -> u32 {
        self.copies * self.constraints
    }

    fn witness_len(&self) -> u32 {
        2 + self.copies * (self.wires - 1)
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
        file.write_all(&(u64::from(self.copies) * self.pattern.len() as u64).to_le_bytes())?;
        for copy in 0..self.copies {
            let mut bytes = self.pattern.clone();
            for &at in &self.mentions {
                let name = &mut bytes[at..].as_chunks_mut().0[0];
                *name = self.wire(copy, u32::from_le_bytes(*name)).to_le_bytes();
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
        for copy in 0..self.copies {
            let own = of_copy();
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
        Witness::open(path)
    }
}

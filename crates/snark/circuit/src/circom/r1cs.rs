//! Reads a .r1cs file: constraints `A·B = C`, each side a linear combination of wires.

use super::{Combination, Constraints, Cursor, Located, scalar_from_bytes};
use crate::{
    Result,
    error::{ensure, malformed},
    pinned::{Block, Pinned},
};

pub const MAGIC: &str = "r1cs";

pub const HEADER_SECTION: u32 = 1;
pub const CONSTRAINTS_SECTION: u32 = 2;
const LABELS_SECTION: u32 = 3;
const CUSTOM_GATE_SECTIONS: [u32; 2] = [4, 5];

pub struct R1cs<'a> {
    /// The constant 1 included.
    pub wires: u32,
    /// Outputs, then public inputs: wires 1 and up, which is snarkjs's order.
    pub public: u32,
    pub constraints: u32,
    section: &'a [u8],
    pinned: Option<&'a Pinned>,
}

/// Reads what decides the circuit, against the file's fingerprints if it has any.
struct Checked<'a>(Option<(&'a Pinned, Block)>);

impl<'a> Checked<'a> {
    fn by(pinned: Option<&'a Pinned>) -> Self {
        Self(pinned.map(|it| (it, Block::NONE)))
    }

    #[inline]
    fn array<const N: usize>(&mut self, unread: &mut Cursor) -> Result<[u8; N]> {
        let part = unread.array()?;
        let Some((pinned, last)) = &mut self.0 else { return Ok(*part) };
        pinned.word(part, last).ok_or_else(|| malformed!("the file has changed"))
    }

    #[inline]
    fn u32(&mut self, unread: &mut Cursor) -> Result<u32> {
        self.array(unread).map(u32::from_le_bytes)
    }
}

impl<'a> R1cs<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        Self::parse_with(bytes, None)
    }

    pub fn parse_with(bytes: &'a [u8], pinned: Option<&'a Pinned>) -> Result<Self> {
        let mut file = Cursor(bytes);
        let (mut header, mut constraints, mut labels) = (None, None, None);
        for _ in 0..file.preamble(MAGIC, 1)? {
            let (kind, section) = file.section()?;
            // Skipping them, as the format asks for unknown sections, would drop constraints.
            // circom 2.0.6 to 2.0.8 write them even with a count of zero.
            ensure!(
                !CUSTOM_GATE_SECTIONS.contains(&kind) || section.0 == [0; 4],
                "custom gates are not supported: write the circuit without `template custom`"
            );
            let slot = match kind {
                HEADER_SECTION => &mut header,
                CONSTRAINTS_SECTION => &mut constraints,
                LABELS_SECTION => &mut labels,
                _ => continue,
            };
            ensure!(slot.replace(section).is_none(), "the R1CS has two sections of type {kind}");
        }
        ensure!(file.0.is_empty(), "the R1CS has bytes after its last section");
        let (Some(mut header), Some(unread)) = (header, constraints) else {
            return Err(malformed!("the R1CS lacks its header or its constraints"));
        };

        header.field_header()?;
        let mut checked = Checked::by(pinned);
        let wires = checked.u32(&mut header)?;
        let public = u64::from(checked.u32(&mut header)?) + u64::from(checked.u32(&mut header)?);
        let (_private_inputs, _labels) = (header.u32()?, header.u64()?);
        let constraints = checked.u32(&mut header)?;
        ensure!(header.0.is_empty(), "the R1CS's header is too long");
        ensure!(public < wires.into(), "the R1CS claims {public} public values in {wires} wires");
        // Memory is kept for each wire, so the file's own length has to vouch for their number.
        let plausible = match labels {
            Some(labels) => labels.0.len() as u64 == 8 * u64::from(wires),
            None => wires as usize <= bytes.len(),
        };
        ensure!(plausible, "the R1CS's header claims {wires} wires, which is not what it holds");
        Ok(Self { wires, public: public as u32, constraints, section: unread.0, pinned })
    }

    /// The number of the constraint that has the most terms, and how many.
    pub fn longest(&self) -> Result<(u32, u64)> {
        let (mut unread, mut longest) = (Cursor(self.section), (0, 0));
        for number in 0..self.constraints {
            shardproof_kernels::checkpoint();
            let mut terms = 0;
            for _ in 0..3 {
                self.side(number, &mut unread, |_, _| {
                    terms += 1;
                    Ok(())
                })?;
            }
            longest = if terms > longest.1 { (number, terms) } else { longest };
        }
        Ok(longest)
    }

    /// Gives `each` the wire and the coefficient of every term of the next side.
    fn side(
        &self,
        number: u32,
        unread: &mut Cursor,
        mut each: impl FnMut(u32, &[u8; 32]) -> Result<()>,
    ) -> Result<()> {
        let mut checked = Checked::by(self.pinned);
        let mut terms = || {
            (0..checked.u32(unread)?).try_for_each(|_| {
                let (wire, coefficient) = (checked.u32(unread)?, &checked.array(unread)?);
                ensure!(wire < self.wires, "there is no wire {wire}");
                each(wire, coefficient)
            })
        };
        terms().map_err(|error| malformed!("constraint {number}: {error}"))
    }
}

impl Constraints for R1cs<'_> {
    fn wires(&self) -> u32 {
        self.wires
    }

    fn public(&self) -> u32 {
        self.public
    }

    fn locate(&self) -> Result<Vec<Located>> {
        let (mut unread, mut located) = (Cursor(self.section), Vec::new());
        for number in 0..self.constraints {
            let (offset, mut highest_wire) = (self.section.len() - unread.0.len(), 0);
            for _ in 0..3 {
                self.side(number, &mut unread, |wire, _| {
                    highest_wire = highest_wire.max(wire);
                    Ok(())
                })?;
            }
            located.push(Located { number, highest_wire, offset });
        }
        let claimed = self.constraints;
        ensure!(unread.0.is_empty(), "the R1CS has more than the {claimed} constraints it claims");
        Ok(located)
    }

    fn wires_of(&self, at: Located, each: &mut dyn FnMut(u32)) -> Result<()> {
        let mut unread = Cursor(&self.section[at.offset..]);
        (0..3).try_for_each(|_| {
            self.side(at.number, &mut unread, |wire, _| {
                each(wire);
                Ok(())
            })
        })
    }

    fn read(&self, Located { number, offset, .. }: Located) -> Result<[Combination; 3]> {
        let mut unread = Cursor(&self.section[offset..]);
        let mut side = || -> Result<_> {
            let mut terms = Vec::new();
            self.side(number, &mut unread, |wire, coefficient| {
                let unreduced = || malformed!("a coefficient is not below the modulus");
                terms.push((wire, scalar_from_bytes(coefficient).ok_or_else(unreduced)?));
                Ok(())
            })?;
            // Some readers add such terms and some keep the last, so a reviewer of the file could
            // be shown a constraint that we would not prove.
            terms.sort_by_key(|&(wire, _)| wire);
            match terms.array_windows().find(|[a, b]| a.0 == b.0) {
                Some([(wire, _), _]) => Err(malformed!(
                    "constraint {number} has wire {wire} twice in one side: add up its coefficients"
                )),
                None => Ok(Combination::of(terms)),
            }
        };
        Ok([side()?, side()?, side()?])
    }
}

//! A derivation's bytes, about one a step. `docs/chunks.md` has the format.

use shardproof_relation::Relation;

use super::solver::Solver;
use super::{Derivation, Method, Solution, Step};

impl Derivation {
    pub fn write(&self, out: &mut Vec<u8>) {
        put(out, self.methods.len() as u64);
        for method in &self.methods {
            put(
                out,
                if let Method::Direct(solutions) = method { solutions.len() as u64 } else { 0 },
            );
            for &Solution { gate, cell } in method.solutions() {
                put(out, gate.into());
                put(out, cell.into());
            }
        }
        put(out, self.steps.len() as u64);
        let mut last = 0;
        for &Step { row, method } in &self.steps {
            let distance = row.wrapping_sub(std::mem::replace(&mut last, row)) as i32;
            let folded = ((distance << 1) ^ (distance >> 31)) as u32;
            put(out, u64::from(folded) * self.methods.len() as u64 + u64::from(method));
        }
    }

    /// Accepts exactly what [`Self::write`] writes, for steps that can be run on so many rows.
    pub fn read(from: &mut &[u8], relation: &Relation, rows: u32) -> Option<Self> {
        let solver = Solver::new(relation);
        let method = |from: &mut &[u8]| {
            let solution =
                |from: &mut &[u8]| Some(Solution { gate: take(from)?, cell: take(from)? });
            let method = match take::<u16>(from)? {
                0 => Method::Division(solution(from)?),
                count => Method::Direct((0..count).map(|_| solution(from)).collect::<Option<_>>()?),
            };
            solver.can_run(&method).then_some(method)
        };
        let methods: Vec<_> =
            (0..take::<u32>(from)?).map(|_| method(from)).collect::<Option<_>>()?;
        let most = from.len().min(Self::MAX_STEPS_A_ROW * rows as usize);
        let count = take(from).filter(|&count| count <= most)?;
        let (mut steps, mut row, choices) = (Vec::with_capacity(count), 0u32, methods.len() as u64);
        for _ in 0..count {
            let number: u64 = take(from)?;
            let folded = u32::try_from(number.checked_div(choices)?).ok()?;
            row = row.wrapping_add((folded >> 1) ^ (folded & 1).wrapping_neg());
            (row < rows).then_some(())?;
            steps.push(Step { row, method: (number % choices) as u32 });
        }
        Some(Self { methods, steps })
    }
}

/// Seven bits a byte, lowest first. The top bit says that more follow.
fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Only the shortest form of a number below `2^63`.
#[inline(always)]
fn take<T: TryFrom<u64>>(from: &mut &[u8]) -> Option<T> {
    let mut number = 0;
    for shift in (0..63).step_by(7) {
        let byte = *from.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number.try_into().ok().filter(|_| byte != 0 || shift == 0);
        }
    }
    None
}

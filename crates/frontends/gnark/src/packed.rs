//! The packed arrays of gnark's instructions, in words of 32 or 64 bits.
//!
//! An array is its number of words, some runs, and a last word that only a writer needs. A run starts
//! with its number of values and its number of words, 32 bits each. Each value is a step from the last.
//! A short run has the steps as varints, in big-endian words. A long one has a first value and then
//! blocks: a word with four widths, and four groups of steps in those widths.

use shardproof_circuit::{Cursor, Error, Result, ensure, malformed};

fn damaged() -> Error {
    malformed!("the list of instructions is damaged")
}

/// The next number of seven bits a byte, lowest first.
#[inline]
pub fn varint(unread: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..63).step_by(7) {
        let byte = *unread.split_off_first()?;
        value |= u64::from(byte & 127) << shift;
        if byte < 128 {
            return Some(value);
        }
    }
    None
}

/// The bytes of the next array, whose words have so many.
pub fn take<'a>(unread: &mut Cursor<'a>, word: usize) -> Result<&'a [u8]> {
    let words = unread.u64()?;
    unread.take(words.saturating_mul(word as u64))
}

/// The values of an array, of which there may be `most`.
pub fn unpack(array: &[u8], word: usize, most: usize) -> Result<Vec<u64>> {
    let mut unread = Cursor(&array[..array.len().saturating_sub(word)]);
    let mut all = Values { values: Vec::new(), last: 0, word };
    while !unread.0.is_empty() {
        let (count, words) = (unread.u32()? as usize, u64::from(unread.u32()?));
        ensure!(count <= most - all.values.len(), "{}", damaged());
        let run = unread.take((words * word as u64).checked_sub(8).ok_or_else(damaged)?)?;
        let read = if count < 4 * all.bits() { Values::short_run } else { Values::long_run };
        read(&mut all, run, count).ok_or_else(damaged)?;
    }
    Ok(all.values)
}

struct Values {
    values: Vec<u64>,
    last: u64,
    word: usize,
}

impl Values {
    /// Of a word. It is also the number of steps in a group.
    fn bits(&self) -> usize {
        8 * self.word
    }

    fn step(&mut self, by: u64) {
        self.last = self.last.wrapping_add(by) & (u64::MAX >> (64 - self.bits()));
        self.values.push(self.last);
    }

    fn short_run(&mut self, run: &[u8], count: usize) -> Option<()> {
        let bytes = Vec::from_iter(run.chunks(self.word).flat_map(|it| it.iter().rev().copied()));
        let unread = &mut &bytes[..];
        self.last = 0;
        for _ in 0..count {
            self.step(varint(unread)?);
        }
        // What fills the last word must end no further number.
        unread.iter().all(|&byte| byte >= 128).then_some(())
    }

    fn long_run(&mut self, mut run: &[u8], count: usize) -> Option<()> {
        let bits = self.bits();
        count.is_multiple_of(4 * bits).then_some(())?;
        self.last = field(run.split_off(..self.word)?, 0, bits);
        for _ in 0..count / (4 * bits) {
            let kinds = field(run.split_off(..self.word)?, 0, 32) as u32;
            for kind in kinds.to_be_bytes() {
                let (is_signed, width) = (kind >= 128, usize::from(kind & 127));
                let group = run.split_off(..width * self.word).filter(|_| width <= bits)?;
                for number in (0..bits).map(|at| field(group, at * width, width)) {
                    self.step(match is_signed {
                        // At the full width a group has the values themselves.
                        _ if width == bits => number.wrapping_sub(self.last),
                        true => (number >> 1) ^ (number & 1).wrapping_neg(),
                        false => number,
                    });
                }
            }
        }
        run.is_empty().then_some(())
    }
}

/// So many bits from the bit `start`, lowest first.
fn field(bytes: &[u8], start: usize, width: usize) -> u64 {
    let own = bytes[start / 8..(start + width).div_ceil(8)].iter().rev();
    let number = own.fold(0, |number, &byte| number << 8 | u128::from(byte)) >> (start % 8);
    (number & ((1 << width) - 1)) as u64
}

//! SHA-256's compression, as FIPS 180-4 has it.

use std::{array, sync::LazyLock};

use num_bigint::BigUint;

use super::bits::Bit;
use super::word::{Bits, Word, rotate_right};
use crate::system::{Sum, System};

/// The fractions of the cube roots of the first primes.
pub static ROUND_CONSTANTS: LazyLock<Vec<u32>> = LazyLock::new(|| {
    let primes = (2u32..).filter(|&n| (2..n).all(|divisor| n % divisor != 0)).take(64);
    primes.map(|prime| (BigUint::from(prime) << 96u8).cbrt().to_u32_digits()[0]).collect()
});

/// `schedule` starts as the block's 16 words, and `state` has eight.
pub fn compress(system: &mut System, mut schedule: Vec<Word>, state: &[Word]) -> Vec<Sum> {
    for at in 16..64 {
        let mut sigma = |word: &Word, [a, b, shift]: [usize; 3]| {
            let shifted =
                array::from_fn(|at| *word.bits.get(at + shift).unwrap_or(&Bit::of(false)));
            let [a, b] = [a, b].map(|by| rotate_right(word.bits, by));
            mix(system, [a, b, shifted], System::parity)
        };
        let total = sigma(&schedule[at - 15], [7, 18, 3]) + &sigma(&schedule[at - 2], [17, 19, 10]);
        let total = system.name(total + &schedule[at - 16].sum + &schedule[at - 7].sum);
        schedule.push(system.wrap(&total, 4));
    }
    let mut working: [Word; 8] = array::from_fn(|at| state[at].clone());
    for (word, &constant) in schedule.iter().zip(&*ROUND_CONSTANTS) {
        let [a, b, c, d, e, f, g, h] = working;
        let first = mix(system, [6, 11, 25].map(|by| rotate_right(e.bits, by)), System::parity)
            + &mix(system, [e.bits, f.bits, g.bits], System::choose);
        let first = system.name(first + &h.sum + &word.sum + &Sum::of(constant.into()));
        let next_e = system.wrap(&(&first + &d.sum), 6);
        let second = mix(system, [2, 13, 22].map(|by| rotate_right(a.bits, by)), System::parity)
            + &mix(system, [a.bits, b.bits, c.bits], System::majority);
        let both = system.name(second + &first);
        working = [system.wrap(&both, 7), a, b, c, next_e, e, f, g];
    }
    state.iter().zip(working).map(|(old, new)| system.wrap(&(new.sum + &old.sum), 2).sum).collect()
}

fn mix(
    system: &mut System,
    words: [Bits; 3],
    operation: impl Fn(&mut System, [Bit; 3]) -> Bit,
) -> Sum {
    let bits = system.bitwise(words, operation);
    system.pack(&bits)
}

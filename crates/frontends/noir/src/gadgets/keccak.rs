//! The permutation Keccak-f\[1600\], as FIPS 202 has it. Lane `(x, y)` is at `x + 5y`.

use std::array;

use super::{bits::Bit, word::rotate_right};
use crate::system::System;

pub type Lane = [Bit; 64];

pub fn permute(system: &mut System, mut lanes: [Lane; 25]) -> [Lane; 25] {
    let mut register = 1u8;
    for _ in 0..24 {
        let columns: [Lane; 5] = array::from_fn(|x| {
            system.bitwise([0, 5, 10, 15, 20].map(|y| lanes[x + y]), System::parity)
        });
        // The two columns are added again for each lane, since a row can take a parity of three.
        let mixed: [Lane; 25] = array::from_fn(|at| {
            let (before, after) = (columns[(at + 4) % 5], rotate_right(columns[(at + 1) % 5], 63));
            system.bitwise([lanes[at], before, after], System::parity)
        });
        let (mut moved, mut x, mut y) = (mixed, 1, 0);
        for step in 1..=24 {
            let lane = rotate_right(mixed[x + 5 * y], 64 - step * (step + 1) / 2 % 64);
            (x, y) = (y, (2 * x + 3 * y) % 5);
            moved[x + 5 * y] = lane;
        }
        lanes = array::from_fn(|at| {
            let three = [0, 1, 2].map(|by| moved[(at + by) % 5 + at / 5 * 5]);
            system.bitwise(three, |system, [a, b, c]| {
                let mask = system.and(!b, c);
                system.xor(a, mask)
            })
        });
        for place in (0..7).map(|power| (1 << power) - 1) {
            lanes[0][place] = system.xor(lanes[0][place], Bit::of(register & 1 == 1));
            register = (register << 1) ^ ((register >> 7) * 0x71);
        }
    }
    lanes
}

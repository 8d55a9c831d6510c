//! The permutation Keccak-f\[1600\], as FIPS 202 has it. Lane `(x, y)` is at `x + 5y`.

use std::array;

use super::{bits::Bit, word::rotate_right};
use crate::system::System;

pub type Lane = [Bit; 64];

/// Where each lane comes from in the steps ρ and π, and how far it is rotated to the right.
pub const MOVES: [(usize, usize); 25] = {
    let (mut moves, mut x, mut y, mut step) = ([(0, 0); 25], 1, 0, 1);
    while step <= 24 {
        let from = x + 5 * y;
        (x, y) = (y, (2 * x + 3 * y) % 5);
        moves[x + 5 * y] = (from, 64 - step * (step + 1) / 2 % 64);
        step += 1;
    }
    moves
};

pub fn round_constants() -> [u64; 24] {
    let mut register = 1u8;
    let mut bit = |power| {
        let bit = u64::from(register & 1) << ((1 << power) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x71);
        bit
    };
    array::from_fn(|_| (0..7).map(&mut bit).sum())
}

/// A lane and the next two, for the step χ.
pub fn along_row(at: usize) -> [usize; 3] {
    [0, 1, 2].map(|by| (at + by) % 5 + at / 5 * 5)
}

pub fn permute(system: &mut System, mut lanes: [Lane; 25]) -> [Lane; 25] {
    for constant in round_constants() {
        let columns: [Lane; 5] = array::from_fn(|x| {
            system.bitwise([0, 5, 10, 15, 20].map(|y| lanes[x + y]), System::parity)
        });
        // The two columns are added again for each lane, since a row can take a parity of three.
        let moved = MOVES.map(|(from, by)| {
            let (before, after) =
                (columns[(from + 4) % 5], rotate_right(columns[(from + 1) % 5], 63));
            rotate_right(system.bitwise([lanes[from], before, after], System::parity), by)
        });
        lanes = array::from_fn(|at| {
            system.bitwise(along_row(at).map(|at| moved[at]), |system, [a, b, c]| {
                let mask = system.and(!b, c);
                system.xor(a, mask)
            })
        });
        lanes[0] = array::from_fn(|at| system.xor(lanes[0][at], Bit::of(constant >> at & 1 == 1)));
    }
    lanes
}

//! SHA-256's compression and Keccak's permutation, on spread words.
//! Each requires its inputs to be words, and its outputs are.

use std::array;

use super::Move::{self, Rotate, Shift};
use super::{IN_PLACE, OCTAL, Table};
use crate::gadgets::{bits::power_of_two, keccak, sha256::ROUND_CONSTANTS};
use crate::system::{Sum, System};

fn spread_constant(word: u64) -> Sum {
    Sum::of((0..64).filter(|at| word >> at & 1 == 1).map(|at| power_of_two(OCTAL * at)).sum())
}

/// A total of up to eight words, less its carry. That is right only if it is then shown to be a word.
fn without_carry(system: &mut System, total: Sum) -> Sum {
    let number = ark_ff::PrimeField::into_bigint(total.value()).0[0];
    let carry = [32, 33, 34].map(|at| system.hint_bit(number >> at & 1 == 1));
    system.name(total - &(system.pack(&carry) * power_of_two(32)))
}

fn sigma(system: &mut System, word: &Sum, moves: [Move; 3]) -> Sum {
    let copies = system.map(Table::SPREAD, word, 32, &moves);
    system.map(Table::PARITY, &copies, 32, IN_PLACE)
}

/// `schedule` starts as the block's 16 words, and `state` has eight.
pub fn sha256(system: &mut System, mut schedule: Vec<Sum>, state: &[Sum]) -> Vec<Sum> {
    for at in 16..64 {
        let total = sigma(system, &schedule[at - 15], [Rotate(7), Rotate(18), Shift(3)])
            + &sigma(system, &schedule[at - 2], [Rotate(17), Rotate(19), Shift(10)]);
        schedule.push(without_carry(system, total + &schedule[at - 16] + &schedule[at - 7]));
    }
    // A sigma has shown each of the others to be a word.
    [0, 62, 63].into_iter().for_each(|at| system.look_up_range(&schedule[at], 32));

    let both_forms = |system: &mut System, word: Sum| (word.clone(), system.spread(&word, 32));
    let mut working: [_; 8] = array::from_fn(|at| both_forms(system, state[at].clone()));
    let ones = spread_constant(u32::MAX.into());
    for (word, &constant) in schedule.iter().zip(&*ROUND_CONSTANTS) {
        let [a, b, c, d, e, f, g, h] = working;
        let [e_and_f, g_and_not_e, majority] =
            [&e.1 + &f.1, &ones - &e.1 + &g.1, &a.1 + &b.1 + &c.1]
                .map(|sum| system.map(Table::CARRY, &sum, 32, IN_PLACE));
        let first = sigma(system, &e.0, [6, 11, 25].map(Rotate)) + &e_and_f + &g_and_not_e;
        let first = system.name(first + &h.0 + word + &Sum::of(constant.into()));
        let second = sigma(system, &a.0, [2, 13, 22].map(Rotate)) + &majority;
        let [next_a, next_e] = [second + &first, d.0 + &first].map(|total| {
            let word = without_carry(system, total);
            both_forms(system, word)
        });
        working = [next_a, a, b, c, next_e, e, f, g];
    }
    let add = |(old, new): (&Sum, (Sum, Sum))| {
        let word = without_carry(system, new.0 + old);
        system.look_up_range(&word, 32);
        word
    };
    state.iter().zip(working).map(add).collect()
}

pub fn keccak(system: &mut System, lanes: &[Sum; 25]) -> [Sum; 25] {
    let mut lanes = lanes.each_ref().map(|lane| system.spread(lane, 64));
    let threes = spread_constant(u64::MAX) * 3.into();
    for constant in keccak::round_constants() {
        let columns: [_; 5] = array::from_fn(|x| {
            let sum = system.name(lanes[x..].iter().step_by(5).cloned().sum());
            [0, 63].map(|by| system.map(Table::SPREAD_PARITY_OF_FIVE, &sum, 64, &[Rotate(by)]))
        });
        let moved = keccak::MOVES.map(|(from, by)| {
            let sum = &lanes[from] + &columns[(from + 4) % 5][0] + &columns[(from + 1) % 5][1];
            system.map(Table::SPREAD_PARITY, &sum, 64, &[Rotate(by)])
        });
        lanes = array::from_fn(|at| {
            let [a, b, c] = keccak::along_row(at).map(|at| &moved[at]);
            system.map(Table::SPREAD_CHI, &(a * (-2).into() + b - c + &threes), 64, IN_PLACE)
        });
        let sum = spread_constant(constant) + &lanes[0];
        lanes[0] = system.map(Table::SPREAD_PARITY, &sum, 64, IN_PLACE);
    }
    lanes.map(|lane| system.map(Table::PARITY, &lane, 64, IN_PLACE))
}

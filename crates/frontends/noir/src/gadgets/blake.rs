//! BLAKE2s, as RFC 7693 has it, and BLAKE3, which shares its rounds. Neither has a key here.
//! Messages and hashes are bits: the bytes in order, each with its lowest bit first.

use std::array;

use super::bits::Bit;
use super::word::{Bits, SQUARE_ROOTS, Word, rotate_right};
use crate::system::{Sum, System};

const BLOCK_BITS: usize = 512;
const CHUNK_BITS: usize = 16 * BLOCK_BITS;

/// The order of the message's words in each round of BLAKE2s, one in each hexadecimal digit.
const SIGMA: [u64; 10] = [
    0x0123_4567_89ab_cdef,
    0xea48_9fd6_1c02_b753,
    0xb8c0_52fd_ae36_7194,
    0x7931_dcbe_265a_40f8,
    0x9057_24af_e1bc_683d,
    0x2c6a_0b83_4d75_fe19,
    0xc51f_ed4a_0763_928b,
    0xdb7e_c139_50f4_862a,
    0x6fe9_b308_c2d7_14a5,
    0xa284_7615_fb9e_3cd0,
];
/// How BLAKE3 reorders them after each round.
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;

pub fn blake2s(system: &mut System, message: &[Bit]) -> [Bits; 8] {
    let mut start = SQUARE_ROOTS;
    start[0] ^= 0x0101_0020;
    let orders = SIGMA.map(|order| array::from_fn(|at| (order >> (60 - 4 * at) & 15) as usize));
    blocks(message).fold(start.map(|it| Word::of(it).bits), |hash, (before, block, is_last)| {
        let (mut tweak, bytes) = (SQUARE_ROOTS, (before + block.len()) as u64 / 8);
        tweak[4] ^= bytes as u32;
        tweak[5] ^= (bytes >> 32) as u32;
        tweak[6] ^= if is_last { u32::MAX } else { 0 };
        let state = rounds(system, hash, tweak, block, orders);
        array::from_fn(|at| system.bitwise([hash[at], state[at], state[at + 8]], System::parity))
    })
}

pub fn blake3(system: &mut System, message: &[Bit]) -> [Bits; 8] {
    subtree(system, message, 0, ROOT)
}

fn subtree(system: &mut System, message: &[Bit], chunk: u32, root: u32) -> [Bits; 8] {
    let start = SQUARE_ROOTS.map(|it| Word::of(it).bits);
    if message.len() <= CHUNK_BITS {
        return blocks(message).fold(start, |hash, (before, block, is_last)| {
            let first = if before == 0 { CHUNK_START } else { 0 };
            compress(system, hash, block, chunk, first | if is_last { CHUNK_END | root } else { 0 })
        });
    }
    let chunks = message.len().div_ceil(CHUNK_BITS).next_power_of_two() / 2;
    let (left, right) = message.split_at(chunks * CHUNK_BITS);
    let both = [subtree(system, left, chunk, 0), subtree(system, right, chunk + chunks as u32, 0)];
    compress(system, start, both.as_flattened().as_flattened(), 0, PARENT | root)
}

fn compress(
    system: &mut System,
    hash: [Bits; 8],
    block: &[Bit],
    chunk: u32,
    flags: u32,
) -> [Bits; 8] {
    let [a, b, c, d, ..] = SQUARE_ROOTS;
    let tweak = [a, b, c, d, chunk, 0, block.len() as u32 / 8, flags];
    let next = |order: &[usize; 16]| Some(PERMUTATION.map(|at| order[at]));
    let orders = std::iter::successors(Some(array::from_fn(|at| at)), next);
    let state = rounds(system, hash, tweak, block, orders.take(7));
    array::from_fn(|at| system.bitwise([state[at], state[at + 8]], System::parity))
}

/// Each block, between the number of bits before it and whether it is the last. There is at least one.
fn blocks(message: &[Bit]) -> impl Iterator<Item = (usize, &[Bit], bool)> {
    (0..message.len().max(1)).step_by(BLOCK_BITS).map(|before| {
        let end = message.len().min(before + BLOCK_BITS);
        (before, &message[before..end], end == message.len())
    })
}

fn rounds(
    system: &mut System,
    hash: [Bits; 8],
    tweak: [u32; 8],
    block: &[Bit],
    orders: impl IntoIterator<Item = [usize; 16]>,
) -> Vec<Bits> {
    let mut words = Vec::from_iter(block.chunks(32).map(|it| system.name(system.pack(it))));
    words.resize(16, Sum::ZERO);
    let mut state = [hash.map(|it| system.word(it)), tweak.map(Word::of)].concat();
    for (half_step, word) in orders.into_iter().flat_map(|order| order.into_iter().enumerate()) {
        // Four columns, and then four diagonals.
        let (column, slope) = (half_step / 2 % 4, half_step / 8);
        let [a, b, c, d] = array::from_fn(|row| 4 * row + (column + slope * row) % 4);
        let [first, second] = [[16, 12], [8, 7]][half_step % 2];
        for (sum, other, mixed, word, by) in
            [(a, b, d, Some(&words[word]), first), (c, d, b, None, second)]
        {
            let total = &state[sum].sum + &state[other].sum + word.unwrap_or(&Sum::ZERO);
            let total = system.name(total);
            state[sum] = system.wrap(&total, 2 + u32::from(word.is_some()));
            let bits = system.bitwise([state[mixed].bits, state[sum].bits], System::parity);
            state[mixed] = system.word(rotate_right(bits, by));
        }
    }
    state.into_iter().map(|word| word.bits).collect()
}

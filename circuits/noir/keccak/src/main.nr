global SIZE: u32 = 10;

/// Keccak-256 of so many blocks, which are padded already.
fn main(blocks: [[u64; 17]; SIZE]) -> pub [u64; 4] {
    let mut state = [0; 25];
    for block in blocks {
        for lane in 0..17 {
            state[lane] ^= block[lane];
        }
        state = std::hash::keccakf1600(state);
    }
    [state[0], state[1], state[2], state[3]]
}

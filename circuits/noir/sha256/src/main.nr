global SIZE: u32 = 64;

/// The state of SHA-256 after so many blocks.
fn main(start: pub [u32; 8], blocks: [[u32; 16]; SIZE]) -> pub [u32; 8] {
    blocks.fold(start, |state, block| std::hash::sha256_compression(block, state))
}

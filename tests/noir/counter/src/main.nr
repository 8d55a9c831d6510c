global START: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Adds the first word of a block's SHA-256.
fn main(old: pub Field, block: [u32; 16]) -> pub Field {
    old + std::hash::sha256_compression(block, START)[0] as Field
}

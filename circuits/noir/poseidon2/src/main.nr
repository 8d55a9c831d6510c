global SIZE: u32 = 4096;

/// The end of a chain of hashes.
fn main(items: [Field; SIZE]) -> pub Field {
    items.fold(0, |hash, item| std::hash::poseidon2_permutation([hash, item, 0, 1])[0])
}

// mixer.py calculates the result by itself.
fn main(x: pub Field, items: [Field; 8], index: u8, mask: u8) -> pub Field {
    assert(index != mask, "they are equal");
    let mut sum = x + items[(index & 7) as u32] + (index ^ mask) as Field;
    for i in 0..400 {
        sum = sum * sum + items[i % 8];
    }
    sum
}

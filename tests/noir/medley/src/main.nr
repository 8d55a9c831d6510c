// Every kind of parameter, opcode and failure. The tests name its lines.
struct Order {
    change: i8,
    tag: str<2>,
    choice: (bool, Field),
}

#[fold]
fn square(x: Field) -> Field {
    assert(x != 3, f"{x} may not be squared");
    x * x
}

#[oracle(price)]
unconstrained fn price() -> u32 {}

unconstrained fn half(x: u32) -> u32 {
    println(x);
    assert(x != 8, "eight has no half");
    if x == 10 { price() } else { x / 2 }
}

fn main(order: Order, twice: u32, items: pub [Field; 3], mask: pub u8) -> pub (Field, i8, u8) {
    // Safety: the next line checks it.
    let index = unsafe { half(twice) };
    assert(index * 2 == twice, "it is odd");
    let mut items = items;
    let item = items[index];
    items[index] = order.choice.1;
    assert(order.change != -1, order);
    let bytes = order.tag.as_bytes();
    assert(std::hash::blake2s(bytes) != std::hash::blake3(bytes));
    assert(std::hash::pedersen_hash([item]) != 0);
    let first = if order.choice.0 { square(item) } else { 1 };
    (first + square(items[1]), order.change * 2, (bytes[0] & mask) ^ bytes[1])
}

"""Circuit files that no frontend would write, though each is within the documented limits.

The format is that of crates/snark/circuit/src/{block_file,row_block,circuit}.rs. Each circuit has one public input,
which is its whole witness.
"""

import struct

from programs import blake3

MODULUS = 21888242871839275222246405745257275088548364400416034343698204186575808495617
BLOCK_ROWS = 4096


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def relation(fixed, wired, local, nodes=(), gates=()):
    """A node is ("fixed", i), ("cell", i), or ("add" | "mul", a, b). A gate is (name, node)."""
    numbers = lambda *each: struct.pack(f">{len(each)}H", *each)
    tags = {"fixed": 1, "cell": 2, "add": 3, "mul": 5}
    nodes = numbers(len(nodes)) + b"".join(numbers(tags[tag], *rest) for tag, *rest in nodes)
    gates = numbers(len(gates)) + b"".join(numbers(len(name)) + name.encode() + numbers(node) for name, node in gates)
    return numbers(fixed, wired, local) + nodes + gates + numbers(0)


def block(fixed, cells):
    """`fixed` has a byte for each value. `cells` has a step for each: 0 is unused, and 1 + 2d goes up d variables."""
    return varint(0) + varint(len(fixed)) + fixed + varint(len(cells)) + cells + varint(0)


def circuit(relation, blocks):
    prefix = b"SHPFcirc" + struct.pack("<I", 2)
    index = varint(len(blocks)) + b"".join(varint(len(each)) + bytes.fromhex(blake3(each)) for each in blocks)
    index += b"".join(map(varint, (BLOCK_ROWS * len(blocks), 1, 2, 2, len(relation)))) + relation
    return b"".join([prefix, *blocks, index, struct.pack("<Q", len(index)), bytes.fromhex(blake3(prefix + index))])


def idle(blocks, fixed=0, wired=1, local=0):
    """Rows that hold nothing but the public input."""
    gate = ([("fixed", 0), ("cell", 0), ("mul", 0, 1)], [("idle", 2)]) if fixed else ()
    first, rest = (
        block(bytes(BLOCK_ROWS * fixed), start + bytes(BLOCK_ROWS * (wired + local) - 1)) for start in (b"\3", b"\0")
    )
    return circuit(relation(fixed, wired, local, *gate), [first] + [rest] * (blocks - 1))


def dear(blocks, operations=16384):
    """One gate of so many operations, whose selector is 0 in every row."""
    nodes, total, term = [("fixed", 0), ("cell", 0), ("mul", 1, 1), ("mul", 2, 2), ("add", 3, 1)], 4, 4
    while len(nodes) + 4 <= operations:
        at = len(nodes)
        nodes += [("add", term, 2), ("mul", at, 4), ("add", total, at + 1)]
        term, total = at, at + 2
    nodes.append(("mul", 0, total))
    rows = block(bytes(BLOCK_ROWS), b"\3" + b"\1" * (BLOCK_ROWS - 1))
    return circuit(relation(1, 1, 0, nodes, [("dear", len(nodes) - 1)]), [rows] * blocks)


def witness(value):
    header = struct.pack("<I", 32) + MODULUS.to_bytes(32, "little") + struct.pack("<I", 2)
    values = b"".join(each.to_bytes(32, "little") for each in (1, value))
    return b"wtns" + struct.pack("<IIIQ", 2, 2, 1, len(header)) + header + struct.pack("<IQ", 2, len(values)) + values


def pack(slices):
    """Each is (chunk, witness, bytes)."""
    return b"".join(struct.pack(">II", witness << 24 | chunk, len(data)) + data for chunk, witness, data in slices)

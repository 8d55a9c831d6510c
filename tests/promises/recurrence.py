"""A circom circuit, whose batches can be sent as JSON inputs too. The client calculates each witness without circom."""

import random
import shutil
import struct
from pathlib import Path

from cluster import sh
from files import MODULUS
from programs import ROOT

TERMS = 500
VALUES = 76  # Where the values of a .wtns file start.


def compile_into(folder):
    """Writes the files `circuit` and `calculator`."""
    folder.mkdir()
    shutil.copy(Path(__file__).with_name("recurrence.circom"), folder)
    sh(ROOT / "node_modules/.bin/circom2", "recurrence.circom", "--r1cs", "--wasm", cwd=folder)
    (folder / "recurrence.r1cs").rename(folder / "circuit")
    (folder / "recurrence_js/recurrence.wasm").rename(folder / "calculator")


def witness(seed):
    rng = random.Random(seed)
    x, k = rng.randrange(MODULUS), rng.randrange(MODULUS)
    a, b, c, terms = x, k, x, []
    for i in range(TERMS):
        a, b, c = ((a + 2 * b + k) * (a + i % 3 * c + x) + i % 2 * b + i) % MODULUS, a, b
        terms.append(a)
    values = [1, a * b % MODULUS, x, k, *terms]
    header = struct.pack("<I", 32) + MODULUS.to_bytes(32, "little") + struct.pack("<I", len(values))
    body = b"".join(value.to_bytes(32, "little") for value in values)
    return b"wtns" + struct.pack("<IIIQ", 2, 2, 1, len(header)) + header + struct.pack("<IQ", 2, len(body)) + body


def inputs_of(file):
    """The input that gives this witness: one value as a decimal string, and one as a long number."""
    x, k = (int.from_bytes(file[VALUES + 32 * wire :][:32], "little") for wire in (2, 3))
    return {"x": str(x), "k": k}

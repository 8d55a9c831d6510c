"""A second verifier, written from docs/protocol.md alone, which shares no code with the first.

    verifier.py FOLDER...

Each folder holds verifying.key, public.json and proof.bin. One line is printed for each:
"accepted", or "rejected: " and the reason. Section and step numbers are the document's.
"""

import json
import re
import sys
from functools import cache
from math import prod
from multiprocessing import Pool
from pathlib import Path

from Crypto.Hash import keccak as keccak_hash
from py_ecc import optimized_bn128 as bn

P = bn.curve_order
Q = bn.field_modulus


class Rejected(Exception):
    pass


def require(condition, reason):
    if not condition:
        raise Rejected(reason)


# Section 2: bytes.


def word(number):
    return number.to_bytes(32, "big")


def split(data, size):
    return [data[at : at + size] for at in range(0, len(data), size)]


def words_below(bound, data):
    numbers = [int.from_bytes(part, "big") for part in split(data, 32)]
    require(all(number < bound for number in numbers), "step 1: a word is out of range")
    return numbers


def g1(data):
    if not any(data):
        return bn.Z1
    x, y = words_below(Q, data)
    point = (bn.FQ(x), bn.FQ(y), bn.FQ.one())
    require(bn.is_on_curve(point, bn.b), "step 1: a point is not in G1")
    return point


@cache  # The subgroup check is slow, and many proofs share a key.
def g2(data):
    if not any(data):
        return bn.Z2
    x1, x0, y1, y0 = words_below(Q, data)
    point = (bn.FQ2([x0, x1]), bn.FQ2([y0, y1]), bn.FQ2.one())
    in_group = bn.is_on_curve(point, bn.b2) and bn.is_inf(bn.multiply(point, P))
    require(in_group, "step 1: a point is not in G2")
    return point


class Key:
    def __init__(self, data):
        require(len(data) >= 832, "step 1: the key is too short")
        require(data[:32] == b"shardproof verifying key v1" + bytes(5), "step 1: not a key")
        [self.n] = words_below(33, data[32:64])
        [self.inputs] = words_below(2**32, data[64:96])
        words_below(2, data[96:128])
        require(len(data) == 832 + 128 * self.n, "step 1: the key's length is wrong")
        self.fixed = [g1(part) for part in split(data[128:832], 64)]
        self.tau = [g2(part) for part in split(data[832:], 128)]


class Proof:
    def __init__(self, data, n):
        require(len(data) == 736 + 256 * n, "step 1: the proof's length is wrong")
        evals_at, opening_at = 256 + 192 * n, 736 + 192 * n
        rounds = split(data[256:evals_at], 192)
        self.messages = [data[:192], data[192:256], *rounds, data[evals_at:opening_at]]
        self.commitments = [g1(part) for part in split(data[:256], 64)]
        self.rounds = [words_below(P, part) for part in rounds]
        self.evals = words_below(P, data[evals_at:opening_at])
        self.opening = [g1(part) for part in split(data[opening_at:], 64)]


def public_inputs(data, count):
    try:
        texts = json.loads(data.decode("utf-8"))
    except ValueError as error:
        raise Rejected("step 1: the public inputs are not JSON") from error
    require(isinstance(texts, list) and len(texts) == count, "step 1: wrong number of inputs")
    for text in texts:
        decimal = isinstance(text, str) and re.fullmatch("0|[1-9][0-9]{0,76}", text)
        require(decimal and int(text) < P, "step 1: a public input is not a scalar")
    return [int(text) for text in texts]


# Section 5: the transcript.


def keccak(data):
    return keccak_hash.new(digest_bits=256, data=data).digest()


class Transcript:
    def __init__(self, key_bytes, public):
        tag = b"shardproof transcript v1" + bytes(8)
        self.state = keccak(tag + keccak(key_bytes) + b"".join(map(word, public)))

    def absorb_and_draw(self, message, count):
        self.state = keccak(self.state + message)
        return [int.from_bytes(keccak(self.state + word(k)), "big") % P for k in range(count)]


# Sections 1, 6 and 7: the checks.


def eq(a, b):
    return prod(x * y + (1 - x) * (1 - y) for x, y in zip(a, b, strict=True)) % P


def interpolate(values, x):
    def lagrange(a):
        return prod((x - b) * pow(a - b, -1, P) for b in range(6) if b != a)

    return sum(value * lagrange(a) for a, value in enumerate(values)) % P


def summand(evals, e, alpha, beta, gamma):
    ql, qr, qo, qm, qc, addr0, addr1, addr2, mult0, mult1, mult2, w0, w1, w2, h = evals
    d0, d1, d2 = (beta + w + gamma * addr for w, addr in [(w0, addr0), (w1, addr1), (w2, addr2)])
    gate = ql * w0 + qr * w1 + qo * w2 + qm * w0 * w1 + qc
    wiring = h * d0 * d1 * d2 - mult0 * d1 * d2 - mult1 * d0 * d2 - mult2 * d0 * d1
    return (e * (gate + alpha * wiring) + alpha * alpha * h) % P


def opens(key, proof, r, lam):
    powers = [pow(lam, k, P) for k in range(15)]
    value = sum(power * v for power, v in zip(powers, proof.evals, strict=True))
    points = [*key.fixed, *proof.commitments, bn.G1, *proof.opening]
    left = bn.Z1
    for point, scalar in zip(points, [*powers, -value % P, *r], strict=True):
        left = bn.add(left, bn.multiply(point, scalar))

    # Both sides as one product, so that there is a single final exponentiation.
    product = bn.pairing(bn.G2, bn.neg(left), final_exponentiate=False)
    for quotient, tau in zip(proof.opening, key.tau, strict=True):
        product *= bn.pairing(tau, quotient, final_exponentiate=False)
    return bn.final_exponentiate(product) == bn.FQ12.one()


def verify(key_bytes, public_json, proof_bytes):
    """Returns only if the proof is accepted."""
    key = Key(key_bytes)
    public = public_inputs(public_json, key.inputs)
    proof = Proof(proof_bytes, key.n)

    transcript = Transcript(key_bytes, public)
    wires, helper, *rounds, evals = proof.messages
    beta, gamma = transcript.absorb_and_draw(wires, 2)
    alpha, *z = transcript.absorb_and_draw(helper, 1 + key.n)
    r = [transcript.absorb_and_draw(message, 1)[0] for message in rounds]
    [lam] = transcript.absorb_and_draw(evals, 1)

    denominators = [(beta + value + gamma * (i + 1)) % P for i, value in enumerate(public)]
    require(all(denominators), "step 3: a denominator is zero")
    claim = -alpha * alpha * sum(pow(d, -1, P) for d in denominators) % P

    for i, values in enumerate(proof.rounds):
        require((values[0] + values[1]) % P == claim, f"step 4: round {i} misses its claim")
        claim = interpolate(values, r[i])

    holds = claim == summand(proof.evals, eq(z, r), alpha, beta, gamma)
    require(holds, "step 5: the relation fails")
    require(opens(key, proof, r, lam), "step 6: the opening fails")


def outcome(folder):
    names = ["verifying.key", "public.json", "proof.bin"]
    try:
        verify(*(Path(folder, name).read_bytes() for name in names))
    except Rejected as reason:
        return f"rejected: {reason}"
    return "accepted"


if __name__ == "__main__":
    with Pool() as pool:
        for line in pool.imap(outcome, sys.argv[1:]):
            print(line)

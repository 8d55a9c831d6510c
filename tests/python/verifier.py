"""A second verifier, written from docs/protocol.md alone, which shares no code with the first.

    verifier.py FOLDER...

Each folder holds verifying.key, public.json and proof.bin. One line is printed for each:
"accepted", or "rejected: " and the reason. Section and step numbers are the document's.
"""

import json
import re
import sys
from itertools import accumulate, pairwise
from math import prod
from multiprocessing import Pool
from pathlib import Path

import openings
from Crypto.Hash import keccak as keccak_hash
from encoding import P, Rejected, combine, g1, require, split, word, words_below
from relation import Layout, Relation, mix

# Section 2: bytes.


class Key:
    def __init__(self, data):
        require(len(data) >= 128, "step 1: the key is too short")
        require(data[:32] == b"shardproof verifying key v2" + bytes(5), "step 1: not a key")
        [self.n] = words_below(33, data[32:64])
        [self.inputs] = words_below(2**32, data[64:96])
        words_below(2, data[96:128])
        self.relation = Relation(data[128:])
        rest, size = self.relation.rest, 64 * Layout(self.relation, 1).key
        require(len(rest) >= size, "step 1: the key is too short")
        self.fixed = [g1(part) for part in split(rest[:size], 64)]
        self.scheme = openings.read_key(rest[size:], self.n)


class Proof:
    def __init__(self, data, key):
        def sizes(layout):
            rounds = [32 * (key.relation.degree + 2)] * key.n
            return [64 * layout.wires, 64 * layout.helpers, *rounds, 32 * layout.width, key.scheme.opening_bytes]

        layouts = (Layout(key.relation, witnesses) for witnesses in range(1, 65))
        self.layout = next((one for one in layouts if one.allowed and sum(sizes(one)) == len(data)), None)
        require(self.layout, "step 1: the proof's length is wrong")
        ends = list(accumulate(sizes(self.layout), initial=0))
        *self.messages, opening = (data[start:end] for start, end in pairwise(ends))
        wires, helpers, *rounds, evals = self.messages
        self.commitments = [g1(part) for part in split(wires + helpers, 64)]
        self.rounds = [words_below(P, part) for part in rounds]
        self.evals = words_below(P, evals)
        self.opening = key.scheme.read(opening)


def public_inputs(data, count, witnesses):
    """A list for each witness."""
    try:
        texts = json.loads(data.decode("utf-8"))
    except ValueError as error:
        raise Rejected("step 1: the public inputs are not JSON") from error
    nested = isinstance(texts, list) and texts and all(isinstance(own, list) for own in texts)
    lists = texts if nested else [texts]
    fits = len(lists) == witnesses and all(isinstance(own, list) and len(own) == count for own in lists)
    require(fits, "step 1: wrong number of inputs")
    for text in sum(lists, []):
        decimal = isinstance(text, str) and re.fullmatch("0|[1-9][0-9]{0,76}", text)
        require(decimal and int(text) < P, "step 1: a public input is not a scalar")
    return [[int(text) for text in own] for own in lists]


# Section 5: the transcript.


def keccak(data):
    return keccak_hash.new(digest_bits=256, data=data).digest()


class Transcript:
    def __init__(self, key_bytes, public):
        tag = b"shardproof transcript v2" + bytes(8)
        self.state = keccak(tag + keccak(key_bytes) + b"".join(map(word, [len(public), *sum(public, [])])))

    def absorb_and_draw(self, message, count):
        self.state = keccak(self.state + message)
        return [int.from_bytes(keccak(self.state + word(k)), "big") % P for k in range(count)]


# Sections 1 and 7: the checks.


def eq(a, b):
    return prod(x * y + (1 - x) * (1 - y) for x, y in zip(a, b, strict=True)) % P


def interpolate(values, x):
    def lagrange(a):
        return prod((x - b) * pow(a - b, -1, P) for b in range(len(values)) if b != a)

    return sum(value * lagrange(a) for a, value in enumerate(values)) % P


def opens(key, transcript, proof, r, lam):
    powers = [pow(lam, k, P) for k in range(len(proof.evals))]
    value = sum(power * v for power, v in zip(powers, proof.evals, strict=True))
    commitment = combine(zip([*key.fixed, *proof.commitments], powers, strict=True))
    return key.scheme.opens(transcript, commitment, value % P, r, proof.opening)


def verify(key_bytes, public_json, proof_bytes):
    """Returns only if the proof is accepted."""
    key = Key(key_bytes)
    proof = Proof(proof_bytes, key)
    public = public_inputs(public_json, key.inputs, proof.layout.witnesses)

    transcript = Transcript(key_bytes, public)
    wires, helpers, *rounds, evals = proof.messages
    beta, gamma, delta = transcript.absorb_and_draw(wires, 3)
    alpha, *z = transcript.absorb_and_draw(helpers, 1 + key.n)
    r = [transcript.absorb_and_draw(message, 1)[0] for message in rounds]
    [lam] = transcript.absorb_and_draw(evals, 1)

    denominators = [(beta + mix(values, delta) + gamma * (i + 1)) % P for i, values in enumerate(zip(*public))]
    require(all(denominators), "step 3: a denominator is zero")
    claim = -pow(alpha, proof.layout.constraints, P) * sum(pow(d, -1, P) for d in denominators) % P

    for i, values in enumerate(proof.rounds):
        require((values[0] + values[1]) % P == claim, f"step 4: round {i} misses its claim")
        claim = interpolate(values, r[i])

    holds = claim == proof.layout.summand(proof.evals, eq(z, r), alpha, beta, gamma, delta)
    require(holds, "step 5: the relation fails")
    require(opens(key, transcript, proof, r, lam), "step 6: the opening fails")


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

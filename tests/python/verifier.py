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
        stacked = data.startswith(b"shardproof verifying key v3" + bytes(5))
        require(stacked or data.startswith(b"shardproof verifying key v2" + bytes(5)), "step 1: not a key")
        header = 192 if stacked else 128
        require(len(data) >= header, "step 1: the key is too short")
        [self.n] = words_below(33, data[32:64])
        [self.inputs] = words_below(2**32, data[64:96])
        words_below(2, data[96:128])
        [self.c] = words_below(29 - self.n, data[128:160]) if stacked else [0]
        words_below(1, data[160:header])
        self.relation = Relation(data[header:])
        rest, size = self.relation.rest, 64 * Layout(self.relation, 1).key
        require(len(rest) >= size, "step 1: the key is too short")
        self.fixed = [g1(part) for part in split(rest[:size], 64)]
        self.scheme = openings.read_key(rest[size:], self.n)
        has_slots = self.c > 0 and isinstance(self.scheme, openings.Powers)
        require(stacked == has_slots, "step 1: the key's slots are out of range")


class Proof:
    def __init__(self, data, key):
        def sizes(layout):
            rounds = [32 * (key.relation.degree + 2)] * (self.log_lanes + key.n + self.log_groups)
            return [64 * layout.wires, 64 * layout.helpers, *rounds, 32 * layout.width, key.scheme.opening_bytes]

        widths, self.log_lanes, self.groups, self.log_groups = range(1, 65), 0, 1, 0
        if key.c:
            self.header, data = data[:96], data[96:]
            widths = [self.read_header(key)]
        layouts = (Layout(key.relation, width) for width in widths)
        self.layout = next((one for one in layouts if one.allowed and sum(sizes(one)) == len(data)), None)
        require(self.layout, "step 1: the proof's length is wrong")
        if not key.c:
            self.header, self.witnesses = word(self.layout.witnesses), self.layout.witnesses
        ends = list(accumulate(sizes(self.layout), initial=0))
        *self.messages, opening = (data[start:end] for start, end in pairwise(ends))
        wires, helpers, *rounds, evals = self.messages
        self.commitments = [g1(part) for part in split(wires + helpers, 64)]
        self.rounds = [words_below(P, part) for part in rounds]
        self.evals = words_below(P, evals)
        self.opening = key.scheme.read(opening)

    def read_header(self, key):
        """Returns the width."""
        require(len(self.header) == 96, "step 1: the proof's length is wrong")
        self.witnesses, width, self.log_lanes = words_below(4097, self.header)
        most_lanes = 6 if key.relation.gates and not key.relation.lookups else 0
        in_range = self.witnesses and 1 <= width <= 64 and self.log_lanes <= most_lanes
        require(in_range, "step 1: the header is out of range")
        self.groups = -(-self.witnesses // (width << self.log_lanes))
        self.log_groups = (self.groups - 1).bit_length()
        require(self.log_lanes + self.log_groups <= key.c, "step 1: the proof has more slots than the key")
        return width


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
    def __init__(self, key_bytes, header, public):
        tag = b"shardproof transcript v2" + bytes(8)
        self.state = keccak(tag + keccak(key_bytes) + header + b"".join(map(word, sum(public, []))))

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


def bits(number, count):
    return [number >> i & 1 for i in range(count)]


def origin(point):
    return prod(1 - x for x in point) % P


def reads(proof, public, rho, beta, gamma, delta):
    """Step 3."""
    width, lanes = proof.layout.witnesses, range(1 << proof.log_lanes)

    def mixed(slot, i):
        return mix([public[min(slot * width + k, len(public) - 1)][i] for k in range(width)], delta)

    def denominator(group, i):
        value = sum(eq(rho, bits(lane, len(rho))) * mixed(lane + len(lanes) * group, i) for lane in lanes)
        return (beta + value + gamma * (i + 1 + 2**32 * group)) % P

    denominators = [denominator(group, i) for group in range(proof.groups) for i in range(len(public[0]))]
    require(all(denominators), "step 3: a denominator is zero")
    return sum(pow(d, -1, P) for d in denominators)


def last_claim(claim, rounds):
    """Step 4, on each round's number, values and challenge."""
    for i, values, challenge in rounds:
        require((values[0] + values[1] - claim) % P == 0, f"step 4: round {i} misses its claim")
        claim = interpolate(values, challenge)
    return claim % P


def row_of_the_array(key, proof, u):
    """Step 5: the evals, with the key's columns as they are across the groups."""
    live = sum(eq(u, bits(group, len(u))) for group in range(proof.groups))
    row = [value * live if k < proof.layout.key else value for k, value in enumerate(proof.evals)]
    for j in range(key.relation.wired):
        row[key.relation.fixed + j] += 2**32 * mix(u, 2)
    return row


def opens(key, transcript, proof, rho, r, u, lam):
    layout = proof.layout
    factors = [origin(rho + u)] * layout.key + [1] * layout.wires + [origin(rho)] * layout.helpers
    powers = [pow(lam, k, P) for k in range(len(proof.evals))]
    value = sum(map(prod, zip(factors, powers, proof.evals, strict=True)))
    commitment = combine(zip([*key.fixed, *proof.commitments], powers, strict=True))
    return key.scheme.opens(transcript, commitment, value % P, r + rho + u, proof.opening)


def verify(key_bytes, public_json, proof_bytes):
    """Returns only if the proof is accepted."""
    key = Key(key_bytes)
    proof = Proof(proof_bytes, key)
    public = public_inputs(public_json, key.inputs, proof.witnesses)

    transcript, log_lanes = Transcript(key_bytes, proof.header, public), proof.log_lanes
    wires, helpers, *rounds, evals = proof.messages
    beta, gamma, delta, theta, *y = transcript.absorb_and_draw(wires, 4 + len(rounds))
    rho = [transcript.absorb_and_draw(message, 1)[0] for message in rounds[:log_lanes]]
    alpha, *z = transcript.absorb_and_draw(helpers, 1 + key.n + proof.log_groups)
    later = [transcript.absorb_and_draw(message, 1)[0] for message in rounds[log_lanes:]]
    [lam] = transcript.absorb_and_draw(evals, 1)
    r, u = later[: key.n], later[key.n :]
    if log_lanes == 0:
        theta, y = alpha, z

    rounds = list(zip(range(len(rounds)), proof.rounds, rho + later, strict=True))
    claim = last_claim(0, rounds[:log_lanes])
    claim -= pow(alpha, proof.layout.constraints, P) * reads(proof, public, rho, beta, gamma, delta)
    claim = last_claim(claim, rounds[log_lanes:])

    gates, others, balance = proof.layout.terms(row_of_the_array(key, proof, u), theta, alpha, beta, gamma, delta)
    summand = eq(y, rho + later) * gates + eq(z, later) * others + balance
    require(claim == summand % P, "step 5: the relation fails")
    require(opens(key, transcript, proof, rho, r, u, lam), "step 6: the opening fails")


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

"""A second verifier, written from docs/protocol.md alone, which shares no code with the first.

    verifier.py FOLDER...

Each folder holds verifying.key, public.json and proof.bin. One line is printed for each:
"accepted", or "rejected: " and the reason. Section and step numbers are the document's.
"""

import json
import re
import sys
from math import prod
from multiprocessing import Pool
from pathlib import Path

import openings
from Crypto.Hash import keccak as keccak_hash
from encoding import P, Rejected, combine, g1, require, split, word, words_below

# Section 2: bytes.


class Key:
    def __init__(self, data):
        require(len(data) >= 832, "step 1: the key is too short")
        require(data[:32] == b"shardproof verifying key v1" + bytes(5), "step 1: not a key")
        [self.n] = words_below(33, data[32:64])
        [self.inputs] = words_below(2**32, data[64:96])
        words_below(2, data[96:128])
        self.fixed = [g1(part) for part in split(data[128:832], 64)]
        self.scheme = openings.read_key(data[832:], self.n)


class Proof:
    def __init__(self, data, n, scheme):
        require(len(data) == 736 + 192 * n + scheme.opening_bytes, "step 1: the proof's length is wrong")
        evals_at, opening_at = 256 + 192 * n, 736 + 192 * n
        rounds = split(data[256:evals_at], 192)
        self.messages = [data[:192], data[192:256], *rounds, data[evals_at:opening_at]]
        self.commitments = [g1(part) for part in split(data[:256], 64)]
        self.rounds = [words_below(P, part) for part in rounds]
        self.evals = words_below(P, data[evals_at:opening_at])
        self.opening = scheme.read(data[opening_at:])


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


def opens(key, transcript, proof, r, lam):
    powers = [pow(lam, k, P) for k in range(15)]
    value = sum(power * v for power, v in zip(powers, proof.evals, strict=True))
    commitment = combine(zip([*key.fixed, *proof.commitments], powers, strict=True))
    return key.scheme.opens(transcript, commitment, value % P, r, proof.opening)


def verify(key_bytes, public_json, proof_bytes):
    """Returns only if the proof is accepted."""
    key = Key(key_bytes)
    public = public_inputs(public_json, key.inputs)
    proof = Proof(proof_bytes, key.n, key.scheme)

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

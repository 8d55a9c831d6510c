"""Words, scalars and points, as in section 2 of docs/protocol.md."""

from functools import cache

from py_ecc import optimized_bn128 as bn

P = bn.curve_order
Q = bn.field_modulus


class Rejected(Exception):
    pass


def require(condition, reason):
    if not condition:
        raise Rejected(reason)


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


def combine(terms):
    """The sum of point·scalar over pairs of them."""
    total = bn.Z1
    for point, scalar in terms:
        total = bn.add(total, bn.multiply(point, scalar % P))
    return total

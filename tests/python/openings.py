"""The commitment schemes of docs/protocol.md: the end of a key, and the end of a proof."""

from encoding import combine, g1, g2, require, split
from py_ecc import optimized_bn128 as bn


def balances(left, pairs):
    """Both sides as one product, so that there is a single final exponentiation."""
    product = bn.pairing(bn.G2, bn.neg(left), final_exponentiate=False)
    for point, secret in pairs:
        product *= bn.pairing(secret, point, final_exponentiate=False)
    return bn.final_exponentiate(product) == bn.FQ12.one()


class Pst:
    def __init__(self, data, n):
        require(len(data) == 128 * n, "step 1: the key's length is wrong")
        self.tau = [g2(part) for part in split(data, 128)]
        self.opening_bytes = 64 * n

    def read(self, data):
        return [g1(part) for part in split(data, 64)]

    def opens(self, _transcript, commitment, value, r, quotients):
        left = combine([(commitment, 1), (bn.G1, -value), *zip(quotients, r, strict=True)])
        return balances(left, zip(quotients, self.tau, strict=True))


def read_key(data, n):
    return Pst(data, n)

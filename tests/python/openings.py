"""The commitment schemes of docs/protocol.md: the end of a key, and the end of a proof."""

from math import prod

from encoding import P, combine, g1, g2, require, split, words_below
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


class Powers:
    """Section 11."""

    TAG = b"shardproof powers of tau v1" + bytes(5)
    opening_bytes = 640

    def __init__(self, data, n):
        require(len(data) == 320, "step 1: the key's length is wrong")
        [self.s] = words_below(n + 1, data[32:64])
        self.tau, self.tau_b = g2(data[64:192]), g2(data[192:])

    def read(self, data):
        messages = [data[192:256], data[256:384], data[384:512], data[:192], data[512:]]
        return messages, words_below(P, data[:192]), [g1(part) for part in split(data[192:], 64)]

    def opens(self, transcript, commitment, value, r, opening):
        messages, values, (f, g, q, s, d, w_up, w_down) = opening
        xi, kappa, zeta, nu, omega = (transcript.absorb_and_draw(m, 1)[0] for m in messages)
        if zeta == 0:
            return False
        back, lo, hi, up, down = pow(zeta, -1, P), r[: self.s], r[self.s :], values[:3], values[3:]

        def e(point, y):
            return prod(1 - x + x * pow(y, 2**k, P) for k, x in enumerate(point))

        def side(values, x, y):
            a = prod(1 + pow(xi * y, 2**k, P) for k in range(self.s))
            return values[0] * e(hi, y) + values[1] * (kappa * e(lo, y) - a) - x * values[2]

        if (side(up, zeta, back) + side(down, back, zeta) - 2 * kappa * value) % P:
            return False

        def opened(points, values, x, witness):
            mixed = sum(nu**k * value for k, value in enumerate(values))
            terms = [(point, nu**k) for k, point in enumerate(points)]
            return combine([*terms, (bn.G1, -mixed), (witness, x)])

        p_up = opened([g, f, s, d], [*up, pow(zeta, 2 ** len(hi) - 1, P) * down[0]], zeta, w_up)
        p_down = opened([g, f, s], down, back, w_down)
        left = combine([(commitment, 1), (g, -1), (q, xi), (p_up, omega), (p_down, omega**2)])
        witness = combine([(w_up, omega), (w_down, omega**2)])
        return balances(left, [(q, self.tau_b), (witness, self.tau)])


def read_key(data, n):
    return (Powers if data.startswith(Powers.TAG) else Pst)(data, n)

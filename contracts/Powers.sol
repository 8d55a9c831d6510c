// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// The opening over powers of tau, of docs/protocol.md, section 11.
abstract contract Powers is Openings {
    /// Offsets in an opening: g, F and S at ζ and at 1/ζ, and then seven points.
    uint256 private constant AT_ZETA = 0;
    uint256 private constant AT_INVERSE = 96;
    uint256 private constant FOLD = 192;
    uint256 private constant REMAINDER = 256;
    uint256 private constant QUOTIENT = 320;
    uint256 private constant SYMMETRIC = 384;
    uint256 private constant REVERSED = 448;
    uint256 private constant WITNESS_AT_ZETA = 512;
    uint256 private constant WITNESS_AT_INVERSE = 576;

    /// A key ends with the stride, τ·H and τ^b·H.
    uint256 private constant STRIDE_FROM_END = 288;

    struct Drawn {
        uint256 xi;
        uint256 kappa;
        uint256 zeta;
        uint256 inverse;
        uint256 nu;
        uint256 omega;
        uint256 stride;
    }

    function openingBytes(uint256) internal pure override returns (uint256) {
        return 640;
    }

    function secrets(uint256) internal pure override returns (uint256) {
        return 2;
    }

    function addOpening(Equation memory equation, bytes memory key, Claim memory claimed, uint256 by)
        internal
        view
        override
        returns (bool)
    {
        bytes memory opening = claimed.opening;
        if (!areScalars(part(opening, 0, FOLD)) || !arePoints(part(opening, FOLD, 7 * POINT_BYTES))) return false;
        Drawn memory c = draw(claimed.state, opening);
        if (c.zeta == 0) return false;
        (c.inverse, c.stride) = (inverse(c.zeta), word(key, key.length - STRIDE_FROM_END));

        (uint256 up,) = side(claimed, c, AT_ZETA, c.zeta, c.inverse);
        (uint256 down, uint256 zetaToB) = side(claimed, c, AT_INVERSE, c.inverse, c.zeta);
        if (addmod(up, down, P) != mulmod(2 * c.kappa, claimed.value, P)) return false;

        // D's value is computed and never sent: that is what bounds the degree of g.
        uint256 reversed = mulmod(mulmod(zetaToB, c.inverse, P), word(opening, AT_INVERSE), P);
        addPairings(equation, opening, c, reversed, by);
        return true;
    }

    function draw(bytes32 state, bytes memory opening) private pure returns (Drawn memory c) {
        c.xi = challenge(state = absorb(state, opening, FOLD, POINT_BYTES), 0);
        c.kappa = challenge(state = absorb(state, opening, REMAINDER, 2 * POINT_BYTES), 0);
        c.zeta = challenge(state = absorb(state, opening, SYMMETRIC, 2 * POINT_BYTES), 0);
        c.nu = challenge(state = absorb(state, opening, AT_ZETA, FOLD), 0);
        c.omega = challenge(absorb(state, opening, WITNESS_AT_ZETA, 2 * POINT_BYTES), 0);
    }

    /// R(x) − x·S(x) from the three values at `offset`, where y = 1/x; and y^b.
    function side(Claim memory claimed, Drawn memory c, uint256 offset, uint256 x, uint256 y)
        private
        pure
        returns (uint256 sum, uint256 yToB)
    {
        unchecked {
            (uint256 kernel,) = eqPolynomial(claimed.point, 0, c.stride, y);
            kernel = mulmod(c.kappa, kernel, P) + P - geometric(mulmod(c.xi, y, P), c.stride);
            (sum, yToB) = eqPolynomial(claimed.point, c.stride, claimed.point.length, y);
            sum = mulmod(sum, word(claimed.opening, offset), P) + mulmod(kernel, word(claimed.opening, offset + 32), P);
            sum += mulmod(P - x, word(claimed.opening, offset + 64), P);
        }
    }

    /// Π (1 − r_k + r_k·y^(2^k)) over a range of the point, and the next such power of y.
    function eqPolynomial(uint256[] memory point, uint256 from, uint256 to, uint256 y)
        private
        pure
        returns (uint256 product, uint256 power)
    {
        (product, power) = (1, y);
        uint256 p = P;
        assembly ("memory-safe") {
            let end := add(add(point, 32), mul(to, 32))
            for { let r := add(add(point, 32), mul(from, 32)) } lt(r, end) { r := add(r, 32) } {
                product := mulmod(product, add(mulmod(mload(r), add(power, sub(p, 1)), p), 1), p)
                power := mulmod(power, power, p)
            }
        }
    }

    /// The sum of the first 2^count powers of x, as a product, so that x may be 1.
    function geometric(uint256 x, uint256 count) private pure returns (uint256 product) {
        unchecked {
            for (product = 1; count > 0; count--) {
                product = mulmod(product, x + 1, P);
                x = mulmod(x, x, P);
            }
        }
    }

    /// The division has the weight `by`, and the openings at ζ and 1/ζ ω and ω² times that.
    function addPairings(Equation memory equation, bytes memory opening, Drawn memory c, uint256 reversed, uint256 by)
        private
        view
    {
        unchecked {
            uint256 up = mulmod(by, c.omega, P);
            uint256 down = mulmod(up, c.omega, P);
            uint256 values = mulmod(up, mixed(opening, AT_ZETA, c.nu, reversed), P)
                + mulmod(down, mixed(opening, AT_INVERSE, c.nu, 0), P);
            equation.generator = addmod(equation.generator, 2 * P - values, P);

            uint256[2] memory left = equation.left;
            addMultiple(left, opening, REMAINDER, addmod(up + down, P - by, P));
            addMultiple(left, opening, FOLD, mulmod(up + down, c.nu, P));
            addMultiple(left, opening, SYMMETRIC, mulmod(mulmod(up + down, c.nu, P), c.nu, P));
            addMultiple(left, opening, REVERSED, mulmod(mulmod(mulmod(up, c.nu, P), c.nu, P), c.nu, P));
            addMultiple(left, opening, QUOTIENT, mulmod(by, c.xi, P));
            addMultiple(left, opening, WITNESS_AT_ZETA, mulmod(up, c.zeta, P));
            addMultiple(left, opening, WITNESS_AT_INVERSE, mulmod(down, c.inverse, P));
            addMultiple(right(equation, 0), opening, WITNESS_AT_ZETA, up);
            addMultiple(right(equation, 0), opening, WITNESS_AT_INVERSE, down);
            addMultiple(right(equation, 1), opening, QUOTIENT, by);
        }
    }

    /// The three values at `offset` and then `last`, weighted by the powers of ν.
    function mixed(bytes memory opening, uint256 offset, uint256 nu, uint256 last) private pure returns (uint256) {
        unchecked {
            last = mulmod(last, nu, P) + word(opening, offset + 64);
            last = mulmod(last, nu, P) + word(opening, offset + 32);
            return mulmod(last, nu, P) + word(opening, offset);
        }
    }

    function part(bytes memory data, uint256 offset, uint256 length) private pure returns (bytes memory out) {
        copy(out = new bytes(length), 0, data, offset, length);
    }
}

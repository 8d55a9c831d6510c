// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// The opening over powers of tau, of docs/protocol.md, section 11.
/// Here b is the proof's b′: the blocks of the slots that it uses.
/// An inversion costs 4,000 gas, so each equation that has 1/ζ is multiplied by a power of ζ, which is not zero.
abstract contract Powers is Openings {
    /// Offsets in an opening: g, F and S at ζ and at 1/ζ, and then seven points.
    uint256 private constant AT_INVERSE = 96;
    uint256 private constant FOLD = 192;
    uint256 private constant REMAINDER = 256;
    uint256 private constant QUOTIENT = 320;
    uint256 private constant SYMMETRIC = 384;
    uint256 private constant REVERSED = 448;
    uint256 private constant WITNESS_AT_ZETA = 512;
    uint256 private constant WITNESS_AT_INVERSE = 576;

    struct Drawn {
        uint256 xi;
        uint256 kappa;
        uint256 zeta;
        uint256 nu;
        uint256 omega;
        uint256 zetaToB;
    }

    function addOpening(Equation memory equation, Claim memory claimed, uint256 by) internal view override returns (bool) {
        unchecked {
            uint256 offset = claimed.opening;
            Drawn memory c = draw(claimed.state, offset);
            if (c.zeta == 0 || !arePoints(offset + FOLD, offset + OPENING_BYTES)) return false;
            if (!balances(claimed, c) || !addValues(equation, c, by, offset, claimed.modulus)) return false;
            addPoints(equation.left, offset, c, by, claimed.modulus);
            return true;
        }
    }

    function draw(bytes32 state, uint256 offset) private pure returns (Drawn memory c) {
        unchecked {
            (state, c.xi) = absorb(state, offset + FOLD, POINT_BYTES);
            (state, c.kappa) = absorb(state, offset + REMAINDER, 2 * POINT_BYTES);
            (state, c.zeta) = absorb(state, offset + SYMMETRIC, 2 * POINT_BYTES);
            (state, c.nu) = absorb(state, offset, FOLD);
            (, c.omega) = absorb(state, offset + WITNESS_AT_ZETA, 2 * POINT_BYTES);
        }
    }

    /// The equation of scalars, times ζ^(m + b + 1). It also finds ζ^b.
    function balances(Claim memory claimed, Drawn memory c) private pure returns (bool) {
        unchecked {
            (uint256 offset, uint256 zeta, uint256 p) = (claimed.opening, c.zeta, claimed.modulus);
            (uint256 sum, uint256 toM) = foldTerms(offset, c.kappa, claimed.point, c.xi, zeta, p);
            (uint256 rest, uint256 toB) = remainderTerms(offset, claimed.point, zeta, p);
            rest += mulmod(mulmod(2 * c.kappa, claimed.value, p), p - toB, p);
            assembly ("memory-safe") {
                // ζ²·S₊ + S₋
                let symmetric := mulmod(mulmod(zeta, zeta, p), calldataload(add(offset, 64)), p)
                symmetric := add(symmetric, calldataload(add(offset, 160)))
                rest := add(mulmod(rest, zeta, p), mulmod(sub(p, toB), symmetric, p))
                sum := addmod(mulmod(mulmod(sum, toB, p), zeta, p), mulmod(rest, toM, p), p)
            }
            c.zetaToB = toB;
            return sum == 0;
        }
    }

    // Below, `up` is a product at ζ. `down` is that product at 1/ζ, times `power`, which is ζ^(2^k).
    // These loops must not be unrolled: with `viaIR`, the compiler then runs out of memory.

    /// ζ^m·(F₊·K(1/ζ) + F₋·K(ζ)), and ζ^m.
    function foldTerms(uint256 offset, uint256 kappa, uint256[] memory point, uint256 xi, uint256 zeta, uint256 p)
        private
        pure
        returns (uint256 up, uint256 power)
    {
        assembly ("memory-safe") {
            power := zeta
            up := kappa
            let down := mulmod(kappa, zeta, p)
            let geometricUp := 1
            let geometricDown := zeta
            for { let last := add(point, shl(5, STRIDE)) } iszero(eq(point, last)) {} {
                point := add(point, 32)
                geometricUp := mulmod(geometricUp, add(1, mulmod(power, xi, p)), p)
                geometricDown := mulmod(geometricDown, add(power, xi), p)
                xi := mulmod(xi, xi, p)
                let step := mulmod(sub(add(p, 1), power), mload(point), p)
                up := mulmod(up, sub(add(p, 1), step), p)
                down := mulmod(down, add(power, step), p)
                power := mulmod(power, power, p)
            }
            up := mulmod(mulmod(add(up, sub(p, geometricUp)), power, p), calldataload(add(128, offset)), p)
            up := add(up, mulmod(add(down, sub(p, geometricDown)), calldataload(add(32, offset)), p))
        }
    }

    /// ζ^b·(g₊·E_hi(1/ζ) + g₋·E_hi(ζ)), and ζ^b.
    function remainderTerms(uint256 offset, uint256[] memory point, uint256 zeta, uint256 p)
        private
        pure
        returns (uint256 up, uint256 power)
    {
        assembly ("memory-safe") {
            power := zeta
            up := 1
            let down := zeta
            let one := add(p, 1)
            let last := add(point, shl(5, mload(point)))
            for { point := add(point, shl(5, STRIDE)) } iszero(eq(point, last)) {} {
                point := add(point, 32)
                let step := mulmod(sub(one, power), mload(point), p)
                up := mulmod(up, sub(one, step), p)
                down := mulmod(down, add(power, step), p)
                power := mulmod(power, power, p)
            }
            up := mulmod(mulmod(up, power, p), calldataload(add(offset, AT_INVERSE)), p)
            up := add(up, mulmod(down, calldataload(offset), p))
        }
    }

    // The division has the weight `by`, and the openings at ζ and 1/ζ have ω·ζ and ω²·ζ times that.

    /// The multiples of the generator. False if one of the six values is not a scalar.
    function addValues(Equation memory equation, Drawn memory c, uint256 by, uint256 offset, uint256 p)
        private
        pure
        returns (bool reduced)
    {
        (uint256 toB, uint256 up, uint256 down, uint256 nu) = (c.zetaToB, 0, 0, c.nu);
        assembly ("memory-safe") {
            function three(from, x, m) -> sum, all {
                let g := calldataload(from)
                let f := calldataload(add(from, 32))
                let s := calldataload(add(from, 64))
                all := and(lt(g, m), and(lt(f, m), lt(s, m)))
                sum := add(g, mulmod(x, add(f, mulmod(x, s, m)), m))
            }
            up, reduced := three(offset, nu, p)
            let all
            down, all := three(add(offset, AT_INVERSE), nu, p)
            reduced := and(reduced, all)
            // D's value is computed and never sent: that is what bounds the degree of g.
            toB := mulmod(mulmod(mulmod(nu, nu, p), nu, p), mulmod(toB, calldataload(add(offset, AT_INVERSE)), p), p)
        }
        unchecked {
            up = mulmod(up + mulmod(down, c.omega, p), c.zeta, p) + toB;
            equation.generator = addmod(equation.generator, mulmod(mulmod(up, c.omega, p), p - by, p), p);
        }
    }

    function addPoints(uint256 left, uint256 offset, Drawn memory c, uint256 by, uint256 p) private view {
        unchecked {
            uint256 nu = c.nu;
            addMultiple(left, offset + QUOTIENT, mulmod(by, c.xi, p));
            addMultiple(left + 2 * PAIR_BYTES, offset + QUOTIENT, by);
            uint256 up = mulmod(by, c.omega, p);
            uint256 down = mulmod(up, c.omega, p);
            addAnother(left, offset + WITNESS_AT_INVERSE, down);
            (up, down) = (mulmod(up, c.zeta, p), mulmod(down, c.zeta, p));
            addAnother(left, offset + WITNESS_AT_ZETA, mulmod(up, c.zeta, p));
            addMultiple(left + PAIR_BYTES, offset + WITNESS_AT_ZETA, up);
            addAnother(left + PAIR_BYTES, offset + WITNESS_AT_INVERSE, down);
            addAnother(left, offset + REMAINDER, up + down + p - by);
            uint256 both = mulmod(up + down, nu, p);
            addAnother(left, offset + FOLD, both);
            addAnother(left, offset + SYMMETRIC, mulmod(both, nu, p));
            addAnother(left, offset + REVERSED, mulmod(mulmod(mulmod(up, nu, p), nu, p), nu, p));
        }
    }
}

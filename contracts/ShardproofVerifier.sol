// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// The verifier of Shardproof's docs/protocol.md, section 7, up to the opening.
/// `shardproof contract` adds a commitment scheme, a key, and the code of the key's relation or `InParts`.
abstract contract ShardproofVerifier is Openings {
    bytes32 private constant TRANSCRIPT_TAG = "shardproof transcript v2";

    /// Offsets in a key.
    uint256 private constant KEY_LOG_ROWS = 32;
    uint256 private constant KEY_PUBLIC_INPUTS = 64;

    /// A relation's sizes. `tuple` is the length of the table's entries.
    struct Shape {
        uint256 fixedColumns;
        uint256 wired;
        uint256 cells;
        uint256 gates;
        uint256 lookups;
        uint256 tuple;
        uint256 degree;
        uint256 maxWitnesses;
    }

    /// One proof, as far as it has been read.
    struct Reading {
        Shape shape;
        uint256 witnesses;
        /// Where the wires and the helpers start in a row, and where it ends.
        uint256 wires;
        uint256 helpers;
        uint256 width;
        uint256 beta;
        uint256 gamma;
        uint256 delta;
        uint256 alpha;
        /// The constraints so far, and the power of α for the next.
        uint256 constraints;
        uint256 power;
        /// Σ h + α·(Σ g − t) over the helpers so far.
        uint256 balance;
    }

    function shape() internal pure virtual returns (Shape memory);

    /// For the witness whose cells start there: each gate, and then the selector and the tuple of
    /// the table and of each lookup. Every tuple is as long as the table's.
    function evaluate(uint256[] memory row, uint256 firstCell) internal view virtual returns (uint256[] memory);

    /// The round at this offset in the calldata, at `r`, and whether its values are all below P.
    function interpolate(uint256 offset, uint256 r) internal pure virtual returns (uint256, bool);

    function logRows(bytes memory key) internal pure override returns (uint256) {
        return word(key, KEY_LOG_ROWS);
    }

    function claim(bytes memory key, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        override
        returns (bool, Claim memory claimed)
    {
        unchecked {
            Reading memory c = measure(logRows(key), proof.length);
            if (c.witnesses == 0 || publicInputs.length != c.witnesses * word(key, KEY_PUBLIC_INPUTS)) {
                return (false, claimed);
            }
            claimed.commitments = proof[:(c.width - c.wires) * POINT_BYTES];
            claimed.opening = proof[proof.length - openingBytes(logRows(key)):];
            claimed.point = new uint256[](logRows(key));
            if (!arePoints(claimed.commitments) || !begin(c, claimed, key, publicInputs)) return (false, claimed);

            bytes calldata scalars = proof[claimed.commitments.length:proof.length - claimed.opening.length];
            return (sumChecks(c, claimed, scalars, publicInputs), claimed);
        }
    }

    /// The layout of section 3, from a proof's length. It has no witnesses if no proof is that long.
    function measure(uint256 n, uint256 length) private pure returns (Reading memory c) {
        unchecked {
            Shape memory s = c.shape = shape();
            c.wires = s.fixedColumns + 2 * s.wired;
            uint256 table = s.lookups == 0 ? 0 : 1;
            uint256 shared = (s.wired + s.degree - 2) / (s.degree - 1) + 2 * table;
            uint256 base = 32 * (n * (s.degree + 2) + c.wires) + 96 * shared + openingBytes(n);
            uint256 each = s.cells + s.lookups;
            if (length < base || (length - base) % (96 * each) != 0) return c;
            uint256 witnesses = (length - base) / (96 * each);
            if (witnesses > s.maxWitnesses) return c;
            c.witnesses = witnesses;
            c.helpers = c.wires + witnesses * s.cells + table;
            c.width = c.wires + witnesses * each + shared;
        }
    }

    /// Section 5, as far as α. False if an input is not a scalar.
    function begin(Reading memory c, Claim memory claimed, bytes memory key, uint256[] calldata publicInputs)
        private
        pure
        returns (bool)
    {
        unchecked {
            bytes memory inputs = abi.encodePacked(publicInputs);
            bytes32 state = keccak256(abi.encodePacked(TRANSCRIPT_TAG, keccak256(key), c.witnesses, inputs));
            uint256 wireBytes = (c.helpers - c.wires) * POINT_BYTES;
            state = absorb(state, claimed.commitments, 0, wireBytes);
            (c.beta, c.gamma, c.delta) = (challenge(state, 0), challenge(state, 1), challenge(state, 2));
            claimed.state = absorb(state, claimed.commitments, wireBytes, claimed.commitments.length - wireBytes);
            c.alpha = challenge(claimed.state, 0);
            return areScalars(inputs);
        }
    }

    /// Steps 3 to 5, on the rounds and the evals. It completes the claim.
    function sumChecks(Reading memory c, Claim memory claimed, bytes calldata scalars, uint256[] calldata publicInputs)
        private
        view
        returns (bool)
    {
        unchecked {
            uint256[] memory row = new uint256[](c.width);
            assembly ("memory-safe") {
                let size := shl(5, mload(row))
                calldatacopy(add(row, 32), sub(add(scalars.offset, scalars.length), size), size)
            }
            constrain(c, row);
            (uint256 sum, uint256 eqZR) = rounds(claimed, scalars, 32 * (c.shape.degree + 2), firstClaim(c, publicInputs));
            return sum == addmod(mulmod(eqZR, c.constraints, P), mulmod(c.power, c.balance, P), P) && mix(claimed, row);
        }
    }

    /// Step 3. P, which no sum equals, if a denominator is zero.
    function firstClaim(Reading memory c, uint256[] calldata publicInputs) private view returns (uint256) {
        unchecked {
            (uint256 numerator, uint256 denominator, uint256 each) = (0, 1, publicInputs.length / c.witnesses);
            for (uint256 i = 0; i < each; i++) {
                uint256 read = 0;
                for (uint256 l = c.witnesses; l > 0; l--) {
                    read = mulmod(read, c.delta, P) + publicInputs[(l - 1) * each + i];
                }
                read += c.beta + mulmod(c.gamma, i + 1, P);
                numerator = addmod(mulmod(numerator, read, P), denominator, P);
                denominator = mulmod(denominator, read, P);
            }
            if (denominator == 0) return P;
            return mulmod(P - c.power, mulmod(numerator, inverse(denominator), P), P);
        }
    }

    /// Step 4: the last claim, or P if a round fails, and eq(z, r).
    function rounds(Claim memory claimed, bytes calldata scalars, uint256 size, uint256 sum)
        private
        pure
        returns (uint256, uint256 eqZR)
    {
        unchecked {
            uint256 offset;
            assembly ("memory-safe") {
                offset := scalars.offset
            }
            (bytes32 afterHelpers, uint256[] memory point) = (claimed.state, claimed.point);
            eqZR = 1;
            for (uint256 i = 1; i <= point.length; i++) {
                uint256 r;
                bool ok;
                assembly ("memory-safe") {
                    ok := eq(addmod(calldataload(offset), calldataload(add(offset, 32)), P), sum)
                    // The state is the claim's first field.
                    let scratch := mload(0x40)
                    mstore(scratch, mload(claimed))
                    calldatacopy(add(scratch, 32), offset, size)
                    mstore(claimed, keccak256(scratch, add(32, size)))
                }
                if (!ok) return (P, 0);
                point[i - 1] = r = challenge(claimed.state, 0);
                (sum, ok) = interpolate(offset, r);
                if (!ok) return (P, 0);
                eqZR = mulmod(eqZR, factor(challenge(afterHelpers, i), r), P);
                offset += size;
            }
            return (sum, eqZR);
        }
    }

    /// eq in one variable, not reduced.
    function factor(uint256 z, uint256 r) private pure returns (uint256) {
        unchecked {
            return mulmod(z, r, P) + mulmod(P + 1 - z, P + 1 - r, P);
        }
    }

    /// Absorbs the evals, and weights the columns by the powers of λ. False if one is not a scalar.
    function mix(Claim memory claimed, uint256[] memory row) private pure returns (bool reduced) {
        bytes memory evals;
        assembly ("memory-safe") {
            evals := row
        }
        claimed.state = absorb(claimed.state, evals, 0, 32 * row.length);
        (uint256 lambda, uint256 value) = (challenge(claimed.state, 0), 0);
        // Each value gives way to its weight.
        assembly ("memory-safe") {
            reduced := 1
            let power := 1
            for { let slot := add(row, 32) let end := add(slot, shl(5, mload(row))) } lt(slot, end) { slot := add(slot, 32) } {
                reduced := and(reduced, lt(mload(slot), P))
                value := addmod(value, mulmod(power, mload(slot), P), P)
                mstore(slot, power)
                power := mulmod(power, lambda, P)
            }
        }
        (claimed.value, claimed.weights) = (value, row);
    }

    // Section 6. 2^256 is more than 5·P, so sums of up to five reduced terms do not overflow. If an
    // eval is not reduced the results are worthless, and `mix` says so.

    function constrain(Reading memory c, uint256[] memory row) private view {
        unchecked {
            Shape memory s = c.shape;
            c.power = 1;
            for (uint256 g = 0; g < s.gates; g++) {
                c.power = mulmod(c.power, c.alpha, P);
            }
            uint256 helper = c.helpers;
            for (uint256 first = 0; first < s.wired; first += s.degree - 1) {
                wire(c, row, first, row[helper++]);
            }
            uint256 weight = 1;
            for (uint256 l = 0; l < c.witnesses; l++) {
                uint256[] memory values = evaluate(row, c.wires + l * s.cells);
                c.constraints = addmod(c.constraints, mulmod(weight, horner(values, 0, s.gates, c.alpha), P), P);
                weight = mulmod(weight, c.delta, P);
                // Entry 0 is the table's, which is the same for every witness.
                for (uint256 entry = l == 0 && s.lookups > 0 ? 0 : 1; entry <= s.lookups; entry++) {
                    lookUp(c, values, entry, row[helper++], row[c.helpers - 1]);
                }
            }
        }
    }

    /// The helper of the group of wired cells that starts at `first`.
    function wire(Reading memory c, uint256[] memory row, uint256 first, uint256 h) private pure {
        unchecked {
            Shape memory s = c.shape;
            c.balance = addmod(c.balance, h, P);
            uint256 earlier = 1;
            for (uint256 j = first; j < s.wired && j < first + s.degree - 1; j++) {
                uint256 d = 0;
                for (uint256 l = c.witnesses; l > 0; l--) {
                    d = mulmod(d, c.delta, P) + row[c.wires + (l - 1) * s.cells + j];
                }
                d += c.beta + mulmod(c.gamma, row[s.fixedColumns + j], P);
                h = mulmod(h, d, P) + P - mulmod(row[s.fixedColumns + s.wired + j], earlier, P);
                earlier = mulmod(earlier, d, P);
            }
            append(c, h);
        }
    }

    function lookUp(Reading memory c, uint256[] memory values, uint256 entry, uint256 helper, uint256 count)
        private
        pure
    {
        unchecked {
            uint256 start = c.shape.gates + entry * (1 + c.shape.tuple);
            uint256 d = c.beta + horner(values, start + 1, c.shape.tuple, c.gamma);
            append(c, mulmod(helper, d, P) + P - mulmod(values[start], entry == 0 ? count : 1, P));
            c.balance = addmod(c.balance, mulmod(helper, entry == 0 ? P - c.alpha : c.alpha, P), P);
        }
    }

    function append(Reading memory c, uint256 constraint) private pure {
        c.constraints = addmod(c.constraints, mulmod(c.power, constraint, P), P);
        c.power = mulmod(c.power, c.alpha, P);
    }

    /// Σ x^i·values[start + i].
    function horner(uint256[] memory values, uint256 start, uint256 count, uint256 x) private pure returns (uint256 sum) {
        unchecked {
            for (; count > 0; count--) {
                sum = addmod(mulmod(sum, x, P), values[start + count - 1], P);
            }
        }
    }
}

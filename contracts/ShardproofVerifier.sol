// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// The verifier of Shardproof's docs/protocol.md, section 7, up to the opening.
/// `shardproof contract` adds a commitment scheme, a key, and the code of the key's relation or `InParts`.
abstract contract ShardproofVerifier is Openings {
    bytes32 private constant TRANSCRIPT_TAG = "shardproof transcript v2";

    /// One proof, as far as it has been read.
    struct Reading {
        uint256 witnesses;
        /// Where the helpers start in a row.
        uint256 helpers;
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

    /// For the witness whose cells start there: each gate, and then the selector and the tuple of
    /// the table and of each lookup. Every tuple is as long as the table's.
    function evaluate(uint256[] memory row, uint256 firstCell) internal view virtual returns (uint256[] memory);

    /// Step 4 on the rounds from `start` on, which fills in the point r. Returns the transcript's state, eq(z, r),
    /// whether every round holds and has only scalars, and the last claim.
    function rounds(uint256[] memory point, uint256 start, bytes32 state, uint256 first)
        internal
        pure
        virtual
        returns (bytes32 next, uint256 eqZR, bool holds, uint256 sum);

    function claim(Claim memory claimed, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        override
        returns (bool)
    {
        unchecked {
            Reading memory c;
            if (!measure(c, claimed, proof) || 32 * publicInputs.length != c.witnesses * INPUT_BYTES) return false;
            if (!arePoints(claimed.commitments, claimed.commitmentsEnd)) return false;
            begin(c, claimed, publicInputs);
            (uint256 first, bool holds) = sumCheck(c, claimed);
            return holds && isFirstClaim(c, first, publicInputs);
        }
    }

    /// The layout of section 3, from a proof's length. False if no proof is that long.
    function measure(Reading memory c, Claim memory claimed, bytes calldata proof) private pure returns (bool) {
        unchecked {
            uint256 base = LOG_ROWS * ROUND_BYTES + 32 * KEY_COLUMNS + OPENING_BYTES;
            // Each of the proof's columns has a point and a scalar. A proof that is too short gets too many witnesses.
            uint256 witnesses = ((proof.length - base) / 96 - SHARED_WIRES - SHARED_HELPERS) / (CELLS + LOOKUPS);
            uint256 columns = witnesses * (CELLS + LOOKUPS) + SHARED_WIRES + SHARED_HELPERS;
            if (witnesses == 0 || witnesses > MAX_WITNESSES || proof.length != base + 96 * columns) return false;
            (c.witnesses, c.helpers) = (witnesses, KEY_COLUMNS + witnesses * CELLS + SHARED_WIRES);
            uint256 offset;
            assembly ("memory-safe") {
                offset := proof.offset
            }
            (claimed.commitments, claimed.commitmentsEnd) = (offset, offset + columns * POINT_BYTES);
            claimed.opening = offset + proof.length - OPENING_BYTES;
            return true;
        }
    }

    /// Section 5, as far as α.
    function begin(Reading memory c, Claim memory claimed, uint256[] calldata publicInputs) private pure {
        unchecked {
            (bytes32 state, uint256 witnesses) = (TRANSCRIPT_TAG, c.witnesses);
            assembly ("memory-safe") {
                let scratch := mload(0x40)
                mstore(scratch, state)
                mstore(add(scratch, 32), KEY_DIGEST)
                mstore(add(scratch, 64), witnesses)
                calldatacopy(add(scratch, 96), publicInputs.offset, shl(5, publicInputs.length))
                state := keccak256(scratch, add(96, shl(5, publicInputs.length)))
            }
            (uint256 offset, uint256 wireBytes) = (claimed.commitments, (c.helpers - KEY_COLUMNS) * POINT_BYTES);
            (state, c.beta) = absorb(state, offset, wireBytes);
            (c.gamma, c.delta) = (challenge(state, 1), challenge(state, 2));
            (claimed.state, c.alpha) = absorb(state, offset + wireBytes, claimed.commitmentsEnd - offset - wireBytes);
        }
    }

    /// Steps 4 and 5. It completes the claim, and returns what the first claim must be.
    function sumCheck(Reading memory c, Claim memory claimed) private view returns (uint256 first, bool holds) {
        unchecked {
            (uint256 start, uint256 p, uint256 eqZR, uint256 last) = (claimed.commitmentsEnd, MODULUS, 0, 0);
            assembly ("memory-safe") {
                first := addmod(calldataload(start), calldataload(add(start, 32)), p)
            }
            claimed.point = new uint256[](LOG_ROWS);
            (claimed.state, eqZR, holds, last) = rounds(claimed.point, start, claimed.state, first);
            if (!holds || !readEvals(c, claimed, start + LOG_ROWS * ROUND_BYTES)) return (0, false);
            uint256 summand = addmod(mulmod(eqZR, c.constraints, p), mulmod(c.power, c.balance, p), p);
            return LOG_ROWS == 0 ? (summand, true) : (first, last == summand);
        }
    }

    /// Absorbs the evals, mixes them, and computes the constraints on them. False if one is not a scalar.
    function readEvals(Reading memory c, Claim memory claimed, uint256 start) private view returns (bool reduced) {
        unchecked {
            uint256 length = claimed.opening - start;
            (claimed.state, claimed.lambda) = absorb(claimed.state, start, length);
            (claimed.value, reduced) = mix(start, claimed.opening, claimed.lambda);
            uint256[] memory row = new uint256[](length / 32);
            assembly ("memory-safe") {
                calldatacopy(add(row, 32), start, length)
            }
            if (reduced) constrain(c, row);
        }
    }

    /// Σ λ^k·v_k over the evals from `start` to `end`, and whether they are all below P.
    function mix(uint256 start, uint256 end, uint256 lambda) private pure returns (uint256 sum, bool reduced) {
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            reduced := 1
            for { start := add(start, shl(5, KEY_COLUMNS)) } lt(start, end) {} {
                end := sub(end, 32)
                reduced := and(lt(calldataload(end), p), reduced)
                sum := add(calldataload(end), mulmod(sum, lambda, p))
            }
            for { let k := 0 } lt(k, KEY_COLUMNS) { k := add(k, 1) } { // unrolled
                let value := calldataload(sub(start, mul(add(k, 1), 32)))
                reduced := and(lt(value, p), reduced)
                sum := add(value, mulmod(sum, lambda, p))
            }
        }
    }

    /// Step 3, with both sides multiplied by the denominator.
    function isFirstClaim(Reading memory c, uint256 first, uint256[] calldata publicInputs) private pure returns (bool) {
        (uint256 numerator, uint256 denominator) = reads(publicInputs, c.delta, c.gamma, c.beta);
        return denominator != 0 && addmod(mulmod(first, denominator, P), mulmod(c.power, numerator, P), P) == 0;
    }

    /// The verifier's reads, as a fraction. Its denominator is also zero if an input is not a scalar.
    /// `place` starts as β, and gains γ with each input.
    function reads(uint256[] calldata publicInputs, uint256 delta, uint256 gamma, uint256 place)
        private
        pure
        returns (uint256 numerator, uint256 denominator)
    {
        denominator = 1;
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            let lastOfFirst := sub(add(publicInputs.offset, INPUT_BYTES), 32)
            let end := add(publicInputs.offset, shl(5, publicInputs.length))
            // Each input of the last witness is mixed with those of the witnesses before it.
            for { let offset := sub(end, INPUT_BYTES) } lt(offset, end) { offset := add(offset, 32) } {
                let read := calldataload(offset)
                denominator := mul(denominator, lt(read, p))
                for { let earlier := offset } gt(earlier, lastOfFirst) {} {
                    earlier := sub(earlier, INPUT_BYTES)
                    denominator := mul(denominator, lt(calldataload(earlier), p))
                    read := add(calldataload(earlier), mulmod(read, delta, p))
                }
                place := addmod(place, gamma, p)
                read := add(read, place)
                numerator := add(mulmod(numerator, read, p), denominator)
                denominator := mulmod(denominator, read, p)
            }
        }
    }

    /// Section 6, on evals that are reduced.
    function constrain(Reading memory c, uint256[] memory row) private view {
        unchecked {
            c.power = 1;
            for (uint256 g = 0; g < GATES; g++) {
                c.power = mulmod(c.power, c.alpha, P);
            }
            uint256 helper = c.helpers;
            for (uint256 first = 0; first < WIRED; first += GROUP) {
                uint256 h = row[helper++];
                c.balance = addmod(c.balance, h, P);
                append(c, wiring(c, row, first, first + GROUP < WIRED ? first + GROUP : WIRED, h));
            }
            uint256 weight = 1;
            for (uint256 l = 0; l < c.witnesses; l++) {
                uint256[] memory values = evaluate(row, KEY_COLUMNS + l * CELLS);
                c.constraints = addmod(c.constraints, mulmod(weight, horner(values, 0, GATES, c.alpha), P), P);
                weight = mulmod(weight, c.delta, P);
                // Entry 0 is the table's, which is the same for every witness.
                for (uint256 entry = l == 0 ? 0 : 1; LOOKUPS > 0 && entry <= LOOKUPS; entry++) {
                    lookUp(c, values, entry, row[helper++], row[c.helpers - 1]);
                }
            }
        }
    }

    /// The constraint on the helper `h` of the wired cells from `first` to `end`.
    function wiring(Reading memory c, uint256[] memory row, uint256 first, uint256 end, uint256 h)
        private
        pure
        returns (uint256)
    {
        unchecked {
            // Both become the addresses of those cells of the first witness.
            assembly ("memory-safe") {
                first := add(row, shl(5, add(first, add(KEY_COLUMNS, 1))))
                end := add(row, shl(5, add(end, add(KEY_COLUMNS, 1))))
            }
            return fractions(end, (c.witnesses - 1) * CELLS * 32, c.beta, c.gamma, c.delta, first, h);
        }
    }

    /// h·Π d_j − Σ mult_j·Π_{k≠j} d_k. The last witness's cells are `reach` bytes after the first's.
    function fractions(uint256 end, uint256 reach, uint256 beta, uint256 gamma, uint256 delta, uint256 cell, uint256 h)
        private
        pure
        returns (uint256)
    {
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            for { let earlier := 1 } lt(cell, end) { cell := add(cell, 32) } {
                let d := mload(add(cell, reach))
                for { let slot := add(cell, reach) } gt(slot, cell) {} {
                    slot := sub(slot, shl(5, CELLS))
                    d := add(mload(slot), mulmod(d, delta, p))
                }
                // The key's columns end with the addresses and then the multiplicities.
                d := add(beta, add(d, mulmod(mload(sub(cell, shl(6, WIRED))), gamma, p)))
                h := add(sub(p, mulmod(mload(sub(cell, shl(5, WIRED))), earlier, p)), mulmod(h, d, p))
                earlier := mulmod(earlier, d, p)
            }
        }
        return h;
    }

    function lookUp(Reading memory c, uint256[] memory values, uint256 entry, uint256 helper, uint256 count)
        private
        pure
    {
        unchecked {
            uint256 start = GATES + entry * (1 + TUPLE);
            uint256 d = c.beta + horner(values, start + 1, TUPLE, c.gamma);
            append(c, mulmod(helper, d, P) + P - mulmod(values[start], entry == 0 ? count : 1, P));
            c.balance = addmod(c.balance, mulmod(helper, entry == 0 ? P - c.alpha : c.alpha, P), P);
        }
    }

    function append(Reading memory c, uint256 constraint) private pure {
        c.constraints = addmod(c.constraints, mulmod(c.power, constraint, P), P);
        c.power = mulmod(c.power, c.alpha, P);
    }

    /// Σ x^i·values[start + i] for i below `count`. It is less than 2·P.
    function horner(uint256[] memory values, uint256 start, uint256 count, uint256 x) private pure returns (uint256 sum) {
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            start := add(values, shl(5, start))
            for { let slot := add(start, shl(5, count)) } gt(slot, start) { slot := sub(slot, 32) } {
                sum := add(mload(slot), mulmod(sum, x, p))
            }
        }
    }
}

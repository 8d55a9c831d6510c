// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// The parts of the verifier of Shardproof's docs/protocol.md, section 7, up to the opening.
/// `shardproof contract` adds `OneSlot` or `Stacked`, which joins them, and a commitment scheme,
/// a key, and the code of the key's relation or `InParts`.
abstract contract ShardproofVerifier is Openings {
    bytes32 private constant TRANSCRIPT_TAG = "shardproof transcript v2";
    /// Of a proof that has one.
    uint256 internal constant HEADER_BYTES = 96;

    /// One proof, as far as it has been read.
    struct Reading {
        /// Those that lie side by side.
        uint256 witnesses;
        /// Where the helpers start in a row.
        uint256 helpers;
        uint256 beta;
        uint256 gamma;
        uint256 delta;
        uint256 alpha;
        /// The helpers' constraints so far, and the power of α for the next.
        uint256 constraints;
        uint256 power;
        /// Σ h + α·(Σ g − t) over the helpers so far.
        uint256 balance;
    }

    /// For the witness whose cells start there: each gate, and then the selector and the tuple of
    /// the table and of each lookup. Every tuple is as long as the table's.
    function evaluate(uint256[] memory row, uint256 firstCell) internal view virtual returns (uint256[] memory);

    /// Step 4 on a round for each coordinate of the point r, which it fills in, from `start` on.
    /// Returns the transcript's state, eq(z, r), whether every round holds and has only scalars, and the last claim.
    function rounds(uint256[] memory point, uint256 start, bytes32 state, uint256 first)
        internal
        pure
        virtual
        returns (bytes32 next, uint256 eqZR, bool holds, uint256 sum);

    /// The layout of section 3, from a proof's length. False if no proof with so many rounds is that long,
    /// or if a commitment is not a point.
    function measure(Reading memory c, Claim memory claimed, bytes calldata proof, uint256 count)
        internal
        pure
        returns (bool)
    {
        unchecked {
            uint256 base = count * ROUND_BYTES + 32 * KEY_COLUMNS + OPENING_BYTES;
            // Each of the proof's columns has a point and a scalar. A proof that is too short gets too many witnesses.
            uint256 witnesses = ((proof.length - base) / 96 - SHARED_WIRES - SHARED_HELPERS) / (CELLS + LOOKUPS);
            uint256 columns = witnesses * (CELLS + LOOKUPS) + SHARED_WIRES + SHARED_HELPERS;
            if (witnesses == 0 || witnesses > MAX_WIDTH || proof.length != base + 96 * columns) return false;
            (c.witnesses, c.helpers) = (witnesses, KEY_COLUMNS + witnesses * CELLS + SHARED_WIRES);
            uint256 offset;
            assembly ("memory-safe") {
                offset := proof.offset
            }
            (claimed.commitments, claimed.commitmentsEnd) = (offset, offset + columns * POINT_BYTES);
            claimed.opening = offset + proof.length - OPENING_BYTES;
            return arePoints(offset, offset + columns * POINT_BYTES);
        }
    }

    /// Section 5, as far as δ.
    function begin(Reading memory c, Claim memory claimed, uint256[] calldata publicInputs) internal pure {
        unchecked {
            (bytes32 state, uint256 witnesses, uint256 offset) = (TRANSCRIPT_TAG, c.witnesses, claimed.commitments);
            assembly ("memory-safe") {
                let scratch := mload(0x40)
                mstore(scratch, state)
                mstore(add(scratch, 32), KEY_DIGEST)
                mstore(add(scratch, 64), witnesses)
                let inputs := add(scratch, 96)
                if LOG_SLOTS {
                    calldatacopy(add(scratch, 64), sub(offset, HEADER_BYTES), HEADER_BYTES)
                    inputs := add(scratch, add(64, HEADER_BYTES))
                }
                calldatacopy(inputs, publicInputs.offset, shl(5, publicInputs.length))
                state := keccak256(scratch, add(sub(inputs, scratch), shl(5, publicInputs.length)))
            }
            (state, c.beta) = absorb(state, offset, (c.helpers - KEY_COLUMNS) * POINT_BYTES);
            (claimed.state, c.gamma, c.delta) = (state, challenge(state, 1), challenge(state, 2));
        }
    }

    function absorbHelpers(Reading memory c, Claim memory claimed) internal pure {
        unchecked {
            uint256 offset = claimed.commitments + (c.helpers - KEY_COLUMNS) * POINT_BYTES;
            (claimed.state, c.alpha) = absorb(claimed.state, offset, claimed.commitmentsEnd - offset);
        }
    }

    /// Absorbs the evals, and mixes them. The row is empty if one is not a scalar.
    function readEvals(Claim memory claimed, uint256 start) internal pure returns (uint256[] memory row) {
        unchecked {
            uint256 length = claimed.opening - start;
            (claimed.state, claimed.lambda) = absorb(claimed.state, start, length);
            bool reduced;
            (claimed.value, reduced) = mix(start, claimed.opening, claimed.lambda, claimed.modulus);
            if (!reduced) return row;
            assembly ("memory-safe") {
                row := mload(0x40)
                mstore(0x40, add(add(row, 32), length))
                mstore(row, shr(5, length))
                calldatacopy(add(row, 32), start, length)
            }
        }
    }

    /// Σ λ^k·v_k over the evals from `start` to `end`, and whether they are all below P.
    function mix(uint256 start, uint256 end, uint256 lambda, uint256 p) private pure returns (uint256 sum, bool reduced) {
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

    /// Section 6, on evals that are reduced. It returns the gates, mixed by θ, and leaves the rest in `c`.
    function constrain(Reading memory c, uint256[] memory row, uint256 theta) internal view returns (uint256 gates) {
        unchecked {
            // There is always a witness. But `viaIR` inlines a function that has one caller, and would run out of stack.
            if (c.witnesses == 0) return wiring(c, evaluate(row, theta), theta, theta, theta);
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
                gates = addmod(gates, mulmod(weight, horner(values, 0, GATES, theta), P), P);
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

// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./ShardproofVerifier.sol";
/// The steps of docs/protocol.md, section 7, for a key with several slots.
abstract contract Stacked is ShardproofVerifier {
    /// K, m, l, g and G; and the challenges of the rounds over lanes, and of the later ones: r and then u.
    struct Stacking {
        uint256 witnesses;
        uint256 width;
        uint256 logLanes;
        uint256 logGroups;
        uint256 groups;
        uint256[] rho;
        uint256[] later;
    }

    function claim(Claim memory claimed, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        override
        returns (bool)
    {
        unchecked {
            Stacking memory s;
            Reading memory c;
            if (!readHeader(s, proof) || 32 * publicInputs.length != s.witnesses * INPUT_BYTES) return false;
            if (!measure(c, claimed, proof[HEADER_BYTES:], s.logLanes + LOG_ROWS + s.logGroups)) return false;
            if (c.witnesses != s.width) return false;
            begin(c, claimed, publicInputs);
            (uint256 jump, bool holds) = sumCheck(s, c, claimed);
            if (!holds) return false;
            claimed.point = openedPoint(s);
            return isOfReads(c, jump, publicInputs, placeWeights(s, c.delta));
        }
    }

    /// Steps 4 and 5. It returns by how much the claim changes after the rounds over lanes.
    function sumCheck(Stacking memory s, Reading memory c, Claim memory claimed)
        private
        view
        returns (uint256 jump, bool holds)
    {
        unchecked {
            (s.rho, s.later) = (new uint256[](s.logLanes), new uint256[](LOG_ROWS + s.logGroups));
            (bytes32 afterWires, uint256 start) = (claimed.state, claimed.commitmentsEnd);
            (claimed.state,, holds, jump) = rounds(s.rho, start, afterWires, 0);
            if (!holds) return (0, false);
            absorbHelpers(c, claimed);

            start += s.logLanes * ROUND_BYTES;
            (uint256 eqZ, uint256 last) = (0, roundSum(start));
            (claimed.state, eqZ, holds, last) = rounds(s.later, start, claimed.state, last);
            if (!holds) return (0, false);
            uint256 value = summand(s, c, claimed, afterWires, eqZ);
            if (s.later.length == 0) return (value + P - jump, value < P);
            return (roundSum(start) + P - jump, value == last);
        }
    }

    /// s(0) + s(1), for the round at this offset.
    function roundSum(uint256 offset) private pure returns (uint256 sum) {
        assembly ("memory-safe") {
            sum := addmod(calldataload(offset), calldataload(add(offset, 32)), P)
        }
    }

    /// Step 5, which also sets the value of step 6. P, which no claim equals, if an eval is not a scalar.
    function summand(Stacking memory s, Reading memory c, Claim memory claimed, bytes32 afterWires, uint256 eqZ)
        private
        view
        returns (uint256)
    {
        unchecked {
            uint256[] memory row = readEvals(claimed, claimed.commitmentsEnd + (s.logLanes + s.later.length) * ROUND_BYTES);
            if (row.length == 0) return P;
            claimed.value = openedValue(s, c, claimed, row);
            spreadKey(s, row);
            uint256 gates = constrain(c, row, s.logLanes == 0 ? c.alpha : challenge(afterWires, 3));
            if (s.logLanes == 0) {
                gates = mulmod(gates, eqZ, P);
            } else {
                gates = timesEq(timesEq(gates, afterWires, 4, s.rho), afterWires, 4 + s.logLanes, s.later);
            }
            return addmod(gates + mulmod(eqZ, c.constraints, P), mulmod(c.power, c.balance, P), P);
        }
    }

    /// Step 3, with both sides multiplied by the denominator.
    function isOfReads(Reading memory c, uint256 jump, uint256[] calldata inputs, uint256[] memory weights)
        private
        pure
        returns (bool)
    {
        (uint256 numerator, uint256 denominator) = reads(inputs, weights, c.beta, c.gamma);
        return denominator != 0 && addmod(mulmod(jump, denominator, P), mulmod(c.power, numerator, P), P) == 0;
    }

    /// The key is committed in slot 0 alone, and each group's helpers in its lane 0.
    function openedValue(Stacking memory s, Reading memory c, Claim memory claimed, uint256[] memory row)
        private
        pure
        returns (uint256 value)
    {
        uint256 ofHelpers = origin(s.rho, 0);
        uint256 ofKey = mulmod(ofHelpers, origin(s.later, LOG_ROWS), P);
        (uint256 lambda, uint256 helpers) = (claimed.lambda, c.helpers);
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            let factor := ofHelpers
            for { let count := mload(row) } count { count := sub(count, 1) } {
                if eq(count, helpers) { factor := 1 }
                if eq(count, KEY_COLUMNS) { factor := ofKey }
                value := addmod(mulmod(value, lambda, p), mulmod(factor, mload(add(row, shl(5, count))), p), p)
            }
        }
    }

    /// False unless the proof starts with a header that the key allows.
    function readHeader(Stacking memory s, bytes calldata proof) private pure returns (bool) {
        unchecked {
            if (proof.length < HEADER_BYTES) return false;
            assembly ("memory-safe") {
                calldatacopy(s, proof.offset, HEADER_BYTES)
            }
            if (s.witnesses == 0 || s.witnesses > 4096 || s.width == 0 || s.width > MAX_WIDTH) return false;
            if (s.logLanes > (LOOKUPS == 0 && GATES > 0 ? 6 : 0)) return false;
            s.groups = (s.witnesses - 1) / (s.width << s.logLanes) + 1;
            while (s.groups > 1 << s.logGroups) s.logGroups++;
            // Beyond the key's slots, anything could be opened.
            return s.logLanes + s.logGroups <= LOG_SLOTS;
        }
    }

    /// product·eq(y, point), where y has the challenges of `state` from the index `first` on.
    function timesEq(uint256 product, bytes32 state, uint256 first, uint256[] memory point) private pure returns (uint256) {
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            mstore(0, state)
            for { let last := add(point, shl(5, mload(point))) } lt(point, last) { first := add(first, 1) } {
                point := add(point, 32)
                mstore(32, first)
                let rest := sub(add(p, 1), mload(point))
                product := mulmod(product, add(mulmod(keccak256(0, 64), sub(add(mload(point), add(p, p)), rest), p), rest), p)
            }
        }
        return product;
    }

    /// Π (1 − x) over the coordinates from `from` on.
    function origin(uint256[] memory point, uint256 from) private pure returns (uint256 product) {
        unchecked {
            for (product = 1; from < point.length; from++) {
                product = mulmod(product, MODULUS + 1 - point[from], MODULUS);
            }
        }
    }

    /// Turns the key's columns of one slot into the array's, in which each live group has them with its own addresses.
    function spreadKey(Stacking memory s, uint256[] memory row) private pure {
        if (s.logGroups == 0) return;
        (uint256 live, uint256 shift) = (1, 0);
        unchecked {
            for (uint256 i = 0; i < s.logGroups; i++) {
                uint256 u = s.later[LOG_ROWS + i];
                live = ((s.groups - 1) >> i) & 1 == 1 ? P + 1 - u + mulmod(u, live, P) : mulmod(P + 1 - u, live, P);
                shift = addmod(shift, mulmod(u, 1 << (32 + i), P), P);
            }
        }
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            for { let slot := add(row, shl(5, KEY_COLUMNS)) } gt(slot, row) { slot := sub(slot, 32) } {
                mstore(slot, mulmod(mload(slot), live, p))
            }
            let lastFixed := add(row, shl(5, FIXED_COLUMNS))
            for { let slot := add(lastFixed, shl(5, WIRED)) } gt(slot, lastFixed) { slot := sub(slot, 32) } {
                mstore(slot, addmod(mload(slot), shift, p))
            }
        }
    }

    /// (r, ρ, u), since commitments have the rows' variables before the lanes'.
    function openedPoint(Stacking memory s) private pure returns (uint256[] memory point) {
        (uint256[] memory rho, uint256[] memory later) = (s.rho, s.later);
        point = new uint256[](rho.length + later.length);
        assembly ("memory-safe") {
            let afterRows := add(32, shl(5, LOG_ROWS))
            let laneBytes := shl(5, mload(rho))
            mcopy(add(point, 32), add(later, 32), shl(5, LOG_ROWS))
            mcopy(add(point, afterRows), add(rho, 32), laneBytes)
            mcopy(add(add(point, afterRows), laneBytes), add(later, afterRows), shl(5, sub(mload(later), LOG_ROWS)))
        }
    }

    /// δ^a·eq(ρ, lane), for each place in a group.
    function placeWeights(Stacking memory s, uint256 delta) private pure returns (uint256[] memory weights) {
        (uint256 filled, uint256[] memory point) = (s.width << 5, s.rho);
        weights = new uint256[](s.width << s.logLanes);
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            let start := add(weights, 32)
            mstore(start, 1)
            for { let slot := add(start, 32) } lt(slot, add(start, filled)) { slot := add(slot, 32) } {
                mstore(slot, mulmod(mload(sub(slot, 32)), delta, p))
            }
            for {} lt(filled, shl(5, mload(weights))) { filled := shl(1, filled) } {
                point := add(point, 32)
                for { let slot := start } lt(slot, add(start, filled)) { slot := add(slot, 32) } {
                    let upper := mulmod(mload(slot), mload(point), p)
                    mstore(add(slot, filled), upper)
                    mstore(slot, addmod(mload(slot), sub(p, upper), p))
                }
            }
        }
    }

    /// The verifier's reads, as a fraction. Its denominator is also zero if an input is not a scalar.
    /// `beta` gains 2^32·γ with each group.
    function reads(uint256[] calldata inputs, uint256[] memory weights, uint256 beta, uint256 gamma)
        private
        pure
        returns (uint256 numerator, uint256 denominator)
    {
        denominator = 1;
        assembly ("memory-safe") {
            // One input of each witness of a group, weighted.
            function fold(offset, slot) -> sum, reduced {
                reduced := 1
                let p := P
                for { let last := add(slot, shl(5, mload(slot))) } lt(slot, last) { offset := add(offset, INPUT_BYTES) } {
                    slot := add(slot, 32)
                    reduced := and(lt(calldataload(offset), p), reduced)
                    sum := addmod(mulmod(calldataload(offset), mload(slot), p), sum, p)
                }
            }
            // Spare places repeat the last witness, so it takes their weights.
            function shorten(list, count) {
                for {} gt(mload(list), count) { mstore(list, sub(mload(list), 1)) } {
                    let slot := add(list, shl(5, sub(mload(list), 1)))
                    mstore(slot, addmod(mload(slot), mload(add(slot, 32)), P))
                }
            }

            let end := add(inputs.offset, shl(5, inputs.length))
            for { let start := inputs.offset } lt(start, end) { start := add(start, mul(mload(weights), INPUT_BYTES)) } {
                shorten(weights, div(sub(end, start), INPUT_BYTES))
                let place := beta
                for { let offset := start } lt(offset, add(start, INPUT_BYTES)) { offset := add(offset, 32) } {
                    place := addmod(place, gamma, P)
                    let read, reduced := fold(offset, weights)
                    read := add(read, place)
                    numerator := add(mulmod(numerator, read, P), denominator)
                    denominator := mul(reduced, mulmod(denominator, read, P))
                }
                beta := addmod(beta, mulmod(gamma, 0x100000000, P), P)
            }
        }
    }
}

// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./ShardproofVerifier.sol";
/// The steps of docs/protocol.md, section 7, for a key with one slot. Its proofs have no header, lanes or groups.
abstract contract OneSlot is ShardproofVerifier {
    function claim(Claim memory claimed, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        override
        returns (bool)
    {
        unchecked {
            Reading memory c;
            if (!measure(c, claimed, proof, LOG_ROWS) || 32 * publicInputs.length != c.witnesses * INPUT_BYTES) return false;
            begin(c, claimed, publicInputs);
            absorbHelpers(c, claimed);
            (uint256 first, bool holds) = sumCheck(c, claimed);
            return holds && isFirstClaim(c, first, publicInputs);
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
            uint256[] memory row = readEvals(claimed, start + LOG_ROWS * ROUND_BYTES);
            if (!holds || row.length == 0) return (0, false);
            uint256 summand = constrain(c, row, c.alpha);
            summand = addmod(mulmod(eqZR, summand + c.constraints, p), mulmod(c.power, c.balance, p), p);
            return LOG_ROWS == 0 ? (summand, true) : (first, last == summand);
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
}

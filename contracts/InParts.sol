// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./ShardproofVerifier.sol";
/// For a relation that would not fit in one contract. The key, and the code that evaluates the
/// relation, are in other contracts. `Verifier` checks the hash of each whenever it reads the key,
/// which it does before it accepts any proof. So its own code says what it accepts, whoever deployed it.
abstract contract InParts is ShardproofVerifier {
    /// The contract at this index of the constructor's argument is not that part, or no longer is.
    error WrongPart(uint256 index);

    function check(uint256 index, address part, bytes32 hash) internal view {
        if (part.codehash != hash) revert WrongPart(index);
    }

    /// Adds a part to the end of `key`, which must be the last thing in memory. Such a part starts
    /// with STOP, so that no call can run it.
    function extend(bytes memory key, address part) internal view {
        assembly ("memory-safe") {
            let size := sub(extcodesize(part), 1)
            let end := add(add(key, 32), mload(key))
            mstore(0x40, and(add(add(end, size), 31), not(31)))
            extcodecopy(part, end, 1, size)
            mstore(key, add(mload(key), size))
        }
    }

    /// The memory that the relation's code works on: room for so many values, the fixed columns,
    /// one witness's cells, and room for so many intermediate results.
    function newFrame(uint256 values, uint256[] memory row, uint256 firstCell, uint256 shared)
        internal
        pure
        returns (uint256[] memory frame)
    {
        frame = new uint256[](values + FIXED_COLUMNS + CELLS + shared);
        assembly ("memory-safe") {
            let to := add(frame, shl(5, add(values, 1)))
            mcopy(to, add(row, 32), shl(5, FIXED_COLUMNS))
            mcopy(add(to, shl(5, FIXED_COLUMNS)), add(row, shl(5, add(firstCell, 1))), shl(5, CELLS))
        }
    }

    /// A part of the relation's code takes the frame and returns it. It fails only when short of gas.
    function run(uint256[] memory frame, address part) internal view {
        assembly ("memory-safe") {
            let size := shl(5, mload(frame))
            if iszero(staticcall(gas(), part, add(frame, 32), size, add(frame, 32), size)) { revert(0, 0) }
        }
    }

    /// Frees all but the first words of the frame, which must be the last thing in memory.
    function shorten(uint256[] memory frame, uint256 length) internal pure {
        assembly ("memory-safe") {
            mstore(frame, length)
            mstore(0x40, add(frame, shl(5, add(length, 1))))
        }
    }
}

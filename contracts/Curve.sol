// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// Scalars, points and the transcript of docs/protocol.md, sections 2 and 5.
///
/// A proof is read where it lies: each `offset` is in the calldata. Offsets are trusted, since a proof's length
/// is checked first. 2^256 is more than 5·P, so sums of up to five reduced terms do not overflow.
/// `shardproof contract` replaces each short loop that is marked as unrolled by a copy of its body for each `k`.
abstract contract Curve {
    /// The order of the groups, and the modulus of their coordinates.
    uint256 internal constant P = 21888242871839275222246405745257275088548364400416034343698204186575808495617;
    uint256 internal constant Q = 21888242871839275222246405745257275088696311157297823662689037894645226208583;
    /// P again. The optimizer copies a constant from the code at each use, for 50 gas, and pushes an immutable for 3.
    uint256 internal immutable MODULUS = 21888242871839275222246405745257275088548364400416034343698204186575808495617;

    uint256 internal constant POINT_BYTES = 64;

    /// A precompile refused checked input, which it does only when short of gas.
    error OutOfGas();

    /// The precompiles check this too, but burn all their gas to say no.
    function arePoints(uint256 offset, uint256 end) internal pure returns (bool all) {
        assembly ("memory-safe") {
            all := 1
            let q := Q
            for {} iszero(eq(offset, end)) { offset := add(offset, 64) } {
                let x := calldataload(offset)
                let y := calldataload(add(offset, 32))
                all := and(lt(x, q), and(lt(y, q), and(
                    or(eq(mulmod(y, y, q), addmod(mulmod(mulmod(x, x, q), x, q), 3, q)), iszero(or(x, y))), all)))
            }
        }
    }

    /// Adds the multiple by `scalar` of the point at `offset` to the point at the address `sum` in memory.
    /// The three words after that point are scratch.
    function addMultiple(uint256 sum, uint256 offset, uint256 scalar) internal view {
        bool done = true;
        assembly ("memory-safe") {
            // Only the identity has y = 0, and its place is simply taken.
            let term := add(sum, shl(6, gt(mload(add(sum, 32)), 0)))
            calldatacopy(term, offset, 64)
            if sub(scalar, 1) {
                mstore(add(term, 64), scalar)
                done := staticcall(gas(), 7, term, 96, term, 64)
            }
            if sub(term, sum) { done := and(done, staticcall(gas(), 6, sum, 128, sum, 64)) }
        }
        if (!done) revert OutOfGas();
    }

    /// The same, but cheaper if the sum is not the identity and the scalar is not 1.
    function addAnother(uint256 sum, uint256 offset, uint256 scalar) internal view {
        bool done;
        assembly ("memory-safe") {
            let term := add(sum, 64)
            calldatacopy(term, offset, 64)
            mstore(add(term, 64), scalar)
            done := staticcall(gas(), 7, term, 96, term, 64)
            done := and(done, staticcall(gas(), 6, sum, 128, sum, 64))
        }
        if (!done) revert OutOfGas();
    }

    /// The next state, and its first challenge.
    function absorb(bytes32 state, uint256 offset, uint256 length) internal pure returns (bytes32 next, uint256 first) {
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            mstore(scratch, state)
            calldatacopy(add(scratch, 32), offset, length)
            next := keccak256(scratch, add(32, length))
            mstore(0, next)
            mstore(32, 0)
            first := mod(keccak256(0, 64), p)
        }
    }

    function challenge(bytes32 state, uint256 index) internal pure returns (uint256 scalar) {
        uint256 p = MODULUS;
        assembly ("memory-safe") {
            mstore(0, state)
            mstore(32, index)
            scalar := mod(keccak256(0, 64), p)
        }
    }
}

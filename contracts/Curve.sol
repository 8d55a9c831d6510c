// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// Scalars, points and the transcript of docs/protocol.md, sections 2 and 5.
abstract contract Curve {
    /// The order of the groups, and the modulus of their coordinates.
    uint256 internal constant P = 21888242871839275222246405745257275088548364400416034343698204186575808495617;
    uint256 internal constant Q = 21888242871839275222246405745257275088696311157297823662689037894645226208583;

    uint256 internal constant POINT_BYTES = 64;

    /// A precompile refused checked input, which it does only when short of gas.
    error OutOfGas();

    function areScalars(bytes memory data) internal pure returns (bool all) {
        assembly ("memory-safe") {
            all := 1
            let p := P
            for { let at := add(data, mload(data)) } gt(at, data) { at := sub(at, 32) } {
                all := and(all, lt(mload(at), p))
            }
        }
    }

    /// The precompiles check this too, but burn all their gas to say no.
    function arePoints(bytes memory data) internal pure returns (bool all) {
        assembly ("memory-safe") {
            all := 1
            let q := Q
            for { let at := add(data, mload(data)) } gt(at, data) { at := sub(at, 64) } {
                let x := mload(sub(at, 32))
                let y := mload(at)
                let onCurve := eq(mulmod(y, y, q), addmod(mulmod(mulmod(x, x, q), x, q), 3, q))
                all := and(all, and(and(lt(x, q), lt(y, q)), or(onCurve, iszero(or(x, y)))))
            }
        }
    }

    function inverse(uint256 x) internal view returns (uint256) {
        return precompile(5, abi.encode(32, 32, 32, x, P - 2, P));
    }

    function precompile(uint160 number, bytes memory input) internal view returns (uint256) {
        (bool done, bytes memory output) = address(number).staticcall(input);
        if (!done) revert OutOfGas();
        return abi.decode(output, (uint256));
    }

    // What follows trusts its offsets: a proof's length is checked against the key first.

    /// Adds to `sum` the multiple by `scalar` of the point at `offset`.
    function addMultiple(uint256[2] memory sum, bytes memory data, uint256 offset, uint256 scalar) internal view {
        bool done = true;
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            mcopy(scratch, add(add(data, 32), offset), 64)
            if iszero(eq(scalar, 1)) {
                mstore(add(scratch, 64), scalar)
                done := staticcall(gas(), 7, scratch, 96, scratch, 64)
            }
            switch or(mload(sum), mload(add(sum, 32)))
            case 0 { mcopy(sum, scratch, 64) }
            default {
                mcopy(add(scratch, 64), sum, 64)
                done := and(done, staticcall(gas(), 6, scratch, 128, sum, 64))
            }
        }
        if (!done) revert OutOfGas();
    }

    function absorb(bytes32 state, bytes memory data, uint256 offset, uint256 length)
        internal
        pure
        returns (bytes32 next)
    {
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            mstore(scratch, state)
            mcopy(add(scratch, 32), add(add(data, 32), offset), length)
            next := keccak256(scratch, add(32, length))
        }
    }

    function challenge(bytes32 state, uint256 index) internal pure returns (uint256 scalar) {
        assembly ("memory-safe") {
            mstore(0, state)
            mstore(32, index)
            scalar := mod(keccak256(0, 64), P)
        }
    }

    function copy(bytes memory to, uint256 toOffset, bytes memory from, uint256 offset, uint256 length) internal pure {
        assembly ("memory-safe") {
            mcopy(add(add(to, 32), toOffset), add(add(from, 32), offset), length)
        }
    }

    function word(bytes memory data, uint256 offset) internal pure returns (uint256 value) {
        assembly ("memory-safe") {
            value := mload(add(add(data, 32), offset))
        }
    }
}

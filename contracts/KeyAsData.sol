// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./ShardproofVerifier.sol";
/// For a relation whose code would not fit in a contract. The key is the code of other contracts,
/// and the relation is interpreted from its bytes, whose encoding is in docs/protocol.md.
abstract contract KeyAsData is ShardproofVerifier {
    /// The offset in a key of the relation's number of nodes.
    uint256 private constant KEY_NODES = 134;

    /// The contract at this index of the constructor's argument is not that part of the key.
    error WrongKeyPart(uint256 index);

    /// Adds a part to the end of `key`, which must be the last thing in memory. A part starts with
    /// STOP, so that no call can run it.
    function extend(bytes memory key, address part) internal view {
        assembly ("memory-safe") {
            let size := sub(extcodesize(part), 1)
            let end := add(add(key, 32), mload(key))
            mstore(0x40, and(add(add(end, size), 31), not(31)))
            extcodecopy(part, end, 1, size)
            mstore(key, add(mload(key), size))
        }
    }

    function evaluate(uint256[] memory row, uint256 firstCell) internal view override returns (uint256[] memory values) {
        unchecked {
            Shape memory s = shape();
            uint256 entries = s.lookups == 0 ? 0 : s.lookups + 1;
            values = new uint256[](s.gates + entries * (1 + s.tuple));

            bytes memory key = verifyingKey();
            (uint256[] memory nodes, uint256 offset) = run(key, row, firstCell);
            offset += 2;
            for (uint256 g = 0; g < s.gates; g++) {
                offset += 4 + number(key, offset);
                values[g] = nodes[number(key, offset - 2)];
            }
            offset += 2;
            // In the key the table follows the lookups and has no name. In `values` it is first.
            for (uint256 entry = 1; entry <= entries; entry++) {
                if (entry < entries) offset += 2 + number(key, offset);
                uint256 start = s.gates + (entry % entries) * (1 + s.tuple);
                values[start] = nodes[number(key, offset)];
                uint256 left = number(key, offset + 2);
                for (offset += 4; left > 0; left--) {
                    values[++start] = nodes[number(key, offset)];
                    offset += 2;
                }
            }
            // The next witness uses this memory again.
            assembly ("memory-safe") {
                mstore(0x40, key)
            }
        }
    }

    /// The value of every node, and the offset of what follows the nodes. The key was checked when
    /// it was read, so each node refers to a column or an earlier node.
    function run(bytes memory key, uint256[] memory row, uint256 firstCell)
        private
        pure
        returns (uint256[] memory nodes, uint256 offset)
    {
        nodes = new uint256[](number(key, KEY_NODES));
        assembly ("memory-safe") {
            let p := P
            let first := add(nodes, 32)
            // From here on, where the fixed columns and the cells start.
            row := add(row, 32)
            firstCell := add(row, shl(5, firstCell))
            let at := add(add(key, 34), KEY_NODES)
            for { let slot := first let end := add(first, shl(5, mload(nodes))) } lt(slot, end) { slot := add(slot, 32) } {
                let node := mload(at)
                // A kind and two operands have two bytes each. The masks leave an operand times 32.
                let a := and(shr(219, node), 0x1fffe0)
                switch byte(1, node)
                case 5 {
                    mstore(slot, mulmod(mload(add(first, a)), mload(add(first, and(shr(203, node), 0x1fffe0))), p))
                }
                case 3 {
                    mstore(slot, addmod(mload(add(first, a)), mload(add(first, and(shr(203, node), 0x1fffe0))), p))
                }
                case 0 {
                    mstore(slot, mload(add(at, 2)))
                    at := add(at, 28)
                }
                case 4 {
                    node := sub(p, mload(add(first, and(shr(203, node), 0x1fffe0))))
                    mstore(slot, addmod(mload(add(first, a)), node, p))
                }
                case 2 {
                    mstore(slot, mload(add(firstCell, a)))
                    at := sub(at, 2)
                }
                default {
                    mstore(slot, mload(add(row, a)))
                    at := sub(at, 2)
                }
                at := add(at, 6)
            }
            offset := sub(at, add(key, 32))
        }
    }

    function number(bytes memory key, uint256 offset) private pure returns (uint256) {
        return word(key, offset) >> 240;
    }
}

// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

// The sizes of one key, as in docs/protocol.md. `shardproof contract` fills in each value.

bytes32 constant KEY_DIGEST = 0;
// The circuit has 2^LOG_ROWS rows, and each witness so many bytes of public inputs.
uint256 constant LOG_ROWS = 0;
uint256 constant INPUT_BYTES = 0;
// The key has 2^LOG_SLOTS slots, in each of which so many witnesses may lie side by side.
uint256 constant LOG_SLOTS = 0;
uint256 constant MAX_WIDTH = 0;

// The relation. TUPLE is the length of the table's entries, and GROUP how many wired cells share a helper.
uint256 constant FIXED_COLUMNS = 0;
uint256 constant WIRED = 0;
uint256 constant CELLS = 0;
uint256 constant GATES = 0;
uint256 constant LOOKUPS = 0;
uint256 constant TUPLE = 0;
uint256 constant GROUP = 0;

// The key's columns, and the offset of their commitments in it.
uint256 constant KEY_COLUMNS = 0;
uint256 constant KEY_COMMITMENTS = 0;
// The wires and the helpers that a proof has for any number of witnesses.
uint256 constant SHARED_WIRES = 0;
uint256 constant SHARED_HELPERS = 0;
uint256 constant ROUND_BYTES = 0;
uint256 constant OPENING_BYTES = 0;
// How many points of G2 end the key.
uint256 constant SECRETS = 0;
// Under powers of tau: s.
uint256 constant STRIDE = 0;

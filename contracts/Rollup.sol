// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// What `shardproof contract` writes.
interface IVerifier {
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool);
}

/// An example: a rollup's state root, moved on by proofs whose public inputs are the old root and the new.
///
/// Anyone may post, so the circuit must check who authorized each change: the generated `rollup` circuit has
/// no signatures, and with it anyone who knows the state can move any balance. A real rollup would also
/// publish each batch's data, and bind it to the proof as a further public input.
contract Rollup {
    IVerifier public immutable verifier;
    uint256 public stateRoot;
    uint256 public nextBatch;

    event BatchAccepted(uint256 indexed batch, uint256 stateRoot);

    error OutOfOrder(uint256 nextBatch);
    error InvalidProof();

    constructor(IVerifier verifier_, uint256 genesisRoot) {
        verifier = verifier_;
        stateRoot = genesisRoot;
    }

    /// The old root is not an argument: a proof from any root but the present one is invalid.
    function post(uint256 batch, uint256 newRoot, bytes calldata proof) external {
        if (batch != nextBatch) revert OutOfOrder(nextBatch);
        uint256[] memory roots = new uint256[](2);
        (roots[0], roots[1]) = (stateRoot, newRoot);
        if (!verifier.verify(proof, roots)) revert InvalidProof();

        stateRoot = newRoot;
        nextBatch = batch + 1;
        emit BatchAccepted(batch, newRoot);
    }
}

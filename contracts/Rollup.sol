// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// What `shardproof contract` writes.
interface IVerifier {
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool);
    function verifyAll(bytes[] calldata proofs, uint256[][] calldata publicInputs) external view returns (bool);
}

/// An example: a rollup's state root, moved on by proofs whose public inputs are the old root and the new.
///
/// A batch may be several witnesses of the circuit under one proof, each a step from one root to the next.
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

    /// A batch of one witness.
    function post(uint256 batch, uint256 newRoot, bytes calldata proof) external {
        uint256[] memory newRoots = new uint256[](1);
        newRoots[0] = newRoot;
        postSteps(batch, newRoots, proof);
    }

    /// `newRoots` has the root after each witness. The old roots are not arguments: the first is the present
    /// root and each other is the new root before it, so a proof of steps that do not chain is invalid.
    function postSteps(uint256 batch, uint256[] memory newRoots, bytes calldata proof) public {
        if (batch != nextBatch) revert OutOfOrder(nextBatch);
        if (!verifier.verify(proof, advance(newRoots))) revert InvalidProof();
    }

    /// Batches `first`, `first + 1` and so on, each as in `postSteps`. They share the verifier's pairings.
    /// Those that are in already are passed over, so that of two posters who race, neither fails.
    function postAll(uint256 first, uint256[][] calldata newRoots, bytes[] calldata proofs) external {
        if (first > nextBatch) revert OutOfOrder(nextBatch);
        if (newRoots.length != proofs.length) revert InvalidProof();
        uint256 known = nextBatch - first;
        if (known >= proofs.length) return;

        bytes[] memory fresh = new bytes[](proofs.length - known);
        uint256[][] memory roots = new uint256[][](fresh.length);
        for (uint256 i = 0; i < fresh.length; i++) {
            fresh[i] = proofs[known + i];
            roots[i] = advance(newRoots[known + i]);
        }
        if (!verifier.verifyAll(fresh, roots)) revert InvalidProof();
    }

    /// Takes a batch, and returns the public inputs that the caller must verify its proof for.
    function advance(uint256[] memory newRoots) private returns (uint256[] memory roots) {
        roots = new uint256[](2 * newRoots.length);
        uint256 root = stateRoot;
        for (uint256 step = 0; step < newRoots.length; step++) {
            (roots[2 * step], roots[2 * step + 1]) = (root, newRoots[step]);
            root = newRoots[step];
        }
        stateRoot = root;
        emit BatchAccepted(nextBatch++, root);
    }
}

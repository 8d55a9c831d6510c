// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Curve.sol";
/// Joins the two halves of a verifier. The sum-check reduces a proof to a claim, and a commitment
/// scheme reduces a claim to one equation of pairings, which is linear in points of G1.
abstract contract Openings is Curve {
    /// The generator of G2, imaginary parts first.
    uint256 private constant H_X1 = 11559732032986387107991004021392285783925812861821192530917403151452391805634;
    uint256 private constant H_X0 = 10857046999023057135944570762232829481370756359578518086990519993285655852781;
    uint256 private constant H_Y1 = 4082367875863433681332203403145435568316851327593401208105741076214120093531;
    uint256 private constant H_Y0 = 8495653923123431417604973247489272438418190587263600148770280649306958101930;

    bytes32 private constant BATCH_TAG = "shardproof batch v1";

    /// That the weighted sum of the key's columns and the proof's has `value` at `point`.
    struct Claim {
        /// The transcript, once it has absorbed all of the proof but the opening.
        bytes32 state;
        uint256[] point;
        uint256 value;
        /// The proof's commitments, checked to be points.
        bytes commitments;
        /// For the key's commitments, and then for the proof's.
        uint256[] weights;
        /// Of the right length, and otherwise unchecked.
        bytes opening;
    }

    /// e(left + generator·G + Σ fixedWeights_k·C_k, H) = Π e(right_i, T_i),
    /// where the T_i are the points of G2 that end the key.
    struct Equation {
        uint256[2] left;
        uint256 generator;
        uint256[] fixedWeights;
        /// The input of the pairing precompile: 192 bytes for each T_i, and then for H.
        bytes pairs;
    }

    /// The verifying key, byte for byte as `shardproof keygen` wrote it.
    function verifyingKey() public view virtual returns (bytes memory);

    /// Whether `proof` shows the key's circuit to be satisfiable with these public inputs.
    /// Malformed input gives false. Proofs are malleable: never use one as an identifier.
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool) {
        bytes memory key = verifyingKey();
        Equation memory equation = emptyEquation(key);
        return addProof(equation, key, proof, publicInputs, 1) && holds(equation, key);
    }

    /// Whether there is at least one proof, and `verify` would accept each with its own inputs.
    /// They share the pairings and the key's points.
    function verifyAll(bytes[] calldata proofs, uint256[][] calldata publicInputs) external view returns (bool) {
        if (proofs.length == 0 || proofs.length != publicInputs.length) return false;
        bytes memory key = verifyingKey();
        Equation memory equation = emptyEquation(key);
        // Errors in two equations could cancel, were the weights known before all the proofs.
        uint256 rho = uint256(keccak256(abi.encodePacked(BATCH_TAG, keccak256(key), keccak256(msg.data)))) % P;
        uint256 weight = 1;
        for (uint256 i = 0; i < proofs.length; i++) {
            if (!addProof(equation, key, proofs[i], publicInputs[i], weight)) return false;
            weight = mulmod(weight, rho, P);
        }
        return holds(equation, key);
    }

    /// Everything before the opening. False if the proof fails there.
    function claim(bytes memory key, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        virtual
        returns (bool, Claim memory);

    /// Where the key's commitments start, and how many there are.
    function fixedCommitments(bytes memory key) internal pure virtual returns (uint256 offset, uint256 count);

    /// The key's circuit has 2^n rows.
    function logRows(bytes memory key) internal pure virtual returns (uint256 n);

    function openingBytes(uint256 n) internal pure virtual returns (uint256);

    /// How many points of G2 end the key.
    function secrets(uint256 n) internal pure virtual returns (uint256);

    /// Adds `by` times the opening's equation, except for the claim's own commitment.
    /// False if the opening is malformed, or fails a check that needs no pairing.
    function addOpening(Equation memory equation, bytes memory key, Claim memory claimed, uint256 by)
        internal
        view
        virtual
        returns (bool);

    function right(Equation memory equation, uint256 i) internal pure returns (uint256[2] memory point) {
        bytes memory pairs = equation.pairs;
        assembly ("memory-safe") {
            point := add(add(pairs, 32), mul(i, 192))
        }
    }

    function emptyEquation(bytes memory key) private pure returns (Equation memory equation) {
        (, uint256 count) = fixedCommitments(key);
        equation.fixedWeights = new uint256[](count);
        equation.pairs = new bytes((secrets(logRows(key)) + 1) * 192);
    }

    function addProof(
        Equation memory equation,
        bytes memory key,
        bytes calldata proof,
        uint256[] calldata publicInputs,
        uint256 by
    ) private view returns (bool) {
        (bool ok, Claim memory claimed) = claim(key, proof, publicInputs);
        if (!ok || !addOpening(equation, key, claimed, by)) return false;
        unchecked {
            uint256[] memory fixedWeights = equation.fixedWeights;
            for (uint256 k = 0; k < claimed.weights.length; k++) {
                uint256 weight = mulmod(claimed.weights[k], by, P);
                if (k < fixedWeights.length) fixedWeights[k] = addmod(fixedWeights[k], weight, P);
                else addMultiple(equation.left, claimed.commitments, (k - fixedWeights.length) * POINT_BYTES, weight);
            }
        }
        return true;
    }

    function holds(Equation memory equation, bytes memory key) private view returns (bool) {
        unchecked {
            uint256[2] memory left = equation.left;
            (uint256 offset, uint256 count) = fixedCommitments(key);
            for (uint256 k = 0; k < count; k++) {
                addMultiple(left, key, offset + k * POINT_BYTES, equation.fixedWeights[k]);
            }
            addMultiple(left, abi.encode(1, 2), 0, equation.generator);

            bytes memory pairs = equation.pairs;
            count = pairs.length / 192 - 1;
            for (uint256 i = 0; i < count; i++) {
                copy(pairs, i * 192 + POINT_BYTES, key, key.length - (count - i) * 128, 128);
            }
            copy(pairs, count * 192, abi.encode(left[0], (Q - left[1]) % Q, H_X1, H_X0, H_Y1, H_Y0), 0, 192);
            return precompile(8, pairs) == 1;
        }
    }
}

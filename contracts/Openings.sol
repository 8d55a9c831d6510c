// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Curve.sol";
import "./Shape.sol";
/// Joins the two halves of a verifier. The sum-check reduces a proof to a claim, and a commitment
/// scheme reduces a claim to one equation of pairings, which is linear in points of G1.
abstract contract Openings is Curve {
    /// The negative of the generator H of G2, imaginary parts first.
    uint256 private constant H_X1 = 11559732032986387107991004021392285783925812861821192530917403151452391805634;
    uint256 private constant H_X0 = 10857046999023057135944570762232829481370756359578518086990519993285655852781;
    uint256 private constant H_Y1 = 17805874995975841540914202342111839520379459829704422454583296818431106115052;
    uint256 private constant H_Y0 = 13392588948715843804641432497768002650278120570034223513918757245338268106653;

    bytes32 private constant BATCH_TAG = "shardproof batch v1";

    /// A point of G1 and one of G2, as the pairing precompile takes them.
    uint256 internal constant PAIR_BYTES = 192;

    /// That Σ λ^k·column_k, over the key's columns and then the proof's, has `value` at `point`.
    struct Claim {
        /// The transcript, once it has absorbed all of the proof but the opening.
        bytes32 state;
        uint256[] point;
        uint256 value;
        uint256 lambda;
        /// Where the proof's commitments start and end. They are checked to be points.
        uint256 commitments;
        uint256 commitmentsEnd;
        /// Where its opening starts, which is of the right length, and otherwise unchecked.
        uint256 opening;
        /// P, for functions that use it often. `viaIR` would put the 32 bytes of `MODULUS` at each use.
        uint256 modulus;
    }

    /// e(left + generator·G + Σ keyWeights_k·C_k, H) = Π e(right_i, T_i),
    /// where the T_i are the points of G2 that end the key.
    struct Equation {
        /// The address of the precompile's input, which has a pair for `left` and then one for each `right_i`.
        /// The points of G2 are filled in last, so that their places serve `addMultiple` as scratch.
        uint256 left;
        uint256 generator;
        uint256[KEY_COLUMNS] keyWeights;
    }

    /// The verifying key, byte for byte as `shardproof keygen` wrote it.
    function verifyingKey() public view virtual returns (bytes memory);

    /// Whether `proof` shows the key's circuit to be satisfiable with these public inputs.
    /// Malformed input gives false. Proofs are malleable: never use one as an identifier.
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool) {
        Equation memory equation = emptyEquation();
        uint256 one;
        assembly ("memory-safe") {
            // For a constant, `viaIR` would make a second copy of `addProof`.
            one := gt(calldatasize(), 0)
        }
        return addProof(equation, proof, publicInputs, one) && holds(equation, verifyingKey());
    }

    /// Whether there is at least one proof, and `verify` would accept each with its own inputs.
    /// They share the pairings and the key's points.
    function verifyAll(bytes[] calldata proofs, uint256[][] calldata publicInputs) external view returns (bool) {
        if (proofs.length == 0 || proofs.length != publicInputs.length) return false;
        Equation memory equation = emptyEquation();
        // Errors in two equations could cancel, were the weights known before all the proofs.
        uint256 rho = uint256(keccak256(abi.encodePacked(BATCH_TAG, KEY_DIGEST, keccak256(msg.data)))) % P;
        uint256 weight = 1;
        for (uint256 i = 0; i < proofs.length; i++) {
            if (!addProof(equation, proofs[i], publicInputs[i], weight)) return false;
            weight = mulmod(weight, rho, P);
        }
        return holds(equation, verifyingKey());
    }

    /// Everything before the opening. False if the proof fails there.
    function claim(Claim memory claimed, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        virtual
        returns (bool);

    /// Adds `by` times the opening's equation, except for the claim's own commitment.
    /// False if the opening is malformed, or fails a check that needs no pairing.
    function addOpening(Equation memory equation, Claim memory claimed, uint256 by) internal view virtual returns (bool);

    function emptyEquation() private pure returns (Equation memory equation) {
        uint256[6 * (SECRETS + 1)] memory pairs;
        uint256 left;
        assembly ("memory-safe") {
            left := pairs
        }
        equation.left = left;
    }

    function addProof(Equation memory equation, bytes calldata proof, uint256[] calldata publicInputs, uint256 by)
        private
        view
        returns (bool)
    {
        Claim memory claimed;
        claimed.modulus = MODULUS;
        if (!claim(claimed, proof, publicInputs) || !addOpening(equation, claimed, by)) return false;
        addColumns(equation.left, equation.keyWeights, claimed.commitments, claimed.commitmentsEnd, claimed.lambda, by, claimed.modulus);
        return true;
    }

    /// Adds `weight` times the claim's commitment. The key's part of it is left to `holds`.
    function addColumns(
        uint256 sum,
        uint256[KEY_COLUMNS] memory keyWeights,
        uint256 offset,
        uint256 end,
        uint256 lambda,
        uint256 weight,
        uint256 p
    ) private view {
        bool done = true;
        assembly ("memory-safe") {
            for { let k := 0 } lt(k, KEY_COLUMNS) { k := add(k, 1) } { // unrolled
                let slot := add(keyWeights, mul(k, 32))
                mstore(slot, addmod(mload(slot), weight, p))
                weight := mulmod(weight, lambda, p)
            }
            for { let term := add(sum, 64) } lt(offset, end) { offset := add(offset, 64) } {
                calldatacopy(term, offset, 64)
                mstore(add(term, 64), weight)
                done := and(done, staticcall(gas(), 7, term, 96, term, 64))
                done := and(done, staticcall(gas(), 6, sum, 128, sum, 64))
                weight := mulmod(weight, lambda, p)
            }
        }
        if (!done) revert OutOfGas();
    }

    function holds(Equation memory equation, bytes memory key) private view returns (bool isOne) {
        (uint256 sum, uint256 generator) = (equation.left, equation.generator);
        uint256[KEY_COLUMNS] memory keyWeights = equation.keyWeights;
        bool done;
        assembly ("memory-safe") {
            let term := add(sum, 64)
            let scalar := add(sum, 128)
            mstore(term, 1)
            mstore(add(term, 32), 2)
            mstore(scalar, generator)
            done := staticcall(gas(), 7, term, 96, term, 64)
            done := and(done, staticcall(gas(), 6, sum, 128, sum, 64))
            // A lone proof gives the first column the weight 1.
            mcopy(term, add(key, add(32, KEY_COMMITMENTS)), 64)
            mstore(scalar, mload(keyWeights))
            if sub(mload(scalar), 1) { done := and(done, staticcall(gas(), 7, term, 96, term, 64)) }
            done := and(done, staticcall(gas(), 6, sum, 128, sum, 64))
            for { let k := 1 } lt(k, KEY_COLUMNS) { k := add(k, 1) } { // unrolled
                mcopy(term, add(key, add(add(32, KEY_COMMITMENTS), mul(k, 64))), 64)
                mstore(scalar, mload(add(keyWeights, mul(k, 32))))
                done := and(done, staticcall(gas(), 7, term, 96, term, 64))
                done := and(done, staticcall(gas(), 6, sum, 128, sum, 64))
            }

            mstore(term, H_X1)
            mstore(add(term, 32), H_X0)
            mstore(add(term, 64), H_Y1)
            mstore(add(term, 96), H_Y0)
            let end := add(add(key, 32), mload(key))
            for { let from := sub(end, mul(SECRETS, 128)) } lt(from, end) { from := add(from, 128) } {
                term := add(term, PAIR_BYTES)
                mcopy(term, from, 128)
            }
            done := and(done, staticcall(gas(), 8, sum, mul(add(SECRETS, 1), PAIR_BYTES), 0, 32))
            isOne := eq(mload(0), 1)
        }
        if (!done) revert OutOfGas();
    }
}

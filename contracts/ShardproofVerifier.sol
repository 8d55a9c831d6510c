// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// The verifier of Shardproof's docs/protocol.md, section 7, up to the opening.
/// `shardproof contract` adds a commitment scheme and a key.
abstract contract ShardproofVerifier is Openings {
    uint256 private constant INVERSE_OF_120 = 8572895124803716128713175583559099409681442723496280117948463306408858327450;
    bytes32 private constant TRANSCRIPT_TAG = "shardproof transcript v1";

    /// Offsets in a key.
    uint256 private constant KEY_LOG_ROWS = 32;
    uint256 private constant KEY_PUBLIC_INPUTS = 64;
    uint256 private constant KEY_FIXED = 128;

    /// A proof's parts, in bytes.
    uint256 private constant WIRES_BYTES = 192;
    uint256 private constant COMMITMENTS_BYTES = 256;
    uint256 private constant ROUND_BYTES = 192;
    uint256 private constant EVALS_BYTES = 480;

    struct Proof {
        bytes commitments;
        bytes rounds;
        bytes evals;
        bytes opening;
    }

    struct Challenges {
        uint256 beta;
        uint256 gamma;
        uint256 alpha;
        uint256[] r;
        /// eq(z, r), which is all that is needed of z.
        uint256 eq;
        /// After the evals.
        bytes32 state;
    }

    function logRows(bytes memory key) internal pure override returns (uint256) {
        return word(key, KEY_LOG_ROWS);
    }

    function fixedCommitments(bytes memory) internal pure override returns (uint256, uint256) {
        return (KEY_FIXED, 11);
    }

    function claim(bytes memory key, bytes calldata proof, uint256[] calldata publicInputs)
        internal
        view
        override
        returns (bool, Claim memory claimed)
    {
        uint256 n = logRows(key);
        if (publicInputs.length != word(key, KEY_PUBLIC_INPUTS)) return (false, claimed);
        if (proof.length != COMMITMENTS_BYTES + EVALS_BYTES + n * ROUND_BYTES + openingBytes(n)) return (false, claimed);

        Proof memory parts = split(proof, n);
        bytes memory inputs = abi.encodePacked(publicInputs);
        if (!arePoints(parts.commitments) || !areScalars(parts.rounds)) return (false, claimed);
        if (!areScalars(parts.evals) || !areScalars(inputs)) return (false, claimed);

        Challenges memory c = challenges(keccak256(abi.encodePacked(TRANSCRIPT_TAG, keccak256(key), inputs)), parts, n);
        return (sumChecks(parts, publicInputs, c), mix(parts, c));
    }

    /// The columns, weighted by the powers of λ.
    function mix(Proof memory proof, Challenges memory c) private pure returns (Claim memory) {
        unchecked {
            uint256[] memory weights = new uint256[](15);
            (uint256 lambda, uint256 power, uint256 value) = (challenge(c.state, 0), 1, 0);
            for (uint256 k = 0; k < 15; k++) {
                weights[k] = power;
                value = addmod(value, mulmod(power, word(proof.evals, 32 * k), P), P);
                power = mulmod(power, lambda, P);
            }
            return Claim(c.state, c.r, value, proof.commitments, weights, proof.opening);
        }
    }

    function split(bytes calldata proof, uint256 n) private pure returns (Proof memory) {
        uint256 evals = COMMITMENTS_BYTES + n * ROUND_BYTES;
        uint256 opening = evals + EVALS_BYTES;
        return Proof(proof[:COMMITMENTS_BYTES], proof[COMMITMENTS_BYTES:evals], proof[evals:opening], proof[opening:]);
    }

    /// Section 5, from the hash of the statement.
    function challenges(bytes32 state, Proof memory proof, uint256 n) private pure returns (Challenges memory c) {
        unchecked {
            state = absorb(state, proof.commitments, 0, WIRES_BYTES);
            (c.beta, c.gamma) = (challenge(state, 0), challenge(state, 1));
            state = absorb(state, proof.commitments, WIRES_BYTES, POINT_BYTES);
            c.alpha = challenge(state, 0);

            bytes32 afterHelper = state;
            c.r = new uint256[](n);
            c.eq = 1;
            for (uint256 i = 0; i < n; i++) {
                state = absorb(state, proof.rounds, i * ROUND_BYTES, ROUND_BYTES);
                (uint256 z, uint256 r) = (challenge(afterHelper, i + 1), challenge(state, 0));
                c.r[i] = r;
                c.eq = mulmod(c.eq, mulmod(z, r, P) + mulmod(P + 1 - z, P + 1 - r, P), P);
            }
            c.state = absorb(state, proof.evals, 0, EVALS_BYTES);
        }
    }

    /// Steps 3 to 5.
    function sumChecks(Proof memory proof, uint256[] calldata publicInputs, Challenges memory c)
        private
        view
        returns (bool)
    {
        unchecked {
            (uint256 numerator, uint256 denominator) = (0, 1);
            for (uint256 i = 0; i < publicInputs.length; i++) {
                uint256 read = cell(c, publicInputs[i], i + 1);
                numerator = addmod(mulmod(numerator, read, P), denominator, P);
                denominator = mulmod(denominator, read, P);
            }
            if (denominator == 0) return false;
            uint256 sum = mulmod(mulmod(P - c.alpha, c.alpha, P), mulmod(numerator, inverse(denominator), P), P);

            for (uint256 i = 0; i < c.r.length; i++) {
                uint256[6] memory values = round(proof.rounds, i * ROUND_BYTES);
                if (addmod(values[0], values[1], P) != sum) return false;
                sum = interpolate(values, c.r[i]);
            }
            return summand(abi.decode(proof.evals, (uint256[15])), c) == sum;
        }
    }

    /// Lagrange's formula times 120, which makes its weights −1, 5, −10, 10, −5, 1.
    /// Each line multiplies the terms so far by r − j, and adds node j's.
    function interpolate(uint256[6] memory s, uint256 r) private pure returns (uint256 sum) {
        // 2^256 is more than 5·P, so these sums of reduced terms do not overflow.
        unchecked {
            uint256 earlier = r;
            sum = mulmod(P - s[0], r + P - 1, P) + mulmod(5 * s[1], earlier, P);
            earlier = mulmod(earlier, r + P - 1, P);
            sum = mulmod(sum, r + P - 2, P) + mulmod(5 * (P - s[2]), 2 * earlier, P);
            earlier = mulmod(earlier, r + P - 2, P);
            sum = mulmod(sum, r + P - 3, P) + mulmod(5 * s[3], 2 * earlier, P);
            earlier = mulmod(earlier, r + P - 3, P);
            sum = mulmod(sum, r + P - 4, P) + mulmod(5 * (P - s[4]), earlier, P);
            earlier = mulmod(earlier, r + P - 4, P);
            sum = mulmod(sum, r + P - 5, P) + mulmod(s[5], earlier, P);
            return mulmod(sum, INVERSE_OF_120, P);
        }
    }

    /// Section 6. `v` is ql qr qo qm qc addr0-2 mult0-2 w0-2 h.
    function summand(uint256[15] memory v, Challenges memory c) private pure returns (uint256) {
        uint256 gate = mulmod(v[0], v[11], P) + mulmod(v[1], v[12], P) + mulmod(v[2], v[13], P);
        gate = addmod(gate, mulmod(v[3], mulmod(v[11], v[12], P), P) + v[4], P);

        (uint256 d0, uint256 d1, uint256 d2) = (cell(c, v[11], v[5]), cell(c, v[12], v[6]), cell(c, v[13], v[7]));
        uint256 wiring = mulmod(mulmod(v[14], d0, P) + P - v[8], mulmod(d1, d2, P), P);
        wiring += P - mulmod(mulmod(v[9], d2, P) + mulmod(v[10], d1, P), d0, P);

        uint256 zeros = mulmod(c.eq, gate + mulmod(c.alpha, wiring, P), P);
        return addmod(zeros, mulmod(mulmod(c.alpha, c.alpha, P), v[14], P), P);
    }

    /// β + value + γ·address.
    function cell(Challenges memory c, uint256 value, uint256 address_) private pure returns (uint256) {
        return addmod(c.beta + value, mulmod(c.gamma, address_, P), P);
    }

    function round(bytes memory data, uint256 offset) private pure returns (uint256[6] memory values) {
        assembly ("memory-safe") {
            mcopy(values, add(add(data, 32), offset), ROUND_BYTES)
        }
    }
}

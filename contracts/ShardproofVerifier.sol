// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// The verifier of Shardproof's docs/protocol.md, section 7. `shardproof contract` adds a key.
abstract contract ShardproofVerifier {
    /// The order of the groups, and the modulus of their coordinates.
    uint256 private constant P = 21888242871839275222246405745257275088548364400416034343698204186575808495617;
    uint256 private constant Q = 21888242871839275222246405745257275088696311157297823662689037894645226208583;

    /// The generator of G2, imaginary parts first.
    uint256 private constant H_X1 = 11559732032986387107991004021392285783925812861821192530917403151452391805634;
    uint256 private constant H_X0 = 10857046999023057135944570762232829481370756359578518086990519993285655852781;
    uint256 private constant H_Y1 = 4082367875863433681332203403145435568316851327593401208105741076214120093531;
    uint256 private constant H_Y0 = 8495653923123431417604973247489272438418190587263600148770280649306958101930;

    uint256 private constant INVERSE_OF_120 = 8572895124803716128713175583559099409681442723496280117948463306408858327450;
    bytes32 private constant TRANSCRIPT_TAG = "shardproof transcript v1";

    /// Offsets in a key.
    uint256 private constant KEY_LOG_ROWS = 32;
    uint256 private constant KEY_PUBLIC_INPUTS = 64;
    uint256 private constant KEY_FIXED = 128;
    uint256 private constant KEY_TAU = 832;

    /// A proof's parts, in bytes.
    uint256 private constant WIRES_BYTES = 192;
    uint256 private constant COMMITMENTS_BYTES = 256;
    uint256 private constant ROUND_BYTES = 192;
    uint256 private constant EVALS_BYTES = 480;
    uint256 private constant POINT_BYTES = 64;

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
        uint256 lambda;
    }

    /// A precompile refused checked input, which it does only when short of gas.
    error OutOfGas();

    /// The verifying key, byte for byte as `shardproof keygen` wrote it.
    function verifyingKey() public pure virtual returns (bytes memory);

    /// Whether `proof` shows the key's circuit to be satisfiable with these public inputs.
    /// Malformed input gives false. Proofs are malleable: never use one as an identifier.
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool) {
        bytes memory key = verifyingKey();
        uint256 n = word(key, KEY_LOG_ROWS);
        if (publicInputs.length != word(key, KEY_PUBLIC_INPUTS)) return false;
        if (proof.length != COMMITMENTS_BYTES + EVALS_BYTES + n * (ROUND_BYTES + POINT_BYTES)) return false;

        Proof memory parts = split(proof, n);
        if (!arePoints(parts.commitments) || !arePoints(parts.opening)) return false;
        if (!areScalars(parts.rounds) || !areScalars(parts.evals)) return false;
        bytes memory inputs = abi.encodePacked(publicInputs);
        if (!areScalars(inputs)) return false;

        Challenges memory c = challenges(keccak256(abi.encodePacked(TRANSCRIPT_TAG, keccak256(key), inputs)), parts, n);
        return sumChecks(parts, publicInputs, c) && opens(key, parts, c);
    }

    function split(bytes calldata proof, uint256 n) private pure returns (Proof memory) {
        uint256 evals = COMMITMENTS_BYTES + n * ROUND_BYTES;
        uint256 opening = evals + EVALS_BYTES;
        return Proof(proof[:COMMITMENTS_BYTES], proof[COMMITMENTS_BYTES:evals], proof[evals:opening], proof[opening:]);
    }

    function areScalars(bytes memory data) private pure returns (bool) {
        unchecked {
            for (uint256 i = 0; i < data.length; i += 32) {
                if (word(data, i) >= P) return false;
            }
            return true;
        }
    }

    /// The precompiles check this too, but burn all their gas to say no.
    function arePoints(bytes memory data) private pure returns (bool) {
        unchecked {
            for (uint256 i = 0; i < data.length; i += POINT_BYTES) {
                (uint256 x, uint256 y) = (word(data, i), word(data, i + 32));
                if (x >= Q || y >= Q) return false;
                if (x | y != 0 && mulmod(y, y, Q) != addmod(mulmod(mulmod(x, x, Q), x, Q), 3, Q)) return false;
            }
            return true;
        }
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
            c.lambda = challenge(absorb(state, proof.evals, 0, EVALS_BYTES), 0);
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
            uint256 claim = mulmod(mulmod(P - c.alpha, c.alpha, P), mulmod(numerator, inverse(denominator), P), P);

            for (uint256 i = 0; i < c.r.length; i++) {
                uint256[6] memory values = round(proof.rounds, i * ROUND_BYTES);
                if (addmod(values[0], values[1], P) != claim) return false;
                claim = interpolate(values, c.r[i]);
            }
            return summand(abi.decode(proof.evals, (uint256[15])), c) == claim;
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

    /// Step 6, as e(v·G − C − Σ r_i·Q_i, H) · Π e(Q_i, T_i) = 1.
    function opens(bytes memory key, Proof memory proof, Challenges memory c) private view returns (bool) {
        unchecked {
            uint256[2] memory sum = [word(key, KEY_FIXED), word(key, KEY_FIXED + 32)];
            uint256 value = word(proof.evals, 0);
            uint256 power = 1;
            for (uint256 k = 1; k < 15; k++) {
                power = mulmod(power, c.lambda, P);
                value = addmod(value, mulmod(power, word(proof.evals, 32 * k), P), P);
                if (k < 11) addMultiple(sum, key, KEY_FIXED + k * POINT_BYTES, power);
                else addMultiple(sum, proof.commitments, (k - 11) * POINT_BYTES, power);
            }
            addMultiple(sum, abi.encode(1, 2), 0, P - value);

            bytes memory pairs = new bytes((c.r.length + 1) * 192);
            for (uint256 i = 0; i < c.r.length; i++) {
                addMultiple(sum, proof.opening, i * POINT_BYTES, c.r[i]);
                copy(pairs, i * 192, proof.opening, i * POINT_BYTES, POINT_BYTES);
                copy(pairs, i * 192 + POINT_BYTES, key, KEY_TAU + i * 128, 128);
            }
            copy(pairs, c.r.length * 192, abi.encode(sum[0], (Q - sum[1]) % Q, H_X1, H_X0, H_Y1, H_Y0), 0, 192);
            return precompile(8, pairs) == 1;
        }
    }

    function inverse(uint256 x) private view returns (uint256) {
        return precompile(5, abi.encode(32, 32, 32, x, P - 2, P));
    }

    function precompile(uint160 number, bytes memory input) private view returns (uint256) {
        (bool done, bytes memory output) = address(number).staticcall(input);
        if (!done) revert OutOfGas();
        return abi.decode(output, (uint256));
    }

    // What follows trusts its offsets: `verify` has checked the proof's length against the key.

    /// Adds to `sum` the multiple by `scalar` of the point at `offset`.
    function addMultiple(uint256[2] memory sum, bytes memory data, uint256 offset, uint256 scalar) private view {
        bool done;
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            mcopy(scratch, add(add(data, 32), offset), 64)
            mstore(add(scratch, 64), scalar)
            done := staticcall(gas(), 7, scratch, 96, scratch, 64)
            mcopy(add(scratch, 64), sum, 64)
            done := and(done, staticcall(gas(), 6, scratch, 128, sum, 64))
        }
        if (!done) revert OutOfGas();
    }

    function absorb(bytes32 state, bytes memory data, uint256 offset, uint256 length)
        private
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

    function challenge(bytes32 state, uint256 index) private pure returns (uint256 scalar) {
        assembly ("memory-safe") {
            mstore(0, state)
            mstore(32, index)
            scalar := mod(keccak256(0, 64), P)
        }
    }

    function copy(bytes memory to, uint256 toOffset, bytes memory from, uint256 offset, uint256 length) private pure {
        assembly ("memory-safe") {
            mcopy(add(add(to, 32), toOffset), add(add(from, 32), offset), length)
        }
    }

    function round(bytes memory data, uint256 offset) private pure returns (uint256[6] memory values) {
        assembly ("memory-safe") {
            mcopy(values, add(add(data, 32), offset), ROUND_BYTES)
        }
    }

    function word(bytes memory data, uint256 offset) private pure returns (uint256 value) {
        assembly ("memory-safe") {
            value := mload(add(add(data, 32), offset))
        }
    }
}

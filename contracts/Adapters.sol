// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// What `shardproof contract` writes.
interface IWrapperVerifier {
    function verifyingKey() external view returns (bytes memory);
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool);
}

interface IRegistry {
    function isProved(address verifier, bytes32 statement) external view returns (bool);
}

/// Stands where a rollup expects a zkVM's verifier. The circuit is that zkVM's wrapper, which has five public inputs.
///
/// A seal is `abi.encode(uint256[] publicInputs, bytes proof)`, with the inputs of all the proof's witnesses. So one seal
/// serves every batch of a span. If the proof is empty, the registry must have the statement.
abstract contract Adapter {
    uint256 internal constant INPUTS = 5;

    IWrapperVerifier public immutable verifier;
    /// Zero if every seal must have a proof.
    IRegistry public immutable registry;

    /// No witness of the seal has the inputs that the call stands for.
    error NotInStatement();
    error InvalidProof();

    constructor(IWrapperVerifier verifier_, IRegistry registry_) {
        // A key starts with a tag, the logarithm of its rows, and this number.
        (,, uint256 inputs) = abi.decode(verifier_.verifyingKey(), (bytes32, uint256, uint256));
        require(inputs == INPUTS, "a wrapper has five public inputs");
        (verifier, registry) = (verifier_, registry_);
    }

    /// Reverts unless the seal proves a witness whose first `count` inputs are those of `due`.
    function requireProved(bytes calldata seal, uint256[INPUTS] memory due, uint256 count) internal view {
        (uint256[] memory inputs, bytes memory proof) = abi.decode(seal, (uint256[], bytes));
        uint256 matched = 0;
        for (uint256 start = 0; matched < count; start += INPUTS) {
            if (start + INPUTS > inputs.length) revert NotInStatement();
            for (matched = 0; matched < count && inputs[start + matched] == due[matched];) matched++;
        }
        bool isProved = proof.length > 0
            ? verifier.verify(proof, inputs)
            : address(registry) != address(0) && registry.isProved(address(verifier), keccak256(abi.encodePacked(inputs)));
        if (!isProved) revert InvalidProof();
    }
}

/// `ISP1Verifier`, for the wrapper of SP1 6. Its inputs are the program's key, a digest of the public values, the exit
/// code, the root of the recursion's keys, and a nonce. The circuit takes any exit code and any root, so we must not.
contract SP1Adapter is Adapter {
    /// What SP1's own verifier of the same release calls `VK_ROOT`.
    bytes32 public immutable vkRoot;

    constructor(IWrapperVerifier verifier_, IRegistry registry_, bytes32 vkRoot_) Adapter(verifier_, registry_) {
        vkRoot = vkRoot_;
    }

    function verifyProof(bytes32 programVKey, bytes calldata publicValues, bytes calldata proofBytes) external view {
        uint256 digest = uint256(sha256(publicValues)) % 2 ** 253;
        requireProved(proofBytes, [uint256(programVKey), digest, 0, uint256(vkRoot), 0], INPUTS - 1);
    }
}

/// `IRiscZeroVerifier`. Its wrapper's inputs are the halves of the control root, the halves of a claim's digest, and the
/// control ID of the last recursion. The circuit takes any root and any ID, so we must not.
contract RiscZeroAdapter is Adapter {
    struct Receipt {
        bytes seal;
        bytes32 claimDigest;
    }

    /// What RISC Zero's own verifier of the same release was deployed with, like the next.
    bytes32 public immutable controlRoot;
    bytes32 public immutable bn254ControlId;

    constructor(IWrapperVerifier verifier_, IRegistry registry_, bytes32 controlRoot_, bytes32 bn254ControlId_)
        Adapter(verifier_, registry_)
    {
        (controlRoot, bn254ControlId) = (controlRoot_, bn254ControlId_);
    }

    /// For a program that halted with exit code 0, and had no committed input and no assumption.
    function verify(bytes calldata seal, bytes32 imageId, bytes32 journalDigest) external view {
        bytes32 none = 0;
        bytes32 halted = digestOf("risc0.SystemState", abi.encode(none), 1);
        bytes32 output = digestOf("risc0.Output", abi.encode(journalDigest, none), 0);
        requireClaim(seal, digestOf("risc0.ReceiptClaim", abi.encode(none, imageId, halted, output), 2));
    }

    function verifyIntegrity(Receipt calldata receipt) external view {
        requireClaim(receipt.seal, receipt.claimDigest);
    }

    function requireClaim(bytes calldata seal, bytes32 claim) private view {
        uint256[INPUTS] memory due =
            [half(controlRoot, 0), half(controlRoot, 16), half(claim, 0), half(claim, 16), uint256(bn254ControlId)];
        requireProved(seal, due, INPUTS);
    }

    /// RISC Zero hashes a structure as its name's hash, its digests, its 32-bit words, and its number of digests in 16
    /// little-endian bits. Here every word is zero: a program counter, or the two parts of an exit code.
    function digestOf(bytes memory name, bytes memory digests, uint256 words) private pure returns (bytes32) {
        return sha256(abi.encodePacked(sha256(name), digests, new bytes(4 * words), uint8(digests.length / 32), uint8(0)));
    }

    /// The little-endian number in 16 bytes of a digest.
    function half(bytes32 digest, uint256 start) private pure returns (uint256 number) {
        for (uint256 i = 0; i < 16; i++) {
            number |= uint256(uint8(digest[start + i])) << (8 * i);
        }
    }
}

// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// What `shardproof contract` writes.
interface IProofVerifier {
    function verify(bytes calldata proof, uint256[] calldata publicInputs) external view returns (bool);
    function verifyAll(bytes[] calldata proofs, uint256[][] calldata publicInputs) external view returns (bool);
}

/// Records which statements are proved, so that any contract can ask. It has no owner, and one serves every rollup.
///
/// A statement is `keccak256(abi.encodePacked(publicInputs))`, over all witnesses of one proof in their order.
/// So a proof costs one write, however many batches it covers.
contract Registry {
    /// A statement is recorded under the verifier's address, and not its key, since a false verifier can report any key.
    /// Its word is the hash of the code that verified it. Otherwise a false verifier could record statements, destroy
    /// itself in the same transaction, and leave its address to a true one.
    mapping(address verifier => mapping(bytes32 statement => bytes32)) private provedBy;

    event Proved(address indexed verifier, bytes32 indexed statement);

    error InvalidProof();
    /// The verifier is an account that delegates (EIP-7702). Its hash says nothing of the code that it runs.
    error NoContract();

    /// Records the statements of one or more proofs, all or none. They share the verifier's pairings.
    /// If all are recorded already nothing is verified, so of two posters who race, neither fails.
    function register(IProofVerifier verifier, bytes[] calldata proofs, uint256[][] calldata publicInputs) external {
        if (proofs.length != publicInputs.length) revert InvalidProof();
        bool isAnyNew = false;
        for (uint256 i = 0; i < proofs.length; i++) {
            if (record(verifier, keccak256(abi.encodePacked(publicInputs[i])))) isAnyNew = true;
        }
        if (!isAnyNew) return;
        bool isValid =
            proofs.length == 1 ? verifier.verify(proofs[0], publicInputs[0]) : verifier.verifyAll(proofs, publicInputs);
        if (!isValid) revert InvalidProof();
    }

    /// The same statement for less calldata, if each witness's first input is the second input of the one before,
    /// as with an old and a new root. A witness has `width` inputs, and `packed` leaves out those repeats.
    function registerChain(IProofVerifier verifier, bytes calldata proof, uint256 width, uint256[] calldata packed)
        external
    {
        if (width < 2 || packed.length < width || (packed.length - 1) % (width - 1) != 0) revert InvalidProof();
        bytes memory request = abi.encodeCall(verifier.verify, (proof, packed[:0]));
        if (record(verifier, unpack(request, width, packed))) verify(verifier, request);
    }

    /// Appends the inputs to a call of `verify` that has none, and returns their statement.
    /// That call ends with their number, and must be the last thing in memory.
    function unpack(bytes memory request, uint256 width, uint256[] calldata packed)
        private
        pure
        returns (bytes32 statement)
    {
        uint256 inputBytes = (packed.length - 1) / (width - 1) * width * 32;
        assembly ("memory-safe") {
            let to := add(add(request, 32), mload(request))
            let end := add(to, inputBytes)
            mstore(sub(to, 32), shr(5, inputBytes))
            mstore(request, add(mload(request), inputBytes))
            mstore(0x40, and(add(end, 31), not(31)))
            let rest := shl(5, sub(width, 1))
            let root := calldataload(packed.offset)
            for { let from := add(packed.offset, 32) } lt(to, end) { from := add(from, rest) } {
                mstore(to, root)
                to := add(to, 32)
                calldatacopy(to, from, rest)
                root := calldataload(from)
                to := add(to, rest)
            }
            statement := keccak256(sub(end, inputBytes), inputBytes)
        }
    }

    /// Whether the code that is at `verifier` has accepted a proof of this statement.
    function isProved(address verifier, bytes32 statement) public view returns (bool) {
        bytes32 code = provedBy[verifier][statement];
        return code != 0 && code == verifier.codehash;
    }

    /// How many of these statements are proved, each by its own verifier, before the first that is not.
    function countProved(address[] calldata verifiers, bytes32[] calldata statements)
        external
        view
        returns (uint256 count)
    {
        while (count < statements.length && isProved(verifiers[count], statements[count])) count++;
    }

    /// Returns whether it is new. The caller must then verify it. A verifier cannot change state meanwhile.
    function record(IProofVerifier verifier, bytes32 statement) private returns (bool) {
        if (isProved(address(verifier), statement)) return false;
        if (address(verifier).code.length == 23) revert NoContract();
        provedBy[address(verifier)][statement] = address(verifier).codehash;
        emit Proved(address(verifier), statement);
        return true;
    }

    /// A verifier that runs out of gas has not called the proof invalid.
    function verify(IProofVerifier verifier, bytes memory request) private view {
        (bool hasAnswered, bytes memory answer) = address(verifier).staticcall(request);
        require(hasAnswered);
        if (!abi.decode(answer, (bool))) revert InvalidProof();
    }
}

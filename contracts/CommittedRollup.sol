// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// All that a rollup needs of `Registry.sol`.
interface IRegistry {
    function isProved(address verifier, bytes32 statement) external view returns (bool);
}

/// An example: a rollup that publishes each batch's data first, and settles it once the registry has its proof.
///
/// A batch is one witness with one public input, a hash that `examples/committed-rollup/circuit.circom` computes too.
/// One proof may cover a span of consecutive batches. This contract never sees a proof.
contract CommittedRollup {
    struct Batch {
        uint64 number;
        uint256 oldRoot;
        uint256 newRoot;
        uint256 dataHash;
    }

    IRegistry public immutable registry;
    address public immutable sequencer = msg.sender;

    /// The root after the settled batches, and after the committed ones.
    uint256 public stateRoot;
    uint256 public committedRoot;
    /// For the next batch to settle, unless that is `changeAt`.
    address public verifier;
    uint64 public settled;
    /// Unless it is zero, it is for the batches from `changeAt` on.
    address public nextVerifier;
    uint64 public changeAt;
    uint64 public committed;
    mapping(uint256 number => uint256) public publicInputOf;

    event Committed(uint64 indexed number, uint256 oldRoot, uint256 newRoot, uint256 dataHash);
    event Settled(uint64 indexed last, uint256 stateRoot);
    event Discarded(uint64 indexed first);
    event CircuitChanged(uint64 indexed first, address verifier);

    error NotAllowed();
    /// It is settled already, or was never committed as it is given.
    error NotPending();
    /// The registry has no proof of exactly these batches.
    error NotProved();
    error SpansTwoCircuits(uint64 changeAt);
    error ChangeIsUnderWay(uint64 changeAt);
    error AlreadyCommitted();

    modifier onlySequencer() {
        if (msg.sender != sequencer) revert NotAllowed();
        _;
    }

    constructor(IRegistry registry_, address verifier_, uint256 genesisRoot) {
        (registry, verifier) = (registry_, verifier_);
        stateRoot = committedRoot = genesisRoot;
    }

    /// Publishes the next batch's data, and the root that it is claimed to lead to.
    function commit(uint256 newRoot, bytes calldata data) external onlySequencer {
        Batch memory batch = Batch(committed++, committedRoot, newRoot, toScalar(sha256(data)));
        publicInputOf[batch.number] = publicInput(batch);
        committedRoot = newRoot;
        emit Committed(batch.number, batch.oldRoot, newRoot, batch.dataHash);
    }

    /// Settles every batch up to `last`, which its `Committed` event gives. They must be the witnesses of one proof.
    /// The statement is built from what was committed, so anybody may call this.
    function settle(Batch calldata last) external {
        checkPending(last);
        adoptNextVerifier();
        if (nextVerifier != address(0) && last.number >= changeAt) revert SpansTwoCircuits(changeAt);
        uint256 first = settled;
        uint256[] memory inputs = new uint256[](last.number + 1 - first);
        for (uint256 i = 0; i < inputs.length; i++) {
            inputs[i] = publicInputOf[first + i];
        }
        if (!registry.isProved(verifier, keccak256(abi.encodePacked(inputs)))) revert NotProved();
        (settled, stateRoot) = (last.number + 1, last.newRoot);
        emit Settled(last.number, last.newRoot);
    }

    /// Drops the batches from `first` on. A batch with a false root can never be proved, and would hold up the rest.
    function discard(Batch calldata first) external onlySequencer {
        checkPending(first);
        (committed, committedRoot) = (first.number, first.oldRoot);
        emit Discarded(first.number);
    }

    /// Names the verifier for the batches from `first` on. A batch that is committed keeps its circuit.
    /// A real rollup would also give its users time to leave.
    function changeCircuit(address verifier_, uint64 first) external onlySequencer {
        if (first < committed) revert AlreadyCommitted();
        adoptNextVerifier();
        if (nextVerifier != address(0) && changeAt < committed) revert ChangeIsUnderWay(changeAt);
        (nextVerifier, changeAt) = (verifier_, first);
        emit CircuitChanged(first, verifier_);
    }

    /// Ties a proof to one batch of this contract on this chain, even if another rollup has the same circuit and data.
    function contextOf(uint64 number) public view returns (uint160) {
        return uint160(uint256(keccak256(abi.encode(block.chainid, this, number))));
    }

    function publicInput(Batch memory batch) private view returns (uint256) {
        return toScalar(sha256(abi.encodePacked(contextOf(batch.number), batch.oldRoot, batch.newRoot, batch.dataHash)));
    }

    /// The low 253 bits, which fit in the circuit's field.
    function toScalar(bytes32 digest) private pure returns (uint256) {
        return uint256(digest) % 2 ** 253;
    }

    function checkPending(Batch calldata batch) private view {
        if (batch.number < settled || batch.number >= committed) revert NotPending();
        if (publicInputOf[batch.number] != publicInput(batch)) revert NotPending();
    }

    function adoptNextVerifier() private {
        if (nextVerifier != address(0) && settled == changeAt) (verifier, nextVerifier) = (nextVerifier, address(0));
    }
}

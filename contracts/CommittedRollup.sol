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
///
/// Storage is dear, so callers repeat what the `Committed` events say, and one word a batch checks that. A *history* is
/// a running hash of the public inputs so far, which starts at zero.
contract CommittedRollup {
    IRegistry public immutable registry;
    address public immutable sequencer = msg.sender;

    /// The root after the settled batches.
    uint256 public stateRoot;
    /// For the next batch to settle, unless that is `changeAt`.
    address public verifier;
    uint64 public settled;
    /// Unless it is zero, it is for the batches from `changeAt` on.
    address public nextVerifier;
    uint64 public changeAt;
    uint64 public committed;
    /// The hash of the history and the root after so many batches.
    mapping(uint256 count => bytes32) public checkpointAfter;
    uint64 public firstBatch;

    event Committed(uint64 indexed number, uint256 publicInput, uint256 newRoot, bytes32 newHistory);
    event Settled(uint64 indexed last, uint256 stateRoot);
    event Discarded(uint64 indexed first);
    event CircuitChanged(uint64 indexed first, address verifier);

    error NotAllowed();
    /// The arguments are not those of the batches that were committed.
    error NotCommitted();
    /// The registry has no proof of exactly these batches.
    error NotProved();
    error SpansTwoCircuits(uint64 changeAt);
    error ChangeIsUnderWay(uint64 changeAt);
    error AlreadyCommitted();
    error AlreadySettled();
    error LeavesAGap();

    modifier onlySequencer() {
        if (msg.sender != sequencer) revert NotAllowed();
        _;
    }

    constructor(IRegistry registry_, address verifier_, uint256 genesisRoot) {
        (registry, verifier) = (registry_, verifier_);
        stateRoot = genesisRoot;
        checkpointAfter[0] = link(0, genesisRoot);
    }

    /// Gives the first batch this number, as that of a chain which is live already. Call it before all else.
    function startAt(uint64 first) external onlySequencer {
        if (committed != 0) revert AlreadyCommitted();
        if (nextVerifier != address(0)) revert ChangeIsUnderWay(changeAt);
        checkpointAfter[first] = checkpointAfter[0];
        (firstBatch, committed, settled) = (first, first, first);
    }

    /// Publishes the next batch's data, and the root that it is claimed to lead to.
    /// `history` and `oldRoot` are those after the batch before.
    function commit(bytes32 history, uint256 oldRoot, uint256 newRoot, bytes calldata data) external onlySequencer {
        uint64 number = committed++;
        if (checkpointAfter[number] != link(history, oldRoot)) revert NotCommitted();
        uint256 input = toScalar(sha256(abi.encodePacked(contextOf(number), oldRoot, newRoot, toScalar(sha256(data)))));
        history = link(history, input);
        checkpointAfter[number + 1] = link(history, newRoot);
        emit Committed(number, input, newRoot, history);
    }

    /// Settles the batches before number `end`. The last of them have these public inputs, and are the witnesses of
    /// one proof. `history` is that before those, and `newRoot` the root after them. Anybody may call this.
    /// The span may start with settled batches, or anybody could void its proof by settling its first batch alone.
    function settle(bytes32 history, uint256[] calldata inputs, uint256 newRoot, uint64 end) external {
        if (end <= settled) revert AlreadySettled();
        if (end > settled + inputs.length) revert LeavesAGap();
        for (uint256 i = 0; i < inputs.length; i++) {
            history = link(history, inputs[i]);
        }
        if (end > committed || checkpointAfter[end] != link(history, newRoot)) revert NotCommitted();
        adoptNextVerifier();
        if (nextVerifier != address(0) && end > changeAt) revert SpansTwoCircuits(changeAt);
        if (!registry.isProved(verifier, keccak256(abi.encodePacked(inputs)))) revert NotProved();
        (settled, stateRoot) = (end, newRoot);
        emit Settled(end - 1, newRoot);
    }

    /// Drops the batches from `first` on. A batch with a false root can never be proved, and would hold up the rest.
    function discard(uint64 first) external onlySequencer {
        if (first >= committed) revert NotCommitted();
        if (first < settled) revert AlreadySettled();
        committed = first;
        emit Discarded(first);
    }

    /// Names the verifier for the batches from `first` on. A batch that is committed keeps its circuit.
    /// A real rollup would also give its users time to leave.
    function changeCircuit(address verifier_, uint64 first) external onlySequencer {
        if (first < committed) revert AlreadyCommitted();
        adoptNextVerifier();
        // Anybody could make a change at the next batch take effect, by settling first. So only one at that very batch replaces it.
        bool isUnderWay = changeAt < committed || (changeAt == committed && first > changeAt);
        if (nextVerifier != address(0) && isUnderWay) revert ChangeIsUnderWay(changeAt);
        (nextVerifier, changeAt) = (verifier_, first);
        emit CircuitChanged(first, verifier_);
    }

    /// Ties a proof to one batch of this contract on this chain, even if another rollup has the same circuit and data.
    function contextOf(uint64 number) public view returns (uint160) {
        return uint160(uint256(keccak256(abi.encode(block.chainid, this, number))));
    }

    function link(bytes32 history, uint256 word) private pure returns (bytes32 digest) {
        assembly ("memory-safe") {
            mstore(0, history)
            mstore(32, word)
            digest := keccak256(0, 64)
        }
    }

    /// The low 253 bits, which fit in the circuit's field.
    function toScalar(bytes32 digest) private pure returns (uint256) {
        return uint256(digest) % 2 ** 253;
    }

    function adoptNextVerifier() private {
        if (nextVerifier != address(0) && settled == changeAt) (verifier, nextVerifier) = (nextVerifier, address(0));
    }
}

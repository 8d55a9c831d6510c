// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

/// Stakes, slashing and pay, as docs/staking.md describes them.
///
/// A judge's vote is its own signed reply to the disputed request. An honest worker keeps its stake if
/// fewer than `quorum` judges collude, or if one judge objects in time. Nobody can change the terms.
contract Market {
    enum Stake { None, Held, Withdrawn, Slashed }

    /// Times are Unix seconds, and zero means "not yet". A key is staked once: `owner` is never cleared.
    struct Worker {
        address owner;
        uint40 freeAt;
        uint40 slashAt;
        /// A bit for each judge.
        uint8 objections;
        Stake stake;
    }

    address[] private panel;
    mapping(address => uint8) private judgeBit;
    uint256 private immutable quorum;
    uint256 private immutable stakeSize;
    uint40 private immutable unbonding;
    uint40 private immutable window;
    /// Posts pay. It can move no stake, and no pay that it has posted.
    address private immutable payer;

    mapping(address => Worker) public workers;
    /// Every key that was ever staked, and every one that was ever accused. Their readers need no logs.
    address[] private staked;
    address[] private accused;

    /// All that has come in for pay, and all that was posted. Stakes are no part of either.
    uint256 private funded;
    uint256 private allEarned;
    bytes32 private latestRoot;
    uint40 private postedAt;
    uint128 private price;
    mapping(address => uint256) public earned;
    mapping(address => uint256) public paid;

    event Changed(address indexed worker);
    event Accused(address indexed worker, bytes32 request, bytes32 lie, bytes32 truth);
    event Posted(bytes32 root, uint256 total);
    event Collected(address indexed worker, uint256 amount);

    constructor(address[] memory judges, uint256 quorum_, uint256 stakeSize_, uint40 unbonding_, uint40 window_, address payer_) {
        require(judges.length <= 8 && quorum_ <= judges.length && 2 * quorum_ > judges.length, "the quorum must be a majority of up to 8 judges");
        for (uint256 i = 0; i < judges.length; i++) {
            require(judges[i] != address(0) && judgeBit[judges[i]] == 0, "a judge is listed twice, or is zero");
            judgeBit[judges[i]] = uint8(1 << i);
        }
        // A wait too long for 40 bits would lock every stake.
        require(window_ > 0 && unbonding_ > 0 && window_ <= 365 days && unbonding_ <= 365 days, "each wait must be from a second to a year");
        require(stakeSize_ > 0 && payer_ != address(0), "a stake and a payer are needed");
        panel = judges;
        (quorum, stakeSize, unbonding, window, payer) = (quorum_, stakeSize_, unbonding_, window_, payer_);
    }

    function terms() external view returns (address[] memory, uint256, uint256, uint40, uint40, address) {
        return (panel, quorum, stakeSize, unbonding, window, payer);
    }

    function payroll() external view returns (bytes32, uint40, uint128, uint256, uint256) {
        return (latestRoot, postedAt, price, funded, allEarned);
    }

    /// A page of the workers that ever staked, or of those that were ever accused.
    function list(bool onlyAccused, uint256 from, uint256 most) external view returns (address[] memory keys, Worker[] memory states) {
        address[] storage all = onlyAccused ? accused : staked;
        uint256 count = from < all.length ? all.length - from : 0;
        if (count > most) count = most;
        (keys, states) = (new address[](count), new Worker[](count));
        for (uint256 i = 0; i < count; i++) {
            keys[i] = all[from + i];
            states[i] = workers[keys[i]];
        }
    }

    function admitted(address worker) external view returns (bool) {
        Worker memory w = workers[worker];
        return w.stake == Stake.Held && w.freeAt == 0 && !isCharged(w);
    }

    /// The worker's key names its owner, or a stranger could stake first and take its pay.
    function stake(address worker, bytes calldata consent) external payable {
        require(msg.value == stakeSize, "that is not the size of a stake");
        require(workers[worker].stake == Stake.None, "this key has been staked before");
        requireSigned(worker, "shardproof/1/stake", abi.encode(block.chainid, address(this), msg.sender), consent);
        workers[worker] = Worker(msg.sender, 0, 0, 0, Stake.Held);
        staked.push(worker);
        emit Changed(worker);
    }

    function unbond(address worker) external {
        Worker storage w = workers[worker];
        require(msg.sender == w.owner, "only the owner may leave");
        require(w.stake == Stake.Held && w.freeAt == 0, "it has left already");
        w.freeAt = uint40(block.timestamp) + unbonding;
        emit Changed(worker);
    }

    /// Anybody may send a free stake back to its owner.
    function withdraw(address worker) external {
        Worker storage w = workers[worker];
        require(w.stake == Stake.Held, "no stake is held");
        require(!isCharged(w), "an accusation holds the stake");
        require(w.freeAt != 0 && block.timestamp >= w.freeAt, "the stake is not free yet");
        w.stake = Stake.Withdrawn;
        emit Changed(worker);
        send(w.owner, stakeSize);
    }

    /// `votes` has 150 bytes for each judge: its address, its signature of `truth` as the reply, and its warrant.
    /// That names the worker and this contract, so the vote counts against nobody else and nowhere else.
    function accuse(address worker, bytes32 request, bytes32 lie, bytes calldata signature, bytes32 truth, bytes calldata votes) external {
        Worker storage w = workers[worker];
        require(w.stake == Stake.Held && (w.freeAt == 0 || block.timestamp < w.freeAt), "nothing is at stake");
        // Votes are public, so a second accusation must be able to reset neither the clock nor an objection.
        require(w.slashAt == 0, "it is accused already");
        require(lie != truth, "the judges agree with the worker");
        requireSigned(worker, "shardproof/1/reply", abi.encode(request, lie), signature);
        requireQuorum(worker, abi.encode(request, truth), votes);
        w.slashAt = uint40(block.timestamp) + window;
        // A judge objects until it has the bundle, and that must not let a stake go which was almost free.
        if (w.freeAt != 0) w.freeAt = uint40(block.timestamp) + unbonding;
        accused.push(worker);
        emit Accused(worker, request, lie, truth);
    }

    /// A judge objects unless it has itself seen a bundle that convicts this worker. Only it can take that back.
    function object(address worker, bool objects) external {
        (Worker storage w, uint8 bit) = (workers[worker], judgeBit[msg.sender]);
        require(bit != 0, "only a judge may object");
        require(w.stake == Stake.Held && w.slashAt != 0, "no accusation is open");
        require(objects != (w.objections & bit != 0), "that changes nothing");
        w.objections ^= bit;
        // The last objection may have been a decoy, on which others relied. They get a whole window again.
        if (w.objections == 0) w.slashAt = uint40(block.timestamp) + window;
        emit Changed(worker);
    }

    /// A flood of accusations costs far more gas than its answer. No key fails the call, or colluders could spoil it.
    function objectToAll(address[] calldata keys) external {
        uint8 bit = judgeBit[msg.sender];
        require(bit != 0, "only a judge may object");
        for (uint256 i = 0; i < keys.length; i++) {
            Worker storage w = workers[keys[i]];
            if (w.stake != Stake.Held || w.slashAt == 0) continue;
            w.objections |= bit;
            emit Changed(keys[i]);
        }
    }

    /// Half pays for redone work. Half stays here for ever, and the caller gets nothing.
    function slash(address worker) external {
        Worker storage w = workers[worker];
        require(w.stake == Stake.Held && isCharged(w), "no accusation stands");
        require(block.timestamp >= w.slashAt, "judges may still object");
        w.stake = Stake.Slashed;
        funded += stakeSize / 2;
        emit Changed(worker);
    }

    /// Raises all that each key has ever earned to its sum. No post lowers that, so none can take pay back.
    /// `root` and `price_` only inform: they name the market's sheet of pay, and today's wei for a microsecond of one core.
    function post(bytes32 root, uint128 price_, address[] calldata keys, uint256[] calldata sums) external payable {
        require(msg.sender == payer, "only the payer may post");
        require(keys.length == sums.length, "each key needs a sum");
        uint256 total = allEarned;
        for (uint256 i = 0; i < keys.length; i++) {
            uint256 before = earned[keys[i]];
            if (sums[i] <= before) continue;
            require(before != 0 || workers[keys[i]].stake != Stake.None, "this key has no owner");
            total += sums[i] - before;
            earned[keys[i]] = sums[i];
        }
        funded += msg.value;
        require(funded >= total, "the pay is not funded");
        (allEarned, latestRoot, postedAt, price) = (total, root, uint40(block.timestamp), price_);
        emit Posted(root, total);
    }

    /// Anybody may send an owner the pay that it has not had.
    function collect(address worker) external {
        uint256 due = earned[worker] - paid[worker];
        require(due > 0, "all its pay has been collected");
        paid[worker] += due;
        emit Collected(worker, due);
        send(workers[worker].owner, due);
    }

    function isCharged(Worker memory w) private pure returns (bool) {
        return w.slashAt != 0 && w.objections == 0;
    }

    function requireQuorum(address worker, bytes memory reply, bytes calldata votes) private view {
        require(votes.length % 150 == 0 && votes.length / 150 >= quorum, "too few votes");
        bytes memory warrant = abi.encodePacked(block.chainid, address(this), worker, reply);
        uint8 voters;
        for (; votes.length > 0; votes = votes[150:]) {
            address judge = address(bytes20(votes[:20]));
            require(judgeBit[judge] & ~voters != 0, "a vote is repeated, or is no judge's");
            voters |= judgeBit[judge];
            requireSigned(judge, "shardproof/1/reply", reply, votes[20:85]);
            requireSigned(judge, "shardproof/1/vote", warrant, votes[85:150]);
        }
    }

    /// As in docs/evidence.md. Nothing is keyed by a signature's bytes, so a high `s` does no harm.
    function requireSigned(address signer, string memory tag, bytes memory body, bytes calldata it) private pure {
        bytes32 digest = keccak256(abi.encodePacked(tag, uint8(0), signer, body));
        // `ecrecover` gives zero for junk.
        require(it.length == 65 && signer != address(0), "a signature is false");
        require(ecrecover(digest, uint8(it[64]), bytes32(it[:32]), bytes32(it[32:64])) == signer, "a signature is false");
    }

    function send(address to, uint256 amount) private {
        (bool done,) = to.call{value: amount}("");
        require(done, "the owner takes no ether");
    }
}

# An independent review of stacked witnesses, the registry and the new MSM

The reviewer wrote none of this code. The review compared it with [protocol.md](../../docs/protocol.md), [chunks.md](../../docs/chunks.md) and [the contracts' page](../../contracts/README.md).
It took under an hour of reading and tests, so it is evidence and no proof.

It found no forgery against a verifier, no way to frame a worker, and no liar that spoils a proof and goes unnamed.

## Findings

| | severity | finding | state |
|---|---|---|---|
| 1 | high | One small request exhausted the memory of a worker or a judge. | fixed |
| 2 | high | A false verifier could leave false statements at a true verifier's address. | fixed |
| 3 | medium | Anybody could make a span's proof useless. | fixed |
| 4 | low | False openings cost a stacked run much more than a run in one slot. | fixed for the leader |

### 1. The chunk function was not total

A relation's degree is limited only for the nodes that a gate or a lookup uses. The step `lanes` multiplied out every node, and kept each monomial as a list of its factors.
Its guard counted monomials, and the square of one monomial is still one. So 40 unused squarings, which are 240 bytes of a shard, asked for a list of 2^40 words.

A coordinator could end any worker with that request, and anybody could end `evidence verify` with a bundle that they signed themselves. Under a limit of 4 GB the test died in `Monomials::new`.

A relation now gets no lanes if any node has a degree above 9 in the cells. Skipping unused nodes would also work, but takes more code.
Refusing such a relation when it is decoded would change which keys are valid. The test is `a_node_of_huge_degree_that_no_gate_uses_gets_no_lanes`.

### 2. An address does not identify a verifier

The registry recorded statements under the verifier's address. A contract can still destroy itself in the transaction that creates it, and a factory can then put other code at that address.
So a sequencer could deploy a contract that accepts everything, record false statements, destroy it, and deploy the true verifier there. Users would see the true code and key, and the false batches would settle.

The registry now stores the hash of the verifier's code, and compares it when asked.
`what_a_false_verifier_recorded_does_not_pass_to_a_true_one_at_its_address` makes that attack with `CREATE2`, and failed before the fix.

**What was left.** The hash does not cover code that the verifier calls. A hostile deployer could give a verifier in parts a constructor that skips the check of its parts, and replace those in the same way.
An EIP-7702 account has the same gap. Neither was tried. So a rollup must deploy its verifier itself, and users who distrust the deployer must check the creating transaction as well as the code.

Both gaps have since been closed. A verifier checks each part's hash whenever it reads its key, and the registry refuses an account that delegates.
The tests are `a_verifier_takes_only_its_own_parts_in_their_order` and `an_account_that_delegates_to_a_verifier_records_nothing`.

### 3. Settling one batch voided a span

Anybody may call `settle`, and a span had to start at the first unsettled batch. Each batch also gets a proof of its own, and its data is public.
So a stranger could settle the first batch alone, just before the span. The span's proof then never fitted, and this could be repeated for each new span.

A span may now start with batches that are settled. The test is `settling_its_first_batch_alone_does_not_void_a_span`. A rollup's own contract needs the same rule if anybody may settle.

### 4. False openings cost more when witnesses are stacked

In a trial with 64 chunks, honest workers answered every barrier but `open`. In each attempt a new key answered every `open` falsely. All three runs ended with a true proof, in `B + 2` attempts.

| batch | the barrier to which each failure went back | what the leader computed in the last attempt |
|---|---|---|
| one slot | `open`, seven times | the openings |
| eight groups | `open` six times, and then `wires` | it started again at `wires` |
| four groups of two lanes | `wires`, eight times | it started again at `wires` |

The last attempt keeps only replayed answers on purpose, since false selectors pass the cheap checks. It could first try the proof with the true openings, as frugal blame does, and discard the rest only if that fails.

With lanes, a discarded `open` takes its chunk's `helper` with it. `Blame::rewind` then sees that an honest worker's answer is discarded, and so discards the whole of every chunk that failed.
Whether `helper` would be enough there needs an argument about the bound on attempts, which the review did not make.

The last attempt now tries the proof with the true openings first, and the leader computes more only if that fails. The test is `false_openings_alone_cost_the_last_attempt_only_the_openings`.
With lanes the earlier attempts still go back to `wires`. That costs the fleet, and is within [the bound on lies](../../docs/scheduling.md#the-bound-on-lies).

## What was examined

| question | method | result |
|---|---|---|
| Do the three verifiers follow the specification? | Read all of the stacked path in Rust, Python and Solidity. In the tuned contract: each unreduced sum, the scratch memory, the unrolling, the equations multiplied by `ζ`, and offsets in calldata. | No difference. `shardproof verify` also takes all witnesses' inputs as one flat list, which section 2 and Python do not. |
| Do they agree beyond the vectors? | 24 drawn relations with 1 to 7 witnesses, widths to 3, and up to 4 lanes, each with 8 changed cells. The contract ran whole and in parts. | Of 199 distinct proofs, all three accepted the same 134. A change in a dead group or a free cell leaves the statement true. `so_does_one_among_stacked_witnesses` keeps four relations, without Python. |
| Is each forgery of the design a test? | Compared the model's 17 forgeries, and those of the design's review, with `forged/stacks.rs` and `evm/stacked.rs`. | Each kind is there. The review's sweep over every position of a long remainder has become a few cases. |
| Is the chunk function pure? | 12,000 crafted shards at stacked places with 1 to 64 lanes. Each step was asked in a shuffled order of a chunk that kept its state, and again of a fresh one. | The 89,274 answers had one digest on IFMA, AVX2 and the portable kernel, with 3, 2 and 1 threads. `hostile/lanes.rs` keeps 500 of the shards. |
| Can a worker's caches frame it? | Read the names of its cached shards, bases and chunks, and the judge. | Each name covers all that its part is made from. |
| Can a liar escape? | Read diagnosis, blame and the audit. Ran the authors' drawn lies on 1,500 stacked seeds, where CI runs 40. | Nobody was framed, and no lie was paid for. |
| Can a span be wrong? | Read both contracts, the example's circuit, and their tests. | The running hash binds the order and the number of batches. Each input binds the chain, the contract and the batch's number. |
| Can MSMs differ? | Read the chains, the sorting by key and the changes to each kernel. Ran 9,000 sums of up to 2^17 points on all three kernels and 1 to 7 threads. Points were equal, opposite, the identity, doubles of each other, or shared their `y`. | Each equalled the sum by discrete logarithms. |
| Are the new unsafe blocks sound? | Read `list.rs`, and the new calls of vector code. | The mapping is aligned to 2 MiB, a point has no padding or invalid values, and the slice borrows the mapping. |

The review did not examine the relay's signers and its waiting for gas, the gas figures, or stacked runs on a real fleet under faults. It ran on x86-64 only, and not under Miri.

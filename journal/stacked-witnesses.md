# Stacked witnesses

## The problem

[Several witnesses](several-witnesses.md) in one proof lay side by side. Each added its own columns, and with them 29,000 to 57,000 gas, so a proof took at most 64. A rollup therefore compiled one giant circuit, and no proof could settle many batches.

A key now has *slots*, which are copies of the circuit's rows one after another. [The protocol](../docs/protocol.md#the-array) specifies them. The design began as a model in Python, with 17 forgeries, and a prototype in Rust.

## The options

The prototype's figures are for real witnesses of `payments`, in quintic rows. CPU is a fraction of that of one plain witness of the same total size. Gas was estimated, before the contract was tuned.

| how the witnesses lie | CPU | gas, without inputs |
|---|---:|---:|
| one witness | 0.32 | 680,000 |
| eight side by side | 0.17 | 1,000,000 |
| groups of 8 lanes | 0.15 | 690,000 |
| **groups of 16 lanes** | **0.13** | **690,000** |
| groups of 32 lanes | 0.12 | 690,000 |
| 16 lanes of width 2 | 0.11 | 735,000 |

Groups without lanes save gas and no CPU. Lanes are folded before their wiring is checked, so a group needs one helper and one sum-check over rows. Spare lanes cost in full, which is why the prover stops at 16.
Gas is about 95% of a batch's cost, so it uses a width above 1 only when the slots run out.

## What the product takes

`benches/costs.rs`, one thread's CPU time with IFMA, on four payments a witness: 409,456 plain rows, or 60,687 quintic ones. The machine was very busy, so the runs differ widely.

| 16 lanes of 2^13 rows, against plain rows in chunks of 2^17 | three runs | share of `wires`, which includes deriving |
|---|---|---:|
| each witness derived by itself | 0.131, 0.114, 0.119 | 56% to 58% |
| the lanes derived in vectors | 0.134, 0.100, 0.085 | 50% to 51% |

The shares are steadier than the times, and by them the vectors alone save 13%. With 8 lanes on AVX2, one run showed no clear gain. The plain runs used this same code, and not 80150ee's.
What is left is four fifths `wires` and `open`, which are MSMs. The two barriers over lanes take 6%, and the rounds over rows 5%.

In the contract, 16 witnesses of 2^6 plain rows take 423,547 gas, where one takes 389,729 under a key with one slot, and 396,727 under the stacked key. A doubling adds one round, for 4,000 to 5,000.
An input costs about 620, of which 512 is its calldata. From some hundreds of inputs on, EIP-7623's floor applies instead, which is 1,280 each. So the remaining gain is in sending fewer inputs.

`prove` kept only 2^20 narrow rows in memory. On those 16 witnesses without lanes, keeping one chunk for each thread took 13.0 s of CPU, and keeping all 7.6 to 8.4 s. It now keeps what fits in a quarter of the machine.

## Choices in building it

- **`c` is in the key's header,** under a new tag. The first design had it after the stride. In the header, the opening's bytes stay as they were, and a key with one slot has exactly one encoding.
- **A place has the count of ranges,** so a chunk's number is its index in the run. Workers, receipts and the scheduler need to know nothing of groups.
- **A chunk's bases are read joined.** One MSM then covers all lanes, which is cheaper than 16 small ones.
- **Monomials are expanded for each query.** The prototype prepared them once for each shard, which a worker would have had to cache and account for. Here the relation is expanded symbolically, the coefficients come from one vector program, and only powers of one variable are merged. The lanes still take about the share that they did in the prototype with its preparation.
- **The limit on monomials is on the relation,** and not on a row. The prover's choice of lanes must follow from the verifying key alone, and a hostile relation can have exponentially many.
- **Bases are made for all `2^c` slots.** Spare lanes need them, and a key then depends on `c` alone. The cost is up to twice the storage, just above a power of two.
- **Bases are read in stripes.** A basis of 2^13 rows takes 8 points from each block of 2,048 in a setup of 2^28, so reading them one by one would read the file 256 times.
- **What the slots lack is made up by width.** So `keygen --witnesses 8` still works on a setup of the circuit's own size.
- **The contract has two short drivers,** `OneSlot.sol` and `Stacked.sol`, over the same parts. Sharing those costs a key with one slot 161 gas. A first draft checked the rounds backwards, which needed an inversion to join the lanes' claim to the rest. Forwards it needs none.
- **A stored run has its stacking in the number that held its count of witnesses,** so records of format 7 decode unchanged.

## What a review of the design corrected

An independent review attacked the model, and made twelve corrections. These two mattered most.

| what went wrong | the rule | the test |
|---|---|---|
| With addresses 7 and 7 + 2^32, two groups swapped values, and false outputs verified. | Addresses are 32 bits wherever they are held. | `an_address_beyond_2_to_the_32_would_allow_a_forgery_and_no_circuit_can_have_one` makes that forgery. |
| Helpers were cached by `β, γ, δ`, so a second `ρ` would have framed an honest worker. | Folding at another `ρ` drops all that a chunk has kept. | `what_a_chunk_has_kept_never_changes_an_answer` |

The forgeries of the model and of the review are in the conformance suite's `forged/stacks.rs`, and all three verifiers get them. The attacks on blame are in the prover's `stacked_blame.rs`.
Without lanes, the three terms of the sum-check are still checked together, as they were. The Python verifier was extended by the author of the Rust code, so it is a less independent check than it was.

## Linking witnesses inside the proof

This is a design, and is neither built nor reviewed. A rollup's witnesses chain: each starts at the root at which the last one ended. Today every root is a public input. The key has a word for the count `k` of linked inputs, which must be 0 for now.

1. Let input `i < k` be a start, and input `k + i` its end. Key generation gives the end's cells the start's address plus `2^32`. That is the start's address in the next group, so the two become one variable. These would be the only addresses above `2^32`.
2. If the end has `e` cells, each gets multiplicity 1, and the start's first cell gets `e` more readers. Every variable then still has one negative cell.
3. The verifier reads the start in group 0 with multiplicity `e`, and the end at group `G`'s address with `−e`. It reads nothing between. No round, column or query changes.

With lanes, a link joins each place to the same place in the next group. So a proof has `m·2^l` chains of `G` witnesses, and witnesses must be dealt to them in runs, and not in turn. The ends of those chains stay public: 17 roots for 512 witnesses in 16 lanes, in place of 513.

Two things are open. A repeat in a spare place would break its chain, so `K` must be a multiple of `G`, with whole chains repeated, or the circuit needs a step that changes nothing.
And each witness's digest stays public, unless the circuit chains that too, as a running hash.

## Not tried

Leaving `s(1)` out of each round would save about 550 gas a round, or 2%. It would give stacked proofs a second form of round.

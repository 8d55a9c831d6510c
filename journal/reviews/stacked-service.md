# A review of stacked witnesses in the service

Somebody who wrote none of [that code](../stacked-batches.md) read ca0041a8 to 7e568a24 as a worker who wants to lie unnamed or be overpaid, and as a coordinator or tenant who wants to frame a worker.
It found no forgery, no framing, and no way past the bound on attempts.

## What was tried

The earlier drawn lies change one value, and each has a key of its own. `coherent_lies.rs` draws 2 to 13 keys that hold many chunks, hand them on at random, and start at different attempts, while the coordinator crashes.
Each has one habit: a flawless run with another witness in one lane, false selectors, hidden terms in a helper, or one false value at its own barrier.

`SEEDS=1500` passed. Every job was proved within `B + 2` attempts, and only liars were convicted. Every liar of a failed attempt was named, but for those with hidden terms.

| idea | why it fails |
|---|---|
| Hide terms in a helper, and let an honest worker's opening fail | Replay convicts the helper's signer, in the first group and in a later one. That is now a test. |
| Let the audit take a proved attempt's hidden terms for the truth, against an honest answer to the same request | The difference only opens a trial, and replay decides it. |
| Sign the first group's table, so that colluders who agree with it are cleared | Its opening binds it, and the audit settles that chunk first. |
| Register the text from which a stacked circuit's id is hashed, to take that id | Registrations stand apart for each tenant, and keys are shared only after the file has been read as a circuit. |
| Be paid for spare lanes, or for more lanes than there are | Costs come from the recorded plan, and spare lanes are computed like the others. |

The last two were judged by reading alone.

## What it found

| finding | how it was shown |
|---|---|
| **One worker can change a proof's bytes, unnamed and paid.** It adds `(ρ₀, ρ₀ − 1)` to a helper across two lanes, and accounts for that in its own opening. The proof verifies, and the worker saves no work. A statement's stored proof still never changes. But one that is made again, after damage or a restore, may differ though the witnesses are the same. So nothing may rest on a proof's bytes. | `a_worker_that_opens_its_own_hidden_terms_changes_the_proof_unnoticed` |
| **An audit's sample was priced for one lane.** So a stacked tenant's allowance was up to 64 times what [the market's page](../../docs/market.md#work-that-no-proof-vouches-for) states. | By reading |
| **One damaged slice cleared colluders in other groups.** If the first table of a set that agrees could not be replayed, the audit went no further, and paid the set's other signers. | By reading |

The documents no longer promise a proof's bytes (a1616ee8). The other two are fixed in 9f022e30. Their tests are `a_sample_costs_the_rows_of_all_its_lanes` and `a_table_that_cannot_be_replayed_clears_no_colluder`.

The colluder whose own table could not be replayed was still paid for it, if the run was proved. Such a worker is now paid only for what is known to be true.

# The plan and the diagnosis

**The problem.** Lookups add a barrier, several witnesses add slices, and a second commitment scheme has two opening
barriers. A search for the prover's step names found them in the coordinator's timing, placement, policy, receipts and blame,
in the simulator's checker and in the dashboard. Blame also knew that the third barrier is the first round and that the table
is the last but one, with no name to search for. A new barrier would have compiled, and blamed the wrong chunks.

**The options.** Only the chosen ones were built. They differ in shape and not in speed, so there was nothing to time.

| question | chosen | rejected |
|---|---|---|
| What does the scheduler get? | A list of plain values: name, inputs, cost, MSM, challenge. | A trait with a method for each question. The scheduler would hold a prover object, and could not be tested alone. |
| What is stored? | An outline: scheme, chunk size and schedule. | The list itself. Its costs are guesses that should improve with the code. The key: a receipt must be written even if the key is lost. |
| How does diagnosis get inputs? | It returns a test for each chunk, with the inputs and memory that it needs. | A callback that loads a chunk, as `localize` had. The coordinator fetches asynchronously under a memory budget, so it could not use that, and had its own copy of the logic. Only tests called `localize`. |
| Which inputs does a request list? | All the chunk's. Orders and evidence carry only those that the step reads. | Only those that it reads. The worker could then not tell which keys belong to a chunk in hand, and would drop its basis between two MSMs. |
| What is a list that no chunk has? | Not a request. | A new refusal. That gives the judge more cases, and a worker something to sign for nothing. |
| How are step names kept in? | A test that reads the sources, with the names taken from the plan. | A cargo feature. Cargo unifies features, so the workspace's build would switch it on for everybody. |

The test does not see knowledge of a position, such as "the third barrier". One is left on purpose, and the plan states it:
the first barrier needs no challenge, so it can run during the upload.

**What shows that nothing changed.** The known-answer proofs and the pinned answer digests are as they were. On seeds 0 to 1,999
the simulator of b28f2c6 and that of 80005c2 gave the same hash of when each of 4,973,155 events happened, with the same
3,723 verdicts, 2,395 rewinds and 5,589 proofs. They logged 13,205 and 13,201 lies. Two liars choose their lie by the request's
digest, which has changed; that is the likely cause, and it was not traced.

**What differs.** The second pass compares the first round with the truth directly, and a chunk that fails is fetched again for
its replay. Before, it built a judge for that one barrier and kept the inputs. A replay now fetches the basis beside the other inputs, not after them.

**What was nearly lost.** The first version of the change left old evidence unreadable. The archive stores a bundle without its keys
and put it together by decoding it, and the decoder refuses another version, as a judge must. No test had an old bundle.
`Bundle` now knows where the keys go in either version, and nothing else.

**The price.** Workers and coordinators of the two versions do not work together, and a lie in a journal from before the upgrade
cannot be convicted, since its signature is over the old request.

## The checks of a chunk

The symbols are those of [the chunk function](../docs/chunks.md).

When a proof fails, `diagnose` says which chunks to replay. It checks each chunk alone, with no MSM over its rows.

1. **Opening.** Its shares open its own commitments to its own table. The key's commitments count in group 0 only.
2. **Sum-check.** Its grids lead from zero, and from its helpers' sums, to its table. With lanes, `G`, `Q` and `H` are followed separately, or a lie in the lanes could hide in a sum.
3. **Evaluation.** The wires and the key's columns in its table are those of the true inputs. With no `rounds`, the whole table is compared.

A failed check names a chunk, and only replay convicts a worker. Whoever foresees `α` can fit a sum to a false helper and pass all three.
So if replay finds no lie, a second pass recomputes each chunk's answer at the barrier after `helper`. If that finds none, the witness is inconsistent.
The checks fix a helper only at `ρ`, so its commitment may not fit another worker's `open`.

Under powers of tau, a chunk's opening check is that its fold gives its value; that the fold at `ξ` is its remainders' value; and that `e(C − Σ g_i·τ^i·G + ξ·Q, H) = e(Q, τ^b·H)` for its own terms.

## A chunk's opening under PST

Under PST the points of chunk `k` are `eq(τ_0 … τ_{t−1}, x)·U`, where its *unit* `U = eq(τ_t … τ_{n−1}, k)·G` is their sum. So
step 6 of [the verifier](../docs/protocol.md#7-the-verifier) holds for each chunk by itself, with `U` for `G` and `t` for `n`. That is how a failed proof is traced to a chunk.

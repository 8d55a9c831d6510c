# An independent review of Garage's patch, lots, lending and the autoscaler

The reviewer wrote none of the code. It looked for lost data, wrong answers, false convictions, escaped liars and a service that stops.
**It only read the code.** Nothing was compiled or run, so no finding has been reproduced, and the sizes below are estimates. The findings stand as they were found, before any fix.

Findings 1 to 5 have since been fixed. For 3, outsiders fill at most three quarters of the wanted cores. The tests of 2 and 4 are `one_bundle_is_filed_however_many_false_lots_a_worker_has_answered` and `a_batch_that_waits_for_its_span_needs_no_worker`. For 5, see [its page](../bugs/garage-deletes-a-block-put-again.md).
So have [6](../bugs/false-vote-about-a-lot.md), [7](../lots-pay.md) and [the first of the low ones](../bugs/other-slices-restart-a-job.md).

It found no wrong answer, and no way to convict an honest worker.

## High

**1. Lots can go unpaid, and nothing slows their tenant.** `Stated::witness` closes the tab as paid before the batch is submitted. But only a run of that very job pays.

- With `span --only` a batch gets no run, and `conclude` drops its lots when it is spanned. So in that mode ordinary lots are never paid. The same holds for a twin.
- A tenant cancels a batch, and repeats its call. Each call opens an upload, and the fleet calculates all of it. Then `Ledger::submit` abandons it as a repeat. This can go on for ever.

The smallest fix is to offer no lots for a batch that would get no run, or that has failed with this statement and a stored witness. Lots that are dropped without a run should count as a miss.

**2. One liar has its conviction prepared many times at once.** `Lots::report` gives a worker another lot for each reply, before that is examined. So a worker that answers at once with junk takes all the lots that wait.
`share_out` handles all groups of replies together, and `Leader::convict` asks only whether the worker is a convict already. Each group therefore reads and decodes all the shards, and stores a bundle that holds them.
With 256 inputs and 128 MiB of shards, that is up to 32 bundles, or 4 GiB in the bucket for good. It takes more than that of the leader's memory, against P73. One bundle is recorded.

The smallest fix is one lock around `Leader::convict`, taken before that question.

**3. One outside worker can keep the autoscaler at no machines.** `Fleet::capacity` caps a worker's claim by the median of its cell's proven workers. A worker that is alone there is its own median, and may claim 256 cores.
It is alone once the fleet has shrunk to the default of no machines, or if it picks an empty cell. `Scaler::wanted` subtracts its claim from the wanted cores.
A tenant is granted 8 cores, and 6 for each that it keeps busy. So the claim covers many tenants, and their jobs share one real core until their deadlines. Many proven keys on one machine do the same, since slowness never lowers a claim.

The smallest fix is to count each outsider as one machine at most, and all of them as half of the wanted cores at most.

**4. Batches that wait for a span make an idle cell look starved.** `Homes::need` counts `jobs_queued`, which includes the batches of `span --only`. They ask for nothing, so after 10 s their cell is `Starved`.
Each other cell then sends it a worker every 2 s, without letting that finish its chunks. A busy cell goes down to half its share, and an idle one to nothing. Each worker can be lent back only after 10 s.
One ordinary tenant keeps this going for all of `--max-wait`.

The smallest fix is to count only jobs that the scheduler has, as `Demand::tenants` does.

## Medium

**5. Garage can delete a block that a repeated PUT needs.** A node that already has a block acknowledges it without writing. The block's new reference is committed beside that, and may come later.
If the block's deletion falls due in between, it goes, and the PUT still succeeds. All three nodes delete at nearly the same moment, so all can lose it.
It takes the same bytes, put again about 70 s after their deletion, within the time of one commit. A circuit that is retired and registered again does that, and so may a witness that is sent again.
Stock Garage has this race too, at 610 s. The patch moves it to a likelier time.

A fix is to renew the file's time when a put finds it there, and to let `delete_if_unneeded` leave a file that is under a minute old. Both already hold the block's lock. The block must then be queued again.

**6. A false vote about a lot convicts no judge.** [staking.md](../../docs/staking.md) says that a false vote convicts its judge. A vote against a true lot signs that lot's claim with any other digest.
A `FalseLot` needs a signature over the very answer that the claim names, so no bundle fits that vote. Three judges can thus have an honest worker's ticket revoked, with no evidence against themselves. One objection still prevents the slashing.

**7. A calculator gets up to 2 s a lot, for almost no pay.** Pay follows the leader's latest calculation, and the leader calculates nothing while workers answer.
So a calculator can be quick for its first input, and take nearly 2 s for each later one. Lots give way to proofs, so this takes only idle time, and other tenants' turns.

## Low

| finding | what follows |
|---|---|
| A worker may write its slices in another valid encoding, which changes the witness's digest. | A tenant's repeated call can then restart a job that it had cancelled, against P12. |
| `Order::Calculate` is new, and the worker protocol is still 5. | A worker from 7e568a24 is admitted, and ends its session at that order. One from 80150ee is refused, as it should be. |
| A lie about a lot is not stored before it is judged. | If the leader dies, or the bucket fails then, the liar goes unnamed. It has spoiled no proof. |
| `NAME.spans` has its own account in the forecast. | A tenant with spans can be granted twice `--tenant-cores`. |
| A sync of a Garage partition takes in only 64 waiting rows. | A peer with a longer backlog may not offer its latest rows. The count of rows and the pull after each start should cover that. |

## What held

- **Garage's commits.** A group answers only after `settle`, also for a row that was there already. A failed group is tried row by row, and its callbacks run only after a commit. The list of tombstones is now in the row's own transaction.
- **Garage's listings.** The short path is taken only if the 64th row is past the prefix, or there is none. A full page still asks for the next.
- **Garage's blocks.** A row of the queue that outlives a crash causes only another check. Before a deletion the references are counted again, and both peers must answer.
- **Framing.** A worker signs a lot only after the judge's own check, on shards that it has checked by digest. A claim cannot be the digest of a request. A group that fails is examined lot by lot, and the judge checks once more.
- **Jobs.** Only examined slices are stored, and only the leader's own calculation fails a job. Nothing is acknowledged before all slices are durable. The lots' pay moves from the job to its run in one commit.
- **Records.** The new last fields are in records that are stored alone, so older ones still open. A lot's bundle names its shards as keys, so retiring spares them. The collector leaves the folder of a backup's hold alone.
- **Lending.** Standing travels only on the leaders' board. A leader takes in the other cells' bans, and lots go to no banned worker. A worker that is in two cells counts once.
- **The bill.** A machine is on disk before it starts, and counts until its stop has succeeded. Cancelled work leaves the load, and hedges and reruns never enter it.

## What was not examined

- Real power cuts, and LMDB's own code. Garage's multipart uploads, and clusters of more than three nodes.
- Wasmtime's sandbox, and whether the vector and scalar derivations agree on hostile slices. The examiner uses both.
- The Python and TypeScript clients, the Helm chart, and the market's contract.
- How a starting coordinator admits workers, and bans that are only in archived pages.

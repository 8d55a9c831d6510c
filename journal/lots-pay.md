# Paying for lots

*Replaced by [no lots](no-lots.md).*

**Problem.** A worker could lose the pay for [a lot](calculators-on-the-fleet.md) in three ways, all found by reading. It had no note to hold against a receipt. A batch that got no run paid for nothing.
And the price came from the leader's latest calculation, which the tenant could make a quick one, and then take 2 s in every lot.

## Notes

Lots are in their run's record, which is committed with the acknowledgement. So they are accepted like a barrier, once a mark holds that record. Every note of the run now states their cost, since a claim takes its costs from the first note.

## Lots whose batch gets no run

| option | why not, or why |
|---|---|
| Add them to the tenant's next run. | There may be none, and a receipt has one price for lots. |
| Give all lots a run of their own. | It would let `span --only` use the fleet. But it doubles the receipts, and moves all pay for lots to unproved runs, which a market may value less. |
| **Only these get such a run.** | It is an ended run with an empty journal, so any leader draws up its receipt with the code that is there. |

A job's record no longer holds lots. The tenant still rests after such a batch, which bounds these receipts and the lot that nobody could answer.

## The price

Only the last option was built.

| option | why not, or why |
|---|---|
| Pay by the worker's time. | A worker then sleeps. |
| Stop a lot at a multiple of its pay. | The tenant still gets that multiple, and slow honest machines get nothing. |
| Measure again if the lots were slow. | Lots give way to proofs, so a busy fleet always looks slow. Each batch would wait for one more witness. |
| Draw a witness from only some small batches. | The tenant sets the price with a large quick batch, and follows it with small slow ones. |
| **Draw one witness of each batch, and calculate it beside the lots.** | If `n` witnesses take `T` together, the expected pay and the fleet's expected work are both `T (n - 1) / n`, whatever the inputs. |

The draw comes from the upload's id, which is made after the inputs have come. No work is done twice. The leader takes one witness more, which is about 0.7 core-seconds on 5.9 for 32 inputs of `payments`, going by the earlier figures. That was not timed again. A batch of one input stays with the leader.

The drawn time is capped at the time that a lot is given. Our first thought was to cap the lot's price there. Then one slow witness in each lot of 32 would be drawn once in 32 times, and paid as one.

## Lots whose leader dies

True lots stayed in memory until the acknowledgement, which can be half a minute away. A false one stayed there until its bundle was filed, with up to 128 MiB of shards, and any failure of the bucket freed its worker.
Answers that came after the caller had left were not examined at all.

| for true lots | why not, or why |
|---|---|
| Add them to the upload's record. | That changes a stored shape. The record is dropped when the store is rebuilt, and otherwise the pay waits 15 minutes for its expiry. |
| Let workers show their answers to the next leader. | Lots would need signatures, and a record against showing one twice. It pays for work that nobody can use. |
| **Record the tab after each examination, as the ended run that it would become.** | A new leader pays it with the code that is there. The acknowledgement deletes it, in the commit that gives the lots to the job's run. It costs one commit for eight witnesses, and nothing waits for that. |

| for a false lot | why not, or why |
|---|---|
| Record only its signature. | A lot has no one true answer, so the judge needs the bytes. |
| Put the answer in the record. | It can have 512 KiB, and a commit holds 496. |
| **Record a doubt whose one slice is the bundle without its shards.** | Retries, the wait for a damaged key, the collector and backups all treat it like any doubt. |

The batch now waits only for that blob, and no longer for the verdict. So the accused gets no work meanwhile, and the batch's receipts wait for the trial, and for a day if that lacks a shard. The blob has two copies. An independent review asked for that wait and that copy.
Examinations have one thread of their own, since the tenant's next batch could hold all the others.

## What is left

A leader can die as an answer arrives, so no order of writes puts every answer on record. [The next leader asks the workers for those](bugs/unrecorded-lot-is-forgotten.md).

**Tests.** The coordinator's `tests/core/lots.rs` and `leader/lots/tests.rs`, and `lots_are_paid_by_the_time_of_their_own_batch_…`.

They had only been seen to pass, so we took three parts of the fix out, one at a time. Without notes for lots, three tests of the first file failed. Without a recorded tab, three of the second did. Without a run for lots alone, the tests never ended.

# An independent review of the event-driven scheduler, and of the tests that changed

The reviewer wrote none of this code. The attacks are in the scheduler's `tests/fleet/hostile.rs`. They run the scheduler alone, in virtual time. None was run on real processes.

## Attacks that work

Each has [since been fixed](../four-attacks.md). "Before" is the scheduler of 5ce342f under the same test.

**1. One job with dear chunks keeps a tenant from an idle fleet.** A job of 4 chunks, with heavy steps of 20 s, runs on 4 of 32 workers. Another tenant sends ten small jobs a second. After 30 s, 93 of its 300 jobs wait (before: 154).
Admission divides the work in hand by the whole fleet's speed, though idle workers cannot share a request. Once the tenant's turns pass the dear job's, only `is_stuck` lets its jobs in: one in 1.5 s.
Any admission resets that timer, which is new. In a variant where the large job stood still and another tenant sent one tiny job a second, three tenants finished no job in the last 20 s of 60.
We suggest capping what one request counts for. Test: `a_dear_job_on_an_eighth_of_the_fleet_keeps_no_tenant_from_the_rest`.

**2. The backstop's copies feed on themselves when the whole fleet slows.** One tenant has 40 jobs of 12 chunks on 16 workers, who all slow down after a second.

| times as slow | extra requests, first and last 20 jobs | seconds, over the slowdown | the same without the backstop | before |
|---:|---|---:|---:|---:|
| 1 | 5%, 1% | 5.9 | 5.8 | 5.9 |
| 2 | 6%, 3% | 6.6 | 6.3 | 7.1 |
| 5 | 26%, 26% | 8.9 | 6.3 | 8.7 |
| 10 | 51%, 80% | 11.3 | 6.3 | 10.8 |

Placement's hedges die away, as designed. The backstop has no budget. We suspect that a copy which passes later turns makes those overdue too. It needs a fleet well beyond `--slowest-worker`, or estimates that are as far too low.
Our first try showed nothing, because with as many chunks as workers nobody is idle. Test: `a_backlog_gets_few_copies_when_the_whole_fleet_becomes_ten_times_as_slow`.

**3. A flood gains turns from the time that a long job has run.** The long job holds the queue's front, so a tenant who then sends 200 jobs gets turns in the past. A steady tenant with no backlog waits for 52 of them, and for 7 without the long job.
The manual's exception for "earlier turns" covers this only if turns that have ended count. The rule is unchanged from before. Test: `a_flood_gains_no_turns_from_the_time_that_a_long_job_has_run`.

**4. Strangers who take no work make each job cost a pass over them.** `lay_out` takes a census when the pool is small, but the pool leaves out draining and silent workers, and the census reads them. With 16,000 such strangers, 100 jobs cost 17 times the counted work.
That is under 0.1 ms a job. Test: `strangers_who_take_no_work_are_not_counted_again_for_each_job`.

With no fault at all, 20 tenants with two jobs each were sent up to 10% more requests than they needed. Each tenant starts with its own free hedges, so the target of 3% needs long backlogs. This has no test.

## Attacks that failed

- **The bound on waiting held.** Sixty proven workers controlled placement beside four honest ones. They handed requests back after 0 to 1.4 s, said that inputs were missing, or reconnected and claimed every chunk. The job took at most 4.3 s, against a bound of 28 s. Both tests fail without the backstop.
  Handing back at once does multiply the orders: 3,508 were sent for 24 answers.
- A third of a shared fleet that sits on its requests delayed no job beyond two seconds, with or without downloads to excuse it.
- 2,000 strangers who hand everything back were sent no more requests than 200, and delayed nothing.

## The tests that changed since 5ce342f

We read the changes to existing tests, the simulator, the checker, the campaign and `scripts/plant-bugs`, and compared the names and attributes of all Rust tests. Stacked batches were read before they landed. We did not run the suite or the planted bugs.
No existing limit was loosened, and no existing seed changed. With one cell, the simulator's own draws and pauses are as before. Each planted bug is the same, at a new path.

Three checks are less strict. Each has a reason, so we restored none.

| test | change | why it stands |
|---|---|---|
| `a_late_convict_earns_nothing_in_a_run_that_was_proved` | The key is mended within a day. It was a week. | Waiting for a week was the bug. A new test covers the week, but accepts `unchecked` for the liar where this required `forfeited`. |
| `headers_of_slices` | Chunks below 2^16. It was 2^24. | The byte now belongs to the witness. No batch has over 8,192 chunks, so earlier headers read the same. |
| `tampered::fields` | It swaps two inputs only if they differ. | Swapping equal inputs changes nothing. |

These are as strict as before:

- `a_tenant_is_held_back_while_its_runs_wait_for_receipts` is gone. Its replacement in `first_batch.rs` has the same 1,000 retries, bounds the journals, and requires `queue_full` for a later batch.
- `crash_after_a_false_table` now waits for the lie before it catches a write, which is the write that it always meant.
- Stacked seeds cap one worker's delay, since seed 4 failed. That seed had no worker within the operator's limits, so nothing was promised. Other kinds of seed are untouched.

One gap is new: seeds with one cell call `Node::run` directly. So only the 100 seeds with three cells reach `Cells::run`.

**`format.json` hides no change.** Postcard writes a `u8` as one byte and a `u16` as a varint, which agree below 128. Formats 6 and 7 allowed 64 witnesses. `Outline`'s count was a varint and still is, and 1 to 64 decodes to that many witnesses side by side. `Step::Lanes` comes last.

## The fixes of known bugs

| bug | finding |
|---|---|
| One liar more than doubles a job | Fixed in the model. Full size: 1.77 to 1.92 times, on seeds 0 to 10. Small: 1.77 to 1.99, on seeds 0 to 19 with both lies. The small test's own seed 0 gives 1.99, so any change of draws may break it. |
| Junk is lost with its leader | Fixed. The hard limit on its records became a threshold, as its entry says. |
| A destroyed slice frees a liar | Narrowed. The rest has a test that is expected to fail, and the row must name that test. |
| A damaged key holds up verdicts | The archive is fixed. **The fix for pay has a cost that needs a row.** If the key is mended after a day, honest signers of its chunk stay `unchecked` for good, where they used to be paid. The day starts again with each leader, and a receipt that would pay nobody still waits without end. |
| Marks fill a small Garage | **Halved, and not fixed.** The seed passes with disks 81% full, and its entry says that a longer run fills them. The row should stay, with the new figures. |

`a_shared_fleet_that_keeps_changing_its_speeds_is_hedged_within_the_budget` is expected to fail, and had no row.

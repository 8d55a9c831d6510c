# A review of the changes since 9e9e329c

Somebody who wrote none of the service read these changes against [the promises](../../tests/promises/promises.md), and ran [their check](../runs/promise.md).
The reviewer built no Rust, so each verdict on a Rust test comes from reading it.

## What the check found

It gained a rolling upgrade (`--upgrade-from`), and a lie about a witness that gives read errors (`slice_of_a_lie`, P117).

**An audit waited 20 s for each damaged chunk in turn.** The workers handed the liar's slices back within 0.2 s of the job's failure, but the liar was still free 90 s later. The tenant's other audits waited too, and so did their receipts.
That broke P50, P54 and P117. The service's own tests use a store in memory, which reports damage at once. With [the fix](../bugs/audit-waits-for-each-chunk.md), bba536d5, the verdict comes 21 s after the lie.

## Tests and checks that changed

| change | verdict |
|---|---|
| The simulator's check of the backstop, `watch.rs` (b7aea96c, cc0f5d74) | For the seeds of `simulate` it is as strict as at a4579d19. **In a model of a large fleet it is still weaker:** a worker without keys is excused beside enough laggards, and the scheduler itself lists those. It is stricter than at 9e9e329c below eight allowances, since a spent budget alone excuses nothing. From eight on, the excuse now goes on, but only beside 255 laggards or for a laggard itself. |
| `a_spent_budget_for_keys_withholds_no_copy_…` (b7aea96c) | Stricter. It demands the same nine copies one allowance sooner. |
| The scheduler's rig (8882c53f, 5dd099cf, 740e0cc3) | As strict. Each new field has the value that keeps the old behaviour. |
| Two tests of hidden liars, and `a_table_that_cannot_be_replayed_…` (62e7f3e2, ea5ea980) | At first weaker: they allowed two attempts, which turns early blame off, and two no longer ran with the default. Each now keeps its old assertions there, and demands the same convicts with the default. With the default, two liars may now cost two rewinds, where they cost one. |
| The rig in `trial.rs` lets three simulated seconds pass before it calls a run stuck (ea5ea980) | Sound. It had no clock, and a recall needs one. It still demands the receipt. |
| `a_liar_is_slashed_though_votes_bundles_and_blocks_are_lost` (f7d58993) | As strict. It kills the market too, so that a judge still lacks the bundle. No assertion changed. |
| `so_is_one_whose_slice_was_destroyed_…` (ae7f1d60), `a_large_step_does_not_wait_…` (6f3b3392) | Stricter. Both were expected to fail. The first now needs a worker to hand the slice back, and a new expected failure has the case where none does. |
| `two_of_the_largest_that_make_headway_…` (6f3b3392) | As strict. It closes the side lane, which would now let it pass without a turn. |
| `one_bundle_is_filed_…` (dbc8f4e2), the request tags (8eadccfa), packs and the marks' rig (3b58bdd6, f05f2bcb) | As strict: moved, widened or given parameters. |
| `a_worker_fetches_only_what_it_was_assigned_…`, and the clients' steering (d47aa0b7) | Stricter. Only the cases for deleted fallbacks are gone. |
| The request tags again (2ac84e56) | As strict as at 9e9e329c. 8eadccfa had demanded that 80150ee read tag 5, which it never had. This review had missed that. |
| `jobs_outlive_the_leader` (be0bbd9d) | As strict. It had failed because both jobs ended before their blows, which is no fault of the service. It now has four jobs, with the same timing and assertions. A first remedy, an earlier blow, would have been narrower, and was dropped. |
| A test of marks (89a1f5fb) | As strict. Its byte overflowed, so it now deletes other keys, as often as before. |
| The dashboard's test (df9a9e9c) | Its assertions are the same. It now forces the straggler's scene, with a silence that grows on a slow machine. |
| `a_clean_fleet_is_steady_and_hedges_little` | Unchanged in the end. It failed, 0c1029b7 changed its measure, and 6ca3ce17 restored that once the cause was gone. **Its margin is thin.** On the small fleet, seeds 0 to 3 give 1.011, 1.031, 0.994 and 1.026, against a limit of 1.03 for seed 0. At 9e9e329c they gave 0.983 to 1.002. |

## What reading found

No change showed a way to convict an honest worker, to send a challenge before its record is durable, or to lose an acknowledged job. A strained bucket never refuses a tenant's first unpublished batch. These are weaker than before:

- **A crash can repeat work (P45).** A new leader waits for a run's workers for only half of its tenant's target.
- **A benched liar can fail a true job,** if a key is damaged and a request has waited eight allowances. The failure names the key.
- **Honest answers to one false challenge go unpaid** when early blame cuts an attempt short.
- **A strained bucket refuses a batch that is two or more behind a gap,** as `queue_full`, even if those between are proved.
- **The bound on waiting assumes more:** its honest workers must keep to the limits in their downloads too. Its allowance is also eight times as long while the bucket is strained and the budget for keys is spent.
- **A passing cut of a sound pack can count as damage,** within 10 s of a failed read of the same damaged witness.
- **Keys can still fill a narrow link under overload,** as [its own entry](../strained-bucket.md) says. bd1d0bc5 may help, but that run was not repeated. It is against P89 and P115, and the check's keys are too small to show it.

## What was not tried

Data of 5b42e6e and 80150ee, and programs written for 80150ee, were left to the suite's own tests. The judges' exchange of bundles was only read.
The check's disks are in memory, so it says nothing about Garage's fewer syncs in a power cut. It names its chunk sizes, and has too few workers for the coarser default cut.

# Review of the tests that were replaced after dd873cc

A fault test may be replaced only by one as strict. This independent review compared each test, checker rule and promise that was changed or removed between dd873cc and e31a9175, and in the changes up to 10d2f940, e00c2801 and bd02c69c, with its earlier form. It also went back to twelve loosenings that an earlier review had found, which are marked *earlier*. All of it comes from reading: nothing was built or run, and the verdicts are for those commits. Rust tests were filtered for removed or changed lines, so a test that was loosened only by an added line could have been missed.

| test | commit | change | verdict |
|---|---|---|---|
| P76, its row | 7202d479 | A job "ends or names" the blob. Only lost bytes may fail it. | Rightly changed: an end after mere errors was the bug. The promise's own words stand. |
| P76, its check | none | It still demands an end, and still excuses `witness_lost` after EIO. | As strict as before, but **looser than its row**: it would pass the fixed bug, and may fail the fix. On the embedded store, accept the name and drop the excuse. |
| P71 under overload (*earlier*) | 3440b925 | Overload excuses no ordinary tenant. For the 100 that flood, the 90 s start at their turn. | As strict as at first for the others. **Looser** for those 100: their turn follows the service's own pace, even outside the flood, so it could hide a slowdown of them all. Grant it only during the flood and its backlog. |
| `assert_unavailable`, in `stores/transfers.rs` | f0cbb35c | It also takes `Unreadable`, for every caller. | **Looser.** A busy store could pass for a blob that needs mending. Demand `Unavailable` for 503, 429 and a trickle. |
| `damage/judge.rs` | f0cbb35c | A live job that names its blob need not end. | Right for errors. **Looser** for wrong or missing bytes, where it could hide a hang. Allow it only if the case `gives_errors`. |
| The simulator's count of receipts | e1fe016d | `has_relapse` allows one more run. | An allowance is right, but this one is **looser**: it covers the first lie's run and any number of later ones. Excuse only a worker's second. |
| `a_span_has_one_circuit_and_fits_…` | 6c3c615e | Replaced by `a_span_fits_a_transaction`. | **Looser.** That checks the limit, and not that a span is cut there. Add that case. A change of circuit is still tested. |
| `a_wrong_start_can_be_taken_back_…` | 6c3c615e | Replaced by `both_laws_hold_in_every_order`. | Stricter for near starts. **Looser** for one far ahead, which `races.py` tries only outside CI. Bring back that assertion. |
| Four tests of jobs that outlive a leader, in `scenarios.rs` (*earlier*) | d182ce08 | Jobs wait for their blows. Three tests demand every blow. | Stricter in what they assert. **Looser** in workload: all workers are now the lab's program, and no blow lands after the last step. Keep one run without `--sure-blows`. |
| P36 for lots (*earlier*) | a4eac4a6, e1fe016d | Rogues log their false lots. | Exact once one is logged. Until then still **looser**: a verdict on a true lot passes. Delete `may_be_a_false_lot`. |
| Laggards, in `simulator/watch.rs` (*earlier*) | none | The scheduler still names its own excuses. | Still **looser**. Count laggards from the model's downloads. |
| Allowances under strain (*earlier*) | 9f1d260e | Strain stretches none, and a unit test holds that for a key's holders. | Better, but still **looser**: the simulator takes an eighth of the age from the scheduler. Give it its own. |
| The liar in `crash_points.rs` (*earlier*) | none | A crash point is still tried again if nobody lied. | Still slightly **looser**. Hold the crash until the lie is sent. |
| `narrow_link.rs` (*earlier*) | none | Its store still never syncs. | Still **looser**. Add a case on a store that does. |
| Stacked seeds (*earlier*) | ef8f2479 | A lone climber is drawn again. | As strict as at first. |
| One witness revives 64 runs (*earlier*) | b5e6d718 | It is back, beside the newer test. | As strict as at first. |
| Counts of cases, and P104 (*earlier*) | 3440b925 | A promise with no case fails the run. Only a change of leader excuses a drain. | Stricter. Runs with disasters need no case of P54, which takes no check away. |
| Spans in drills and restores (*earlier*) | 3440b925 | They are judged there, and against their tenant's calls. | As strict as at first. |
| P40 (*earlier*) | 3440b925 | An unknown cell counts as the convict's. | As strict as cells allow. |
| P42, P90 | 983493d8, 3440b925 | Each failed attempt needs a convict, beside the old bound. Only a run's own loss excuses `unchecked`. | Stricter. |
| P14 for spans, P102, P112 | 3440b925 | A span or its command may end if spans were turned off. A gap that was filled is no case. | As strict: only the new races give those excuses. |
| Errors that last, in `stores/transfers.rs`, `damaged_blobs.rs` and `suspicions.rs` | f0cbb35c | `Unreadable` and a waiting job, in place of a loss. A bad block is damage at once. | Rightly changed. One expected failure became a real test. |
| Damaged packs, in `damaged_blobs.rs` and `backup.rs` | 787877cb, 802e4103 | Both copies are damaged. | As strict. A new test damages one. |
| `one_that_fails_the_next_costs_it_that_barrier` | 88f69f44 | Each honest answer has its line, and the redone ones are listed. | Rightly changed. |
| `a_consistent_run_with_no_helper_column_is_found` | 23c6da09 | The same chunk fails an earlier check. | As strict. |
| `but_a_job_that_nobody_else_answers_…` | 5fd73e51 | After a second lie, the job waits and is proved. | Rightly changed: it demanded that a true job fail. |
| `a_liar_is_convicted_and_unpaid_…` | 5fd73e51 | All uploads are damaged. | Stricter. |
| `a_receipt_that_panics_…` | e1fe016d | It is tried again after 60 s. | Rightly changed. |
| `an_earlier_judge_agrees_with_ours_…` | 1bcebbf8, e1fe016d | A true answer is acquitted, and an earlier judge may differ on that alone. | Rightly changed. |
| Claims, in `earnings.rs` and `claim.rs` | 8e20f3d3 | None for work that is paid, for a rehearsal, or from empty files. | Rightly changed. The old case stays under `--pays`. |
| `books_from_before_there_were_entries_…` | ef9461ab | The books no longer guess a price. | Rightly changed: the guess paid wrongly. |
| `rebuilt_books_keep_the_price_…`, `so_are_batches_that_a_restore_gave_up_…` | ef9461ab | Seventy more blocks, and the repeat of a lost batch. | As strict. |
| `relay/specification.rs` | 04e9c84a | It allows `eth_getBalance`, and `data` for a signer. | As strict. |
| `the_quota_holds_the_waiting_witnesses_…` | 6c3c615e | A rival copy is refused. | Rightly changed. The bound stands. |
| `circuits_uploads_and_failed_jobs_…` | ecabf001 | `queue_full`, and `forbidden` after 30 s. | Rightly changed. |
| `a_span_waits_until_it_is_full_or_late` | 6c3c615e | It follows the ledger's answer. | As strict for what the command still decides. |
| `cells/outages.rs`, and the tests of `judge/cases.rs` | bd02c69c | Shared setups, and more cases. | As strict. |
| `a_plan_does_not_compare_…`, `slow_downloads_make_nobody_else_wait` | d182ce08 | CPU time, and ticks, in place of wall time. The first no longer runs alone. | As strict: the limits stand. The second would miss a stall of its whole runtime. |
| `.config/nextest.toml` | 7d03d84e | A test fails after 20 minutes. | Stricter. There are still no retries. |
| `format_7.rs`, `false_helper.rs`, `evm/cost.rs`, `stores/power.rs`, and the tests of the clients and the dashboard | several | Moved code, and more cases. | As strict, or stricter. |

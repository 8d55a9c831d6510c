# Review of the tests that were replaced after dd873cc

A fault test may be replaced only by one as strict. This independent review compared each test, checker rule and promise that was changed or removed between dd873cc and 1b0b4d3c, and the count of receipts in da163683 and fb33187b, with its earlier form. It also went back to twelve loosenings that an earlier review had found, which are marked *earlier*. All of it comes from reading: nothing was built or run, and the verdicts are for those commits. Rust tests were filtered for removed or changed lines, so a test that was loosened only by an added line could have been missed.

| test | commit | change | verdict |
|---|---|---|---|
| P76, its row | 7202d479 | A job "ends or names" the blob. Only lost bytes may fail it. | Rightly changed: an end after mere errors was the bug. The promise's own words stand. |
| P76, its check | f18a12de | On the embedded store a job may name its blob in place of ending, and EIO no longer excuses `witness_lost`. | As strict as its row. On Garage it still demands an end. |
| P71 under overload (*earlier*) | 3440b925, f18a12de | Overload excuses no ordinary tenant. For the 100 that flood, the 90 s start at their turn, but only for jobs of the flood or its backlog, and by the backlog's end. | As strict as at first for all other jobs. An allowance remains for those, which must queue. P89 holds their rate meanwhile. |
| `assert_unavailable`, in `stores/transfers.rs` | f0cbb35c, ad8509a4 | It demands `Unavailable` again. Two cases also take `Unreadable`: a store that gives up each read of the blob, and one that answers every read with 500. | As strict as at first for 503, 429, a trickle and an absent node. Rightly changed for those two, whose errors last. Neither may be a loss. |
| `damage/judge.rs` | f0cbb35c, ad8509a4 | A live job that names its blob need not end. That is a breach unless the case `gives_errors`. | Rightly changed for errors. As strict as at first for wrong or missing bytes. |
| The simulator's count of receipts | e1fe016d, 9505fa55 | It allowed one more run: the second in which a worker lied about a chunk with a damaged key. | Rightly changed. `relapsers` has since replaced that rule. |
| The same count, widened again | da163683 | It excused both of a worker's first two runs with a lie, if their batches met a damaged key. | Its reasons hold: either run may come to blame first, and the key may be another chunk's. But it was looser than they require: it excused both runs at once, and counted any circuit's key, even one damaged after the job ended. The next row narrows it. |
| The same count, narrowed | fb33187b | `relapsers` names the workers for whom a run is one of their first two with a lie, in jobs that met a damaged key before they were seen to end. Each such worker excuses one unproved run in all, only where a job has a receipt too many, and never one that a damaged journal already excuses. | Better, but still slightly **looser** than the behaviour requires. Any circuit's key counts, and the two lies need share neither a circuit nor a spell of damage, so a worker that was never benched could excuse one needless run. Demand both, and a key of that circuit. It could also fail a right history: a worker may spoil a further run after an election or new damage, or if it lied in three before it was barred. |
| `a_span_has_one_circuit_and_fits_…` | 6c3c615e, 8e430b1b | Replaced by `a_span_fits_a_transaction` and `a_span_ends_at_the_most_witnesses_of_its_circuit`. | As strict. As before, one case holds the limit, and another that a span is cut at its limit. A change of circuit is still tested. |
| `a_wrong_start_can_be_taken_back_…` | 6c3c615e, 8e430b1b | Replaced by `both_laws_hold_in_every_order` and `a_start_far_ahead_can_be_taken_back`. | Stricter for near starts, and as strict for one far ahead. |
| Four tests of jobs that outlive a leader, in `scenarios.rs` (*earlier*) | d182ce08, f18a12de | Jobs wait for their blows. Three tests demand every blow. `so_do_those_of_real_workers` runs a failover without `--sure-blows`. | Stricter in what they assert, and the earlier workload is back for failover. That run alone is slightly **looser**: it passes if no blow lands. |
| P36 for lots (*earlier*) | a4eac4a6, e1fe016d, f18a12de | Rogues log their false lots, and `may_be_a_false_lot` is gone. | As strict as at first. |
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
| `books_from_before_there_were_entries_…` | 4743027f | The books no longer guess a price. A second test holds the earlier prices. | Rightly changed: the guess paid wrongly. |
| `rebuilt_books_keep_the_price_…`, `so_are_batches_that_a_restore_gave_up_…` | 4743027f | Seventy more blocks, a node that has dropped its first, and the repeat of a lost batch. | As strict. |
| `relay/specification.rs` | 04e9c84a | It allows `eth_getBalance`, and `data` for a signer. | As strict. |
| `the_quota_holds_the_waiting_witnesses_…` | 6c3c615e | A rival copy is refused. | Rightly changed. The bound stands. |
| `circuits_uploads_and_failed_jobs_…` | ecabf001 | `queue_full`, and `forbidden` after 30 s. | Rightly changed. |
| `a_span_waits_until_it_is_full_or_late` | 6c3c615e | It follows the ledger's answer. | As strict for what the command still decides. |
| `cells/outages.rs`, and the tests of `judge/cases.rs` | 192d4d40 | Shared setups, and more cases. A read may fail only in the new feeds with lost verdicts. | As strict. |
| `a_plan_does_not_compare_…`, `slow_downloads_make_nobody_else_wait` | d182ce08 | CPU time, and ticks, in place of wall time. The first no longer runs alone. | As strict: the limits stand. The second would miss a stall of its whole runtime. |
| `.config/nextest.toml` | 7d03d84e, de6a1fa1 | A test fails after 40 minutes, raised from 20. | Stricter than at first, when there was no limit. Each test's own limits stand, and there are still no retries. |
| `format_7.rs`, `false_helper.rs`, `evm/cost.rs`, `stores/power.rs`, and the tests of the clients and the dashboard | several | Moved code, and more cases. | As strict, or stricter. |
| `a_refusal_for_want_of_room_…`, in `api/prices.rs` | 1b0b4d3c | The jobs are cancelled before the refusal. In a new test, a registration waits beside live jobs and then succeeds. | Rightly changed: `forbidden` beside live jobs was the bug. It still demands the refusal, and its end. |
| `a_lost_bucket_gets_back_what_was_archived_…` | 6b9cf0f1 | The feed has five entries: the first is the same receipt, and the second a signed stand-in. | Rightly changed: it demanded that the feed stop at a lost receipt, which was the bug. The last three entries are only counted. |
| Two tests of `lots/leaders_part.rs` | fde7908d | They set the calculator by a plain call, which must give 200. | As strict. `uploads/leftovers.rs` still uses the client's call. |
| `no_cell_is_added_on_a_bucket_…` | ad8509a4 | The other service has a record, and this one is restored first. Two refusals are demanded. | Stricter after a restore. Slightly **looser** in its setup: it no longer tries a service that was never restored, or a bucket that was only founded. Keep that case too. |

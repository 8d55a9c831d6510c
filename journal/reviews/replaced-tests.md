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

## From 423fa56c to 5725c0ee

Two more independent readers did the same. Their rows replace earlier ones about the same test.

| test | commit | change | verdict |
|---|---|---|---|
| P62, its row and its check | 4e615922, 79b754fc | Nothing may be lost with etcd, verdicts included. | Stricter. |
| P73, its row | 4e615922 | The 2 GiB are for the check's circuits. | As strict: the check is the same. |
| P14 for spans | 69c252c2, 83a81cd3 | A call that a restore set aside may explain a span's failure, but only if its statement is seen afterwards. | Rightly changed. It was looser until the second commit. |
| The staged faults | 5bda8f47 | A starved leader is added, with P142. | Stricter. |
| `no_cell_is_added_on_a_bucket_…` (*earlier*) | 3d7c80a4 | It again tries a service that was never restored, on a bucket that was only founded. | As strict as at first, and stricter after a restore. |
| The liar in `crash_points.rs` (*earlier*) | fe445cfd | Each batch has exactly one, and no point is tried again. | As strict as at first. |
| Allowances under strain (*earlier*) | 83d4b9c9 | The scheduler no longer reports an eighth of the age. | As strict as at first. |
| `narrow_link.rs` (*earlier*) | bf36c72c | A new case has three coordinators and stores that sync. | Better, but still **looser**: any submission of 6 s passes, though slicing on a busy machine may have taken that time. Excuse only a direct PUT that timed out. |
| Laggards, in `simulator/watch.rs` (*earlier*) | 1d778187 | The check has its own clock and allowances. A laggard counts only if the messages show an overrun download. | Stricter in its clock. Still slightly **looser** in one case: a request that is lost with its connection bears out an excuse until its keys are reported. Let it expire in `Wire`. |
| The simulator's count of receipts (*earlier*) | b4d1368e | `relapsers` demands one circuit, one spell of damage, and a key of that worker's chunks. The runs need not be its first two. | Rightly changed. A worker still excuses only one run. |
| `so_do_those_of_real_workers` (*earlier*) | none | It passes if no blow lands. | Still slightly **looser**. Demand a blow. |
| P42, and the bound of `B + 2` in both checkers | c6bed220 | The bound is gone. Each failed attempt still needs a convict, and each job must end. | Rightly changed: the leader's own proof enforced that bound, against P79. But the row is weaker in attempts, and neither checker counts them against the roll. `core/rolls.rs` does. |
| The simulator's `at_the_bound` | c6bed220 | Some job must be spoiled three times, in place of reaching the bound. | Rightly changed. Seeds, colluders and time limits stand. |
| `no_number_of_keys_makes_…` | c6bed220, 3961abc3 | An expected failure became a real test, with 10 and 20 keys. It bounds the leader's answers, reads and cost for each key. | Rightly changed. Its measure was looser until the second commit. |
| `false_openings_alone_cost_…` | c6bed220, 3961abc3 | Now `each_attempt_that_false_openings_spoil_costs_a_key`. Attempts and convicts are exact again. | As strict. |
| `however_often_one_barrier_is_wrong_…` | c6bed220 | One replay, in place of nearly all. | Rightly changed: it demanded the bug. |
| `liars_that_always_come_back_…`, `what_blame_has_settled_…` | c6bed220 | The lies end after 12 and 10 attempts. | Rightly changed. `core/rolls.rs` has liars without end. |
| The rigs' recalls | c6bed220 | Workers hand back keys too. | As strict. |
| `slow_marks_hold_back_keys_…` | 83d4b9c9, ff831dd6 | The ratio counts only downloads from the bucket, and all are limited to 24. A new test has a real leader's slow marks turn URLs into vouchers. | Rightly changed. It was looser until the second commit. |
| The leader that no worker reaches, in `simulator/cells.rs` | 83d4b9c9 | It must stay until a standby hears workers, and then go. The test starts `take_part` and sets that count itself. | Stricter in what it asserts. The seeds are **looser**: they ran the two rules that were removed, and do not run their replacement. Start `take_part` in every simulated coordinator. |
| `it_is_deserted_only_once_…` | 83d4b9c9 | Removed with its rule. A new test demands no election under a silent fleet. | Rightly changed. |
| `a_handicap_that_recurs_…` | 83d4b9c9 | Patience stops at 32 s, and a relief does not add to it. | Stricter. |
| `workers_who_fetch_nothing_keep_no_job_…`, `so_it_is_if_batches_have_no_proofs_…`, `the_first_batch_is_let_in_…` | 83d4b9c9, 72a24b30 | Expected failures became real tests. | Stricter. |
| `a_tenants_uploads_are_bounded_…` | 72a24b30 | It counts uploads that answer for slices. | Rightly changed. The numbers stand, and the next test bounds the other uploads. |
| The clients' faults, `leftovers.rs`, `cells/homes.rs`, `format.rs`, `a_tenant_is_held_back_…` | several | Shared setups, and more cases. | As strict, or stricter. |
| "At most 4 KiB", in api.md | 4e615922 | Put back. | **Untrue** by four bytes: " ..." is added after the cut. |
| "Spends no gas on that one", in relay.md and P134 | 4e615922 | Put back. | **Untrue** if another poster takes the place after the post was sent: it is mined, and fails. Say that no post is sent once the cause shows. |
| "With wrong numbers, the relay posts nothing" | 4e615922 | Put back. | Tested only for numbers that are too high. Otherwise it rests on the root, which tells nothing about a batch that leaves it unchanged. |
| The other sentences that were put back | 4e615922 | | Nothing was found against them. Their constants agree, and the tests that `weakened-promises.md` names exist. |
| P120, P132, P135 | 4e615922, 83a81cd3 | New rows, which have exceptions. | Each now has its †. |
| P121 | 4e615922, 83a81cd3 | New row. | It now says that no test wipes a judge's disk. None that it names wipes a worker's either. |
| P123, P128, P140 | 4e615922, 83a81cd3 | New rows. | They now name their tests, and P140 says that those try only some limits. |
| The rest of P120 to P141 | 4e615922 | New rows. | Their files have tests of those promises. P127's page and fuzzers were not read. |
| `spans_that_come_one_at_a_time_…` | cf749a17 | It counts over another tenant's jobs 3 to 22, in place of 1 to 20. | Rightly changed: it counted a head start that comes once. The bounds stand. |
| `both_laws_hold_in_every_order` | 4c360cd3 | Rewritten, with the same events, crashes and laws. It demands 90,000 states, not 10,000. A second test adds archives and restores. | Stricter. Its one new excuse holds only after a restore. |
| `kept_witnesses_make_way_…` | ea9e1fe9 | Witnesses must also outlast an outage, and refusals with a stored witness between them. | Stricter. |
| `a_tenant_is_held_back_…`, again | 8973a40e | Each answered skip must move the frontier. | Rightly changed: it demanded the bug. |
| `a_worker_that_sat_for_an_allowance_…` | 3961abc3 | Those who answer join last. | Rightly changed: the longest waiters are now asked first, so nobody would sit. The assertions stand. |
| `no_answer_is_safe_from_the_sample`, `an_audit_keeps_one_sample_…` | b4d1368e | Every seed must convict, and every chunk is replayed. An expected failure covers runs that are only sampled. | Stricter. |
| The checker's `pays_nobody_for_garbage` | b4d1368e | It also checks each paid line of a proved or small run. | Stricter. Damage excuses only the new check. |
| `endless-attempts`, in `plant-bugs` | 274a422d | It never closes a roll. | Rightly changed: the line that it patched is gone. |
| `marks/verdict_pages.rs` | 47619384, 3b7b12d1 | The convict of an unread page is `Forbidden`, in place of `Unavailable`. | Stricter for new pages. **Looser** for older ones: their filter still decides who is let in, and these tests no longer reach it. Keep the old case, with a stored filter and no list. |
| `old_verdicts_leave_…`, `a_leader_that_has_yet_to_read_…` | 3b7b12d1, 55c819d3 | The first expects a list for each page, and bans that outlast it. The second deletes that list first. | Stricter, and as strict. |
| `Dying`, in `sealed/restoring.rs` | 9e30dc1f | Empty commits do not count. | As strict: it dies at the same writes. A new test covers a lost term at the fence. |
| `nor_does_one_that_is_emptied_…`, `a_witness_is_heard_after_…` | 9e30dc1f | Expected failures became real tests. The first gives the leader 10 s, and refuses the next too. The second has 520 terms. | Stricter. |
| `both_stores/observers.rs` | 3b7b12d1 | The standby starts alone, and no longer beside a leader with no disk. Another case skips batches 1 to 5. | As strict in what the standby must remember. Both tests were new in 9e30dc1f. |
| `a_clean_fleet_is_steady_…` | 07b7dd93 | `waste <= 0.02` on four seeds, in place of `work <= 1.03` on one. | Stricter for hedges. Slightly **looser** otherwise: a needless attempt's new requests count as useful, so only the latency bounds them. Demand one attempt for each job. |
| `a_leader_makes_way_for_a_standby_…` | f70c9b4a | A standby that cannot read another cell relieves a leader without workers. | Rightly changed: it demanded the bug. |
| `a_standby_relieves_no_leader_while_its_own_disk_is_full` | f70c9b4a | Turned round: it must relieve a leader without workers. Its files may have 8 MB, in place of none. | The outcome is rightly changed. The fault is **looser**: the job fits, and nothing asserts that the disk counts as full. Keep a case with no room, whose job is proved once there is room. |
| `such_a_worker_proves_a_batch_…` | 3045666c, 418c50b0 | An expected failure was added, and removed since it did not show its bug. | As strict as before. The late seeds with one cell have no test in CI. |
| The tests of staking | 8a5165a2, b4d1368e | Calls that could wait for ever now fail after 300 s. | Stricter. |
| `check_freezing`, `relay/stalls.rs`, `operator/stored.rs`, `paid_once.rs`, `codecs.rs`, the intake's budgets | several | Shared setups, new arguments, and more cases. | As strict, or stricter. |

## From 0ea461ea to c3e856cc

Each row was read by somebody who had not made that change. Nothing was run.

| test | change | verdict |
|---|---|---|
| `narrow_link.rs` (*earlier*) | Six seconds excuse it only if the client logged a direct PUT with no answer. | Stricter, as was asked. |
| `so_do_those_of_real_workers` (*earlier*) | It demands a blow. | Stricter, as was asked. |
| Laggards, in `watch/wire.rs` (*earlier*) | A request stops being an excuse once its connection is known to be broken. | Stricter, as was asked. |
| A standby with a full disk, `a_clean_fleet_is_steady_…`, `marks/verdict_pages.rs` (*earlier*) | A case with no room, one attempt for each job, and the filter of format 8. | Each is the case that was asked for. |
| `late_trials.rs`, `a_receipt_waits_a_day_for_that` | A receipt comes after a day, and a second one pays later. The late convict is `unchecked`, in place of `forfeited`. | Rightly changed: they demanded an endless wait. The liar must still be convicted and earn nothing. `second_receipts.rs` has the honest workers of a late mending. |
| `nor_is_one_among_more_than_an_audit_replays` | Its old case is now a real test, on 4 seeds in place of 32. The expected failure has a smaller allowance. | Stricter. |
| Second receipts, in the lab's checker and `tests/promises/history.py` | One may only credit lines that its first left unchecked. | As strict. Neither branch has a test of its own, and neither compares the two receipts' costs. |
| `a_lost_slice_costs_only_…` | It gives each line's credit, `spare` among them. | As strict. |
| `staking/contract.rs`, `faults.rs` | The contract's new calls and votes. | As strict. "No such pay" went with the Merkle paths, and each other refusal stands. |
| `a_post_that_the_books_lack_…` | One more earlier price. | Rightly changed: the sum beside it always had that price. |
| `tests/pay/audit.py` | A worker's own list bears out only a receipt that was lost before its payslip. It no longer needs a note that closes the run. | Rightly changed there. Slightly **looser** after lost books: it asks the market how much of such a run is still counted, and lets a worker keep more than it has then earned. No last check demands that later pay has made up for that. |
| The recovery manual's test | It moved, and a relay, a market and judges now run through each loss. | Stricter. |
| Expected failures that became real tests, in `exhaustion.rs`, `backstop.rs`, `late_trials.rs` and `staking/contract.rs` | | Stricter. |
| The three scripts of `tests/known_issues`, `evm/cost.rs`, `damaged_spools.rs` | Real tests in Rust, with more cases. | As strict, or stricter. The key with slots is now made by the test. |
| `relay/stalls/`, `stores/operations.rs`, `marks/overload.rs`, `quota.rs`, `lost_bucket.rs`, `relief/tests.rs`, `cells.mjs` | Shared setups, and more cases. | As strict, or stricter. |

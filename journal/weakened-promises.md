# Promises that had become weaker

An independent reading compared the manual at dd873cc with the one at 80150ee. It found 46 promises that had become weaker, and 21 places where two pages disagreed.
We asked of each why it had changed. A promise that gave way to a failure comes back, or is an open bug. We decided by reading the commits, the code and the tests.

## Lost when the manual was shortened

The behaviour had not changed, so the words are back.

| promise | what holds it |
|---|---|
| A note comes each second, and a payslip within a second or two. | `PERIOD` in `payroll.rs`. No test asserts a time. |
| The audit finishes blame that a change of leader cut short. | `blame_that_a_cancel_and_a_crash_cut_short_is_finished_however_many_runs_wait` |
| A stored proof is verified again before it is served or adopted. | `a_stored_proof_that_is_not_of_its_statement_is_neither_served_nor_adopted` |
| A member that was frozen or cut off counts again at once. | `the_others_keep_dialling_a_node_that_they_have_lost` |
| While the stores are upgraded, no request fails and the leader keeps its term. | `a_rolling_restart_fails_no_request`, `an_upgrade_of_etcd_keeps_every_member_and_record` |
| `identity --create` and `configure` replace no file. | `configure_leaves_nothing_if_it_fails_and_replaces_no_file` |
| On a worker's full disk the oldest keys make room. | `a_cache_that_was_cleared_is_made_again_and_a_full_disk_costs_only_keys` |
| The relay spends no gas on a batch that will never be taken, and posts nothing behind it. | `a_batch_for_another_key_is_explained_and_costs_no_gas`, `nothing_is_posted_behind_another_statement_that_is_not_yet_confirmed` |
| A granted URL takes only a body of its pack's length. | `a_granted_url_takes_only_its_pack` |
| A refusal has at most 4 KiB, and a call of another version changes nothing. | `MAX_MESSAGE_BYTES`, `a_client_of_another_version_is_refused_and_one_that_names_none_is_served` |
| A file's counts are checked before anything is allocated. | `a_lying_circuit_header_with_good_checksums_is_refused` |
| A new leader waits ten seconds for an unreadable cut key. | `a_job_and_its_circuit_outlast_errors_of_both_copies_of_the_cut_key` |

## Changed by something that a user asks for

These stay. Without that request, the first wording still holds.

- With `span --only`, a job may end with no proof of its own. A circuit that its tenant retires is no longer ready.
- With several cells, each has its own leader, feeds and forfeits. A ban takes up to 5 s to reach the others.
- With reserved shares, ordinary turns may get only 15% of a full fleet, and a tenant's lowest batch is let in early, not at once.
- With calculators, a tenant runs code in a sandbox, and evidence about a lot may show a whole witness.

## Other defaults and figures

These promise nothing, and the changelog has the steps: the memory of workers and of key generation, `--max-workers`, how often an idle leader writes a mark, how many queued copies a worker may hold, and the simulator's time for a hostile fleet.

## Weakened after a failure

Each is a bug, with its page in [the list](bugs/README.md). Those that are not fixed are among [the known issues](../README.md#known-issues).

- Overload excused a job that stayed live.
- A starting coordinator admitted another cell's convicts.
- Early blame dropped honest answers unpaid, and a leader's death dropped a lot's.
- Receipts waited without end for a damaged key, paused a circuit, or held up later batches.
- Measured times, a strained bucket and the budget for keys each stretched the bound on waiting, or refused batches. [The budget no longer stretches it](one-brake-for-keys.md), and a job [waits for keys only while they arrive](bugs/idle-downloads-hold-a-job.md).
- A change of leader repeated work.
- A standby's file of seen marks [lagged](bugs/observers-stop-counting.md).
- Coordinators had to stop while Garage was upgraded.
- A voucher [outlived its worker's ban](bugs/voucher-outlives-a-ban.md).

## Pages that disagreed

Where one page admitted a bug that another ruled out, the stronger page stands. The rest were settled so:

| disagreement | what stands |
|---|---|
| P62 let a restore of etcd lose recent batches, and P65 did not. | Nothing may be lost. The check of P62 now allows none. |
| The same statement gives the same result, but another witness turns a failure into a proof. | Both. A tenant must be able to mend a failed batch, and the same *submission* gives the same failure. |
| The rolling upgrade had no step for judges. | They go after the market, and before the coordinators. |
| Feeds "never change", but a restore numbers them again. | Only a restore from a backup changes them. |
| The autoscaler stops no busy worker, but stops one that is not ready for 60 s. | Such a worker is dead, not busy. Otherwise a hung machine would be rented for good. |
| `not_found` meant both "do not try again" and "send it again". | Repeat the call only after sending what is missing. |
| Clients hear of a fork after every restore, or only after some. | After one that may have lost something. |
| Two figures for the same gas. | The contracts' page has the measured ones, and the others link to it. |
| P73 allowed 2 GiB, and key generation may take 18. | The 2 GiB are the check's limit for its small circuits. |
| A liar whose key is damaged is not paid, but a market could pay its `unchecked` lines. | Nobody pays them. [A second receipt](bugs/unchecked-work-is-never-paid.md) pays those that are cleared. |
| No worker spoils a proof unnamed, but three known issues say that one can. | The promise. Each of the three has lost the slice or the signature, and has a test that is expected to fail. |

# A review of the fixes for the known bugs

An independent review tried to break each fix made after 80150ee, and read every existing test that was changed. It covers the commits up to 38a6c7d.
The reviewer wrote the fixes of findings 1 to 4, and somebody else read them.

## Findings

| # | finding | how it is known | what became of it |
|---|---|---|---|
| 1 | **A proof never got its receipt.** A worker lies, its slice is damaged, and the batch is then proved with another statement or chunk size. That receipt waited for the earlier run's audit, which waited for a witness that would never come. The fix for damaged slices caused this. | `the_proof_of_another_statement_for_that_batch_gets_its_receipt` failed. | Fixed in 6415488. |
| 2 | **A false claim stood.** A rehearsal has production's key, and knows none of its later runs. A worker that dialled it got a `closed` note for a live run, and `claim` then owed it answers that nobody had checked. | `a_rehearsal_gives_no_claim_for_a_run_that_is_live_in_production` failed. | Fixed in 2ab233b. Stores that may be a rehearsal's sign no such note. |
| 3 | **A restore of damaged records left a run live with no job.** Only the run of the value that came back was ended. The other got no receipt, gave no claim, and kept all later pages of verdicts out of the archive. | A new assertion in `restore_doubts.rs` failed. A first one, which looked for a receipt, passed: the backup had one. | Fixed in 03e6442. |
| 4 | A worker could get a `closed` note for an open upload, whose id its run then takes. If a leader's clock went back, a claim would stand for that run. | By reading. `an_open_upload_is_not_called_closed` was written after the fix. | Fixed in 2ab233b. |
| 5 | A page of verdicts waits for the receipts of earlier runs, and a receipt waits for a damaged key without limit. So one key that nobody mends keeps all later verdicts in the metadata store. | By reading. | Open. Nothing is lost, and mending the key ends it. [A test shows it](../bugs/slow-page-of-verdicts.md). |
| 6 | Junk beyond 512 waiting replays of a circuit, or 2,048 in all, is held only in memory. Its signers go free if the leader dies during the burst. | By reading. | [Fixed since](../bugs/junk-is-lost-with-its-leader.md#junk-beyond-512-replays). |
| 7 | A lie in a proved run convicts nobody if that chunk's slice is damaged. | By reading. | Open, and [documented](../../docs/market.md#when-data-is-damaged). [A test shows it](../bugs/damaged-slice-frees-a-liar.md#still-open). |
| 8 | P22 still has exceptions: 256 of a tenant's unproved runs keep their journals, or the archive is far behind. Unsolved runs now count towards the 256, though they have receipts. | By reading. | [Fixed](../bugs/first-batch-refused.md). |
| 9 | Value 0 of a witness gives `bad_request`, and no failed job, if it is beyond the modulus. | On real processes. | Left, since a file whose value 0 is not 1 is no witness. |
| 10 | Helm keeps `SHARDPROOF_FOUND` on until the operator's first `helm upgrade`, and a rollback to revision 1 turns it on again. Compose keeps it until the second `up`. | By reading. | Open. The second step is [documented](../../docs/deploying.md). |
| 11 | After a full outage, a nameless etcd disk that is behind and shares no request with the others makes the second sound member wait for the operator. | By reading. | A [stated cost](../bugs/etcd-nameless-disk.md). |
| 12 | Letting live runs end before the upgrade from 5b42e6e is only a step in the manual. | By reading. | It keeps its known issue. |

## What held

- **Earlier stores.** A single coordinator of 80150ee, and one of 5b42e6e, each stored proofs, a verdict, receipts, a live job and a cancelled job. beffcf8 opened them in place, from a backup of the earlier version,
  and for 80150ee from the marks alone. Proofs, verdicts, evidence and receipts were unchanged, both jobs were then proved, `tally` passed, and the workers' earlier notes verified.
- **Founding and restores.** Without `--found` nobody led on empty stores. A restore of a backup with neither flag exited with 2.
- **Values beyond the modulus.** A public one, a private one and one that no gate reads each gave a failed job, and the same job when sent again.
- **Bans.** Reading found no call that shows one before its mark.
- **Marks and barriers,** by reading. A mark holds the records as of the commit that names it, and no name is reserved ahead. It builds only on confirmed marks, either of two will do, and a gap is read as damage.
  Marks are deleted only behind two checkpoints, unless the bucket takes no writes. A challenge and an `accepted` note wait for both the mark and the replies. A term's first checkpoint is still a single copy.
- **Seeds** 1081180283294, 730160537 and 730170056 fail at 80150ee and pass at beffcf8. 600 fresh seeds pass too, with 138 restores. Any change moves a seed, so the tests that force each order are the better evidence.

## Under load

The four scripts that showed the collapses ran unchanged against beffcf8, once each and one at a time. All passed. Other work kept the load average between 470 and 640 on 32 cores, so these rates are no benchmark.

| scene | result |
|---|---|
| A damaged pack beside a worker that sits on its request | The job was published in 4.4 s, and that worker was shown as `unresponsive`. |
| A backlog of 1,506 jobs | 39.6 proofs a second, against 47.0 in a burst of 100. |
| The leader killed with 2,001 jobs live | The first proof came after 3.5 s. All 4,364 jobs were published and had receipts. The rate was 11 a second for the next 20 s, against about 20, and the core's thread was saturated. |
| 100 tenants and 9,028 proofs | Every proof had its receipt, and no first unpublished batch was refused. |

## Changed tests

| test | as strict? |
|---|---|
| Expected failures that became ordinary tests with the same scene: `all_junk_convicts_however_fast_it_comes`, the public value beyond the modulus, the two seeds, the false opening with seed 3 | Yes. |
| `nor_does_one_that_was_copied_without_the_times_of_its_files` | Stricter on safety, since it also checks each member's records. It no longer requires that a member goes ahead before the third is back. |
| The two founding tests, and `witnesses_know_stores_that_a_restore_has_replaced_at_their_own_address` | Replaced. They now show that the scene is refused. The founding scenes still go wrong with `--found` left on, and the standby's case then has no test. |
| The store's two tests of jobs in doubt; `of_jobs_that_only_old_marks_have…` | Yes, with `restore_doubts.rs`. A sound job now needs a retry, as designed. |
| `--found`, `--replace` or `--rehearsal` added to commands; the damage test's first service founded; format 5 named in `wrong_stores.rs`; provisional restores only for format 6 | Yes. |
| `sealed.rs` split by topic; `term.mark()` in place of an empty archive write | Yes. |
| `accepted_work_of_a_lost_run_is_owed` | Stricter: a real run is lost, and the amount is checked. Its former scene stays, as one in which no claim may stand. |
| `junk_that_comes_faster_than_it_is_judged_waits_in_a_bounded_queue`, replaced by `flood.rs` | **Slightly less.** The new test shows that no stranger is asked. Nothing measured the queue's length, so `flood.rs` has since got a test of the former name that does. |
| `late_trials.rs`, `a_receipt_waits_for_that_however_long`, the liar's receipt in `operator/receipts.rs` | Stricter on pay: a convict must be `forfeited`, and no honest line `unchecked`. The bound of a day on a receipt that waits for a key is gone, as designed. |
| `audits.rs`: the tenant that keeps cancelling | **Less, as designed.** The bounds of eight waiting audits and a tenth of a core are gone. It now checks that this tenant goes last. |
| `core/receipts.rs` | Yes. Drafting and signing are two tasks, and the assertions are the same. |
| The checker's rule for `unchecked` | Stricter overall. Honest work may be `unchecked` only after damage, though any damaged upload excuses every run. A damaged key no longer excuses a convict's line. The run's own damaged witness now does, where that liar used to go unconvicted. |
| The simulator mends keys once all jobs have ended | **Slightly less, as designed:** it used to wait for all receipts. It also lets an unsolved run's journal stay, but only if that run's witness was damaged. |
| `wiring.rs`: replies being stored; `a_lie_that_is_lost_with_its_leader_has_changed_no_challenge` | Yes. A record may now precede its replies, but no challenge or acceptance may. The liar must now be convicted too. |
| `many_waiters_share_few_marks…`, from under 90 ms to at most 90 | A new test, loosened by 1 ms before it was merged. One and a half marks take exactly 90 ms of virtual time. |
| `a_rolling_upgrade_fails_no_job_and_blames_nobody` | **Less.** Jobs need not advance until the first worker is upgraded, since the worker protocol changed. The manual of 80150ee allows that. It means that no proof comes until the market's workers upgrade. |
| `price.rs` (280 GiB for the quintic layout), `r1cs.rs`, `benchmark_circuits.rs`, the lists of layouts | Yes for every earlier layout. Empty sections of custom gates are now accepted, and others still refused. |
| `bad_input.rs`: a larger oversized circuit; a 78-digit public input | Yes. Both are still refused, and the former input now has its own test. |
| The check of the promises: P71 | Yes in every earlier scene. It excuses only the new overload scene. |
| `scripts/test`, `.config/nextest.toml` | Yes. Doc tests still run, nothing is retried or filtered out, and upgrades start from both formats. The crash and damage tests now run in memory, so their syncs take no time and fewer kills land in one. |

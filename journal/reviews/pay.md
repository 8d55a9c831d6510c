# A review of prices, early steps and the full replay

Somebody who wrote none of it tried [prices by time](../price-by-time.md), [pay for early steps](../bugs/early-steps-are-unpaid.md), [the full replay](../bugs/false-steps-are-paid.md) and [the hiding of secrets](../bugs/messages-repeat-secrets.md) on real processes.
The first half ran on 6837156b with the fixes before it, and the second on f0475630. Each run had one coordinator with its own disk as both stores, and anvil where it needed a chain. Pay was worked out apart from the market, from the receipts, the workers' records and the liars' logs.

## Finds

| find | state |
|---|---|
| [A reorganization undid a change of price.](../bugs/reorganization-undoes-a-price.md) | Fixed. |
| `identity` repeated a key that was given in place of its file. | Fixed. |
| One start with a fast clock dates a change of price ahead, and all later changes wait for it, though the clock is mended. With a clock a day ahead, runs that were due 20 and 30 were paid the old 2. The log still says "from now on". | Clocks are trusted, and [the manual](../../docs/staking.md) now says this. To bring a change forward, the list would have to do more than grow. |
| A token that is not hexadecimal is repeated if it stands astray on a command line. `tally` and `claim` repeat a file that is one JSON string. A node that echoes its request's headers shows a URL's password in Base64. | Left. |
| Once in 11 starts, a job of 2^20 gates with a liar showed no third barrier within 120 s. | Not explained: its logs were not kept, and the machine's load was over 140. |

## What held

| what was tried | result |
|---|---|
| Two cells and spans under load, with changes of price, lost and put-back books, killed coordinators and reorganizations. Some runs upgraded 507f417b's market, books, coordinator and one of three workers. | Every worker collected its sum to the wei, also from rebuilt books. Neither version's `earnings` gave a claim. Each cell's receipts had no gap or repeat. |
| A market whose clock was an hour slow; a restore that lost runs at two prices, with the books lost too | Exact sums. |
| Three `stake collect` at once | Just one reported the pay. |
| Uploads that were deleted, expired, garbled or outrun, and cancelled jobs, beside eight kinds of liar, with 29 kills and 9 restores of a fresh backup. One of the six runs had spans. | 562 receipts, 444 of them unproved. None of 1,311 lies was paid, all 11,731 accepted answers of honest workers were, and none of those workers was convicted. `tally` passed, and no claim stood. |
| Cancelled and abandoned runs of 2^20 gates, which are replayed in turns, each with four kills before its receipt, one of them with a restore | One receipt each. Liars forfeited all, and the others were paid. |
| A restore to before an upload's paid early steps | The upload was gone, so its id was not used again. |
| Seven forms of `register` by 507f417b, repeated after the upgrade | The same ids and keys, and no refusal. |

**Abandoned uploads as a way to earn.** One tenant gave up 475 uploads in 25 s, which gave 438 paid receipts and no job. Another tenant's job took 0.5 s meanwhile. Each paid step was done and replayed, but nothing bounds their sum over time. The same is true of cancels and retries, so an operator must charge tenants by their receipts.

**Not tried.** Late lots, etcd and Garage, several coordinators, the relay, the refusal of `register` itself, and secrets in the two clients beyond their own test.

## The replaced tests

| test | verdict |
|---|---|
| The checker's count of a batch's receipts, in the simulator | As strict. |
| The same, for a campaign's record | **Looser.** Any number of unproved receipts with only first-barrier lines passes, and one of them can stand in for the job's own. So a run that is needlessly started again at its first barrier is no longer seen there. Double pay still is: runs must differ, and each paid line must be in its worker's log under that run. To be exact, the record must name each upload. A count of submissions is no sound bound, since a patient client opens several uploads in one call. |
| `a_stacked_job_ends_in_time_though_only_slow_workers_are_left` | Stricter. It keeps its seed, the other eight were in the journal before, any other failure still fails it, and a fix must now mend all nine. On 6837156b four were late, by 19 to 576 s. |
| `nor_is_one_among_more_than_the_allowance`, the checker's false answers, and `history.py` | Stricter. |
| `a_chunk_whose_slice_is_lost_is_paid_only_once_its_witness_is_sent_again` | It asks for less pay when no witness comes, as the fault model now does. It checks kinds of credit, so it would miss a wrong chunk being left `unchecked`. |
| `an_answer_that_dies_with_its_leader_and_its_worker_costs_no_other_pay_and_frames_nobody` | It gives up the old demand, which nothing can meet, and is exact about the rest. |
| `rebuilt_books_keep_the_price_that_each_receipt_was_paid_at`, `pay_is_exact_through_a_reorganization_lost_books_and_a_restore`, the books' own tests, and `format.rs` | As strict, for the new rule. |
| The two tests of `register` | As strict. |

# A key that nobody mended held up pay, and the archive of verdicts

**How it showed.** A trial lacked a damaged key, and the tenant never registered the circuit again. The run's receipt [waited for the trial](late-convict-is-paid.md) without limit, so its honest workers were never paid. Nor were those of the batch's next proof.
A page of verdicts [waited for that receipt](slow-page-of-verdicts.md), and pages go in order, so the metadata store grew with every later verdict.

**Options for pay.** Only the chosen one was built.

| option | why not, or why |
|---|---|
| Let the leader make the key again | It does not keep the circuit's file. |
| Fetch the key from a worker's cache | The only holder may be the suspect. It usually is not, so [this came later](damaged-key-is-not-recalled.md). |
| Pay the others now, and the suspects in a second receipt | Markets pay each run once, and would drop it. |
| Always issue the receipt after a day | If every key of the circuit is damaged, nobody can be cleared. All would lose for good the pay that a later repair gives them. |
| **After a day, issue it if it pays anybody** | Chosen. A receipt that would pay nobody is tried again each day. |

**Fix.** After a day the run is *overdue*. Its audit and its receipt stop waiting for the tasks that lack the key. The receipt gives `unchecked` to each worker whom those trials could convict, and pays the rest.
The run then stays as unsolved, with its journal and its witness, so the liar is still convicted however late the key comes.

The first version paid nobody in a run that the lie had failed, because blame stopped at the missing key and left every signer in doubt. Blame now passes over that chunk, as it does for a lost slice.

A page of verdicts no longer waits for a run that lacks a key. That wait had kept a leader from paying a convict of a page that it could not read. So a receipt now waits if the filter of convicts says that an unread page may name one of its workers.

**Tests,** in the coordinator's `late_trials.rs`: `later_verdicts_are_archived_though_a_key_is_not_mended`, `its_honest_workers_are_paid_after_a_day_though_the_key_is_not_mended`, and the test after each.
`a_late_convict_earns_nothing_in_a_run_that_was_proved` required the receipt to wait for a week, which was this bug. It now mends the key within the day, and the second test above covers a later repair.

**Cost.** If the key is mended after more than a day, an honest worker who signed in the damaged chunk lost that run's pay, until [a second receipt](unchecked-work-is-never-paid.md) paid it.

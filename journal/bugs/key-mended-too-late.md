# A liar went free if its chunk's key was mended too late

**How it showed.** A worker lied in a chunk whose shard was damaged. The shard was mended after 25 hours, and nobody was convicted. So it was with the ninth run of a tenant to wait for a key.

**Found by.** The author of [the fix for damaged keys](damaged-key-frees-a-liar.md), as its limit.

**Cause.** The receipt replaced the journal. So the bound on how long honest workers wait for their pay was also a bound on how long the signatures were kept.

**The first fix** drew up the receipt as before, marked the run as *unsolved*, and kept its journal and witness until the key was sound. A key may never be mended, and storage must be bounded.
So the leader must in the end forget a lie, or take no more jobs in which one could be told.

| at the bound | what happened |
|---|---|
| Fail the circuit's further jobs | Built. An independent review showed honest jobs failing, and it was undone. |
| Forget further runs | Built. With 8 receipts waiting and 32 runs kept, the liar of run 41 went free. |
| Hold acknowledged jobs in the queue | Not built. They would fail at their deadlines, with no word of the cause. |
| **Refuse new jobs of the circuit** | Chosen. No acknowledged job fails, and the refusal tells the tenant the remedy, which is in its own hands. |

**Fix.** The [receipt waits for the key](late-convict-is-paid.md) with no limit, so nothing is forgotten. Once 64 runs of a tenant wait, the ledger refuses new uploads and retries for the circuits concerned.
It does not do so at the first run, because workers that hold the key can still prove honest jobs. The pause has no record: a new leader finds it again as it repeats the audits.
Registering the circuit wakes the trials at once, so that the tenant does not wait a minute for the next try.

This removed the day's limit, both counts, and the states of a doubt and of a run that had outlived their receipts for a key. Unsolved runs that format 7 left are still tried.

**Tests.** `a_liar_is_convicted_however_late_its_key_is_mended`, `so_are_those_of_any_number_since_their_circuit_is_paused` and `an_unsolved_run_of_format_7_…` in the coordinator's `late_trials.rs`.
The simulator mends the keys at its end, and requires that no record of such a run is left.

**Cost.** 64 witnesses and journals for a tenant with a damaged key, and those of the jobs that were live at the pause.

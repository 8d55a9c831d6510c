# A liar went free if its chunk's key was mended too late

**How it showed.** A worker lied in a chunk whose shard was damaged. The shard was mended after 25 hours, and nobody was convicted. So it was with the ninth run of a tenant to wait for a key.

**Found by.** The author of [the fix for damaged keys](bug-damaged-key-frees-a-liar.md), as its limit.

**Cause.** The receipt replaced the journal. So the bound on how long honest workers wait for their pay was also a bound on how long the signatures were kept.

**Fix.** The receipt comes when it did. If the audit lacked a key, the same commit marks the run as *unsolved*, and its journal and witness stay. The key is read once a minute, and the run is audited again when it is sound. A [doubted reply](bug-junk-is-lost-with-its-leader.md) waits in its own record in the same way.

These witnesses do not count against the tenant's quota.

**Tests.** `a_liar_is_convicted_however_late_its_key_is_mended` and the next in the coordinator's `late_trials.rs`. The simulator now mends the keys at its end, and requires that no such record is left.

**Cost.** Up to 32 witnesses and journals for each tenant's circuit with a damaged key, for as long as it stays damaged.

## Still open

A key may never be mended, and storage must be bounded. So the leader must in the end forget a lie, or take no more jobs in which one could be told.
We tried the second: once 32 witnesses were kept, the circuit's further jobs failed. An independent review showed honest jobs failing so, which is worse, and it was undone.
Now a run is not kept if 32 of its circuit are, beside the eight whose receipts wait. `so_are_those_of_any_number` is expected to fail.

# Stores that a restore had replaced could serve again

**Found by.** An independent review.

**How it showed.** A backup was restored onto other stores, which then published batches. The former stores were started again at their own address. They served, and used those batch numbers again, although the coordinators, workers and clients of the restored stores returned.
By reading, the same held at a new address once the former stores had moved twice, since the records keep only the times of the last move.

**Cause.** Any restore onto other stores may be a rehearsal, so its witnesses did not count against the former stores. The two cases have the same state and inputs, so only the operator can tell them apart.

**Fix.** The operator says so, with `restore --replace`, which is now part of the procedure. Those stores get a special origin, whose marks count against all stores of the deployment at any address. No format changes.

**Tests.** `store/tests/sealed/`: `they_do_at_any_address_if_the_restore_was_told_to_replace_them`. `api/both_stores.rs`: `a_client_of_restored_stores_stops_the_former_ones_unless_it_was_a_rehearsal`.

## Without the flag

A first fix turned the choice round: a rehearsal needed a flag, and other restored stores replaced the former ones with their first change to a job. An independent review broke it, and it was undone.

- A rehearsal by the earlier instructions [stopped production again](rehearsal-stops-production.md) if it proved a job, or even if a deadline from the backup passed.
- Until their first change, the restored stores replaced each witness's mark with one that stopped nobody, not even stores older than the backup.

The second could be mended, but the first cannot: a real restore and a rehearsal that proves a job do the very same things.

So neither can be the default. `restore` now refuses, before it writes to the stores, unless it is given `--replace` or `--rehearsal`. It does so at another address, for a backup into a bucket with no marks, and on stores that an earlier restore may have made for a rehearsal.
Without the last rule, a real restore onto the spare stores of last week's rehearsal would have stayed a rehearsal.

A bucket that has only lost its marks, at its own address and with no backup, used to count as other stores. It no longer does, so it needs no flag and its witnesses keep counting. `--rehearsal` on the deployment's own stores is refused, since that restore would be real.

**Cost.** A script that restores a backup with neither flag must add one.

**Tests.** `witnesses_know_stores_that_a_restore_has_replaced_at_their_own_address`, and `api/restore_doubts.rs`.

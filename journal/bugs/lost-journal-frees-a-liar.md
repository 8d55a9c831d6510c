# A liar went free if its run's journal was given up

**Found by.** An independent review.

**How it showed.** A worker lied, the metadata store was lost, and `restore` ran. The job then started a fresh run, with new challenges and no verdict. Damage to an entry that no mark held yet did the same.

**Cause.** A challenge left as soon as the metadata store had the replies that caused it. The marks could be a second behind, so no journal from a mark could be trusted to be whole.

**Fix.** A challenge waits until a mark holds all commits before it, those of earlier terms included. So a journal from a mark explains every challenge that has left, and its run goes on. An entry's copy now holds its value. If both copies are damaged and the latest mark is sound, the entry comes from the mark, or else is dropped, since nothing followed it. A run is given up only if that mark is lost too.

Blame and the barrier that it asks again show no new challenge, and do not wait. And the mark of each second is left out if another was just written, since a challenge would queue behind it.

We also weighed writing each entry as a blob of its own, which saves a commit and a LIST. But nothing fences a deposed leader's blob, and marks have solved that already.

**Tests.** `api/restoring.rs`: `a_liar_is_convicted_though_the_metadata_store_is_lost_after_its_lie`. `store/tests/sealed/`: `so_is_one_that_no_mark_holds_yet` and `with_its_copy_damaged_too_…`. After each restore the simulator checks that every challenge still has its cause on record, and it no longer excuses a fresh run.

**Cost.** One mark for each barrier, which runs share. In the simulator's model that is 0.6 s a job: 2.5 s in place of 1.9 at 2^22 gates, and 3.9 s in place of 3.3 at 2^25. No job passes a barrier while the bucket takes no writes. Entries take twice the room in the metadata store.

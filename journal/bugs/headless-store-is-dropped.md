# A restore deleted a later metadata store that had lost one record

**Found by.** An independent review of the operator's commands.

**How it showed.** The bucket was lost, and both copies of the record `deployment` were damaged. `restore --from` exited with 0 and named no loss. It had replaced all the sound records in etcd with the backup's, so a batch that was published after the backup was gone.

**Cause.** That record is the head, which says how late a store is. A store without one counted as empty.

**Fix.** The record `terms` still tells whether the store has passed the backup or the bucket's latest mark. If it has, or may have, and holds anything that they lack, the restore goes on from it as from any damaged store, and names the loss. Within the backup's own term nothing tells which is the later, so the restore says that too.
A restore that is killed while it fills an empty store also leaves records with no head. It now puts a note in the head's place first, so that the second try does not go on from those.

**Tests.** `store/tests/sealed/`: `a_store_that_has_lost_its_head_is_not_given_up_for_an_earlier_backup`, and `nor_does_a_second_try_go_on_from_half_of_a_large_backup`.

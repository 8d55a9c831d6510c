# Two etcd members waited for each other after a full disk

**How it showed.** etcd's disks were full for twelve seconds, and two members crashed. Both were still waiting five minutes after there was room.

**Found by.** An independent check of the promises, on 5b42e6e with trial fixes of other bugs.

**Cause.** A waiting member shows its position with a throwaway etcd. That died of the full disk, and was started only once. `garage-node` had the same flaw: if its server died while it caught up, the script polled it for ever.

**Fix.** Every step of both waits is inside its loop. Garage's catching up starts again from the top, and then goes over all blocks, since the dead server's queue is lost. Its founding can be repeated too.

**Test.** `a_waiting_member_shows_its_position_again` and `a_node_that_dies_while_it_catches_up_starts_again` in `crates/service/lab/tests/stores/operations.rs`.

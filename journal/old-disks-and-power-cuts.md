# Old disks and power cuts

[The stores](stores.md) first left four ways to lose, or to deny, an acknowledged write. Each test
named here was seen to fail with its fix taken out. Figures are from a 32-core EPYC at a load of 35
to 125, with all members on one disk.

## An old disk cannot be recognised

At first the operator had to say `rejoin`. The obvious repair is for peers to remember each member's
incarnation or position. It was not built, because it misses the one case that matters: B is
snapshotted, C stops, A and B acknowledge a write, A stops, and B goes back to the snapshot. What B and
C then know is exactly what they would know had there been no write. So **a safe start must hear from
both peers**, and the price is real: with one machine gone, a restart of another stops the service
until the first is replaced or an operator says `resume`. We chose that over a timeout, since safety
depends on no clock anywhere else.

**Garage** can be asked with its S3 port closed, so every start now catches up, and three nodes can do
so from each other. That took 14 s under load, and then 28 s: `repair blocks` makes a commit for every
block ever stored. New rows queue their own blocks, so a plain start now skips it.

**etcd** cannot run without voting. If the others are a quorum the member rejoins under a new ID. After
a power cut nobody is a quorum, so each waiting member shows the term and index of its log's end, and
*may start if it sees a waiting member that is behind it*. If it has forgotten a write, so has anyone
behind it, and the other copy is with the third. The one behind never starts on its own disk unless it
is ahead of that third, so the first quorum includes the third. A running member need not be asked.
Two tricks keep this in a shell script: etcd prints the position and exits if given an unknown kind of
token, and a throwaway etcd on the peers' port shows it as its name. If a later etcd words that line
differently, members wait instead of guessing.

*`nobody_has_to_say_that_a_disk_is_old`, `an_old_disk_makes_no_quorum_with_a_member_that_was_cut_off`.*

## A node said "caught up" without its blocks

`an_empty_disk_does_not_count_until_it_has_caught_up` failed once in a whole run of the suite: an object was there, and its body
was not. Ten more runs passed, so we forced it, by hiding the peer's block files during the first fetch. That gave the same error 3 times of 3.
The script asked Garage to retry failed fetches, saw its workers idle, and went on. But the retry does not wake the workers, so they
were idle without having tried; and nothing looked at what had failed. Why a fetch failed in the suite is not known. The peer restarts
when its own catching up ends, which would do it.

The first fix looked at the list of failures, and still failed 2 of 3: the retry also empties that list. Now the script retries, wakes the workers,
waits for all of them and then reads the list, for up to five rounds. The forced case passed 5 of 5. It was forced by hand, and is not in the suite.
After five rounds the node serves anyway and logs it, since the block of an interrupted upload may be on no node.

## A power cut did undo a put

Garage 2.5 opens LMDB with `MDB_NOMETASYNC` whatever `metadata_fsync` says, so the pointer to the last
commit waits for the next commit's sync. On a simulated slow disk that keeps only the synced pointer,
a blob whose put had returned was `NotFound` on all three nodes. A client cannot confirm its way out, as
reads come from memory. So a preloaded library adds the sync. Three clusters, run side by side:

| the pointer is synced | put 50 KB | put 1 MB | 1,024 puts of 16 KB |
|---|---|---|---|
| never (unsafe) | 30 ms | 33 ms | 15.8 s |
| in each commit (1fec648) | 41 ms | 56 ms | 33.3 s |
| before anything is sent (chosen) | 38 ms | 38 ms | 16.4 s |

Syncing in the commit holds LMDB's one write lock twice as long, for background work too. With it, the
fault campaign failed: a wiped node had not caught up in two minutes, because its peers' table sync
waits for that lock 256 times, and the script pulled from one peer after the other. It now waits for the
layout and pulls from both at once. With both changes the same fault was over in 32 s.

The first test was wrong. Its disk failed syncs that overlap, which the chosen variant makes; taking them
in turn at 100 ms each made some puts time out, so they now overlap. And it caught the unsafe variant in only some runs, since one lucky node of three saves the blob. It now runs two
nodes and asks each alone. The disk then modelled only the pointer. That a synced block's new parent folder is durable too is left to
the file system, and is not tested.

An independent review planted bugs to see what that test notices. Without the library it failed in 5 runs of 5, once only in the
fourth round. With a library that counts a sync as done when it begins, it passed 4 of 4, so `racing.c` now makes senders
meet a sync that is under way. With `data_fsync` off it passed 2 of 2, so it did not show that a block's file is synced.
The disk now also drops each block whose bytes or name were not synced. With `data_fsync` off, the test then failed in 2 runs of 2, at its first blob that is kept in a file.

*`a_put_that_returned_survives_a_power_cut_everywhere`.*

## Writes that we did not make

A second grant for a slice named the same object, and an interrupted PUT to it destroyed the first
copy. Each URL now has a spare name of its own. Nothing can stop a tenant using one URL twice.

A slice that a tenant or a dead leader wrote was taken as durable when any one node showed it, although
that node may be the only one that an interrupted write reached. `Blobs::adopt` writes it again unless
most nodes have it. One race remains: a PUT that is cut off in its last step is visible for a moment
before Garage aborts it. Our client confirms only PUTs that were answered, but a recovery that lists the
upload in that moment would adopt it, and the job would fail as `witness_lost`.

*`an_interrupted_put_to_a_second_url_never_harms_a_blob`, `a_blob_is_not_adopted_on_the_word_of_one_node`.*

## Absence

This one was sound. A write is on two nodes, and absence or a listing needs answers from two, so with one
node down and one behind, the reader waits for the third or says `Unavailable`. Only a list of two
addresses was satisfied with one answer; it now needs both.

*`a_node_that_missed_a_write_is_not_believed_while_the_last_holder_is_silent`.*

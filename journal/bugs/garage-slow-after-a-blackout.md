# After a blackout, Garage took so long to serve that a flood seemed to lower the rate

**How it showed.** `scripts/check-promises --seed 882683 --minutes 5 --cells 3 --faults plain,overload` broke P89. A flood that began in a blackout had 16 proofs a second, against 54. Run again on the same code, it had none against 39.

**Cause.** It was not the overload. In that second run the flood had about 60 batches acknowledged a second until everything was killed. Then no Garage node served for 24 s after the last had started, so nobody could lead. The check excuses 15 s.
A third run, with times in the log, showed three parts:

| part | seconds | why |
|---|---|---|
| Copying tables | 1 to 12 | A peer asked about each inner node of its Merkle trees in turn, though most hold two rows. |
| Sleeping | 6.5 to 8.5 | The script waited until the queue's orders to fetch fell due. |
| Fetching blocks | 1 to 6 | It waited for the whole queue, with every deletion that was due. |

**Fix.** In `deploy/garage.patch`, the rows under a node of up to four branches are sent unasked. The variable `fetch-missing` fetches each block that a row needs at once, apart from the queue, and `garage-node` waits only for that.
A node restarts after catching up, which now comes sooner. So the script copies a peer's tables again if that peer has restarted meanwhile.

Three nodes started together from the same disks, in memory. One had missed 15,000 PUTs and 11,250 deletions. Each row is one run, in turn, at a load of about 320 on 32 cores.

| | tables copied, s | each node served after, s |
|---|---|---|
| Before | 10.9 | 18.8, 24.2, 25.6 |
| With `fetch-missing` | 9.7 | 10.5, 12.5, 15.3 |
| With both | 6.2 | 7.0, 7.0, 14.0 |

In the check, a restart of all three with sound disks took 11 to 13 s, and now takes 2 to 4.

The author of the fix then ran that command twice, and every promise held, with 4,085 and 7,181 proofs. Neither run had enough calm time in a flood to judge its rate. The second had 74 proofs a second under its backlog, against 30 afterwards.
One more start was stopped unjudged, since it had the wrong build.

**Tests.** `a_pass_leaves_errors_for_just_the_missing_blocks` in the patch's `laws`, and the lab's `stores` tests of catching up. None asserts a time.

**Left.** Copying takes as long as there is data to copy. On that starved machine, single nodes took 23 and 30 s to return under load. A blackout that also costs a disk can therefore still outlast the check's 15 s, and be reported under P89. `after_a_blackout_the_bucket_serves_while_its_nodes_fetch_what_they_missed` is expected to fail. It holds each node at its fetch of blocks, and finds that no quorum serves.

**Tried.** We let a node serve once it had the tables, and fetch its blocks afterwards. By the table above that saves 1 to 6 s. `every_machine_can_be_replaced_in_turn_under_load` then lost an acknowledged blob, and two more tests of catching up failed. An open port is the operator's sign to replace the next machine, so it must mean that the node has every block.

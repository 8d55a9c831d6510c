# A store's member that restarts while another is gone waits

**Found by.** A reading of what the manual admits.

**How it shows.** A is gone, and B restarts with a sound disk. Nothing is served until A returns or is replaced, or the operator gives B `resume`. `ShardproofNoLeader` fires after a minute.

**Why it stays.** Take a second history. C was cut off, A and B acknowledged a write, A died, and B's disk was put back. B's disk, C's state and all their messages can be the same in both. If B serves in the first, it loses that write in the second, which `an_old_disk_makes_no_quorum_with_a_member_that_was_cut_off` forbids.

We ran the second history with B voting at once, and the write was lost. That is the test of [a rolled-back memory](garage-counts-an-empty-disk.md#what-is-left).

So after a reboot no fix is possible. When only the process has died, a note in memory could vouch for the disk. We tried that in `etcd-member`: a child waited for etcd to die and then noted a checksum of its log, and `start` voted at once if that matched.

```sh
(trap '' INT TERM; while kill -0 $$; do sleep 0.01; done; cat "$dir"/data/member/wal/*.wal | cksum >"$note") &
```

| with A gone, three runs each | outcome |
|---|---|
| Only B's etcd is killed. | It served after 0.5 s, with the write. |
| B's whole process group is killed, as by a reboot. | It waited, as it does today. |
| B's old files are copied back, and then its etcd is killed. | It voted, and **the write was lost** in all three. |

The third history loses nothing today, so we left the note out. Its other forms do no better:

| the note | why not |
|---|---|
| The script writes it at the start, or each second | A snapshot taken after the latest note matches it. A volume that is put back without a reboot would then vote. |
| It is written before each acknowledgement | That is safe, but only the server can do it. We run etcd unchanged. |

**Test.** `a_sound_member_that_restarts_while_another_is_gone_serves_by_itself` is expected to fail.

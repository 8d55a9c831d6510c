# Two files for the embedded metadata store

**The problem.** After a kill, redb checks its last commit, and takes damage there for a write that never finished. It falls back one commit and says nothing.
A review lost an acknowledged job so in 9 of 150 trials with a flipped bit. `metadata_files.rs` aims its flips at the bytes that the acknowledgement changed, and at the header.
A file whose making was interrupted could also never be opened again.

| option | of 150 flips: lost in silence | no leader | a commit of 300 B, median |
|---|---:|---:|---:|
| one file (7abaf52) | 60 | 8 | 0.78, 0.75 ms |
| **two files, committed and synced at the same time** | 0 | 0 | 0.93, 1.12 ms |

The times are from `examples/commit_cost.rs` (last in adb0a20), old and new in turn, twice, at a load of about 18. At 96 KiB they were 2.59 and 1.95 ms before, and 2.39 and 2.25 after.
On etcd nothing in a commit changed: 2.27 and 2.07 ms before, 2.31 and 2.71 after, while a plain commit in the same runs took 2.19, 1.91, 2.20 and 2.61.

At opening, every page of both files is checked, and the one with more commits replaces the other. That one rule also covers a file that is cut short, deleted, half made or put back from a backup.
A new file gets its name only once it is whole.

redb's two-phase commit was not built. It syncs twice in a row, and at best turns the silent loss into a store that cannot be opened, which loses every record that is not archived.
A log of our own would have been as short as this, but then the crash safety would be ours to get right too.

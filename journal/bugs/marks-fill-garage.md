# Marks filled a small Garage

**The problem.** `scripts/check-promises --seed 241407 --minutes 4 --faults overload` filled Garage's disks of 1.5 GB after 7,000 tiny jobs, and proofs stopped. Garage frees a deleted blob only after ten minutes, so every byte that a job writes takes room for that long.

**Where the bytes went.** We parsed the blocks on one node, by the kind of record in each mark. Both columns are from that seed, after about 4,400 jobs.

| MiB | before | after |
|---|---:|---:|
| marks with changes | 419 | 174 |
| of which journals' entries | 353 | about 100 |
| checkpoints | 400 | 43 |
| values in blobs, such as replies | 43 | 162 |
| packs, the archive and keys | 84 | 81 |
| all, with the file system's rounding | 966 | 488 |

We had guessed at checkpoints of a large backlog. They were half of it, but only because a checkpoint was due as soon as the other marks weighed as much. So they doubled whatever else was written.
The root was one record of each job. A tiny job's last answers take about 30 KB, which is four fifths of its journal, and replies of up to 96 KiB rode in their record. Marks hold each change 2.3 times, so those answers were written 4.6 times.

**The fix.**

1. A barrier's replies go to a blob once they pass 8 KiB plus 300 bytes for each reply. The signatures stay in the record, so a blob of short answers would save nothing. For 256 chunks the limit is 83 KiB, much as before. This took 245 MiB off the marks with changes, and added 119 MiB of blobs.
2. A checkpoint is due once the marks since weigh four times as much, and a large one may last up to 1,024 marks where it lasted 128. Under the old rule the checkpoints would again have weighed at least 174 MiB. A term's second checkpoint comes as early as before, since until then every mark needs the first.

The seed now passes, with 8,553 proofs and both overloads. Near its end the disks were 81% full.

**What it costs.** A small job makes one more PUT, which its proof waits for. A restore, or a new leader on a full bucket, may read 512 marks in turn where it read 64.

The change also moved the simulator's draws, so that `one_liar_at_most_doubles_a_full_size_job` now passes. That is chance, and no gain: with seeds 0 to 3 the slowest job took 2.04, 1.84, 1.86 and 1.81 clean jobs before, and takes 1.79, 1.88, 1.87 and 1.97.

**What is left.** A tiny job still takes about 100 KB of blocks, and 24 KB in Garage's tables. So 20 such jobs a second need 1.2 GB for blocks that are already deleted, and a longer run of this check would fill its disks. `docs/stores.md` says how to size them.
Not built: runs could share one blob for their replies, which saves PUTs but no bytes, and needs the collector to count references. Leaving replies out of marks altogether would lose them with the metadata store.

**Fixed since.** [Our Garage](../garage-transactions.md) frees a block 70 s after its blob is deleted, where it took 610. So those 20 jobs a second need about 150 MB for deleted blocks. Garage still keeps each deleted blob's rows for a day.
`a_deleted_blob_leaves_the_disks_within_five_minutes_and_its_twin_does_not`, in the lab's `stores` tests, holds the delay. We did not run the long check again.

**Tests.** `marks/weight.rs` in the lab counts each job's objects and bytes in virtual time. Without its pack, a job wrote 225 KB in 5.1 PUTs, and now writes 87 KB in 6.3. Two of those register its tenant's circuit.

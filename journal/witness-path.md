# The witness's path

**The problem.** A batch of 2^25 gates is a 1 GiB `.wtns` file, and a job's clock starts at its first
byte. Proving it on 256 workers should take a few seconds, so whatever happens between that byte and
the last durable slice could easily be most of the job. Papers leave this part untimed.

**The result.** For `rollup` at 2^25 it takes 0.34 s on etcd and S3, and 1.5 MB leaves the tenant.

## The three ways

All three are kept, because a tenant with only curl must be served. They share one slicer
(`crates/service/slicing`), so they store the same slices and find the same flaw.

- **coordinator:** the file is sent as it is. The leader spools it to disk, and slices and stores each
  chunk once the file has reached the chunk's last variable.
- **client:** the tenant slices on all its cores, and sends slices through the leader.
- **direct:** the same, with slices of 64 KiB or more PUT straight to S3.

Seconds from the call to the acknowledgement, as median (fastest to slowest) of 4 to 7 runs, the ways
taking turns, with no workers. Everything ran on one shared 32-core machine with one disk, at a load
of 28 to 40 (our own included), over loopback. So **no link is the limit here**, and S3 is three
Garage nodes on that one disk.

```sh
cargo build --release -p shardproof -p shardproof-lab --bins --examples
target/release/examples/uploads --dir DIR --srs SRS --batches GENERATED [--coordinators 3] [--log-chunk 17]
```

| circuit | chunks | stores | client | direct | coordinator |
|---|---|---|---|---|---|
| `rollup` 2^25 | 1,024 | embedded | **0.33** (0.27 to 0.43) | 0.33 (0.29 to 0.33) | 0.89 (0.84 to 0.94) |
| `rollup` 2^25 | 1,024 | etcd, S3 | **0.34** (0.30 to 0.43) | 0.33 (0.31 to 0.47) | 0.86 (0.81 to 0.98) |
| `random` 2^24 | 128 | embedded | 0.89 (0.87 to 1.09) | 0.91 (0.82 to 0.99) | 0.83 (0.77 to 1.14) |
| `random` 2^22 | 128 | etcd, S3 | 1.98 (1.39 to 2.15) | 1.72 (1.47 to 2.28) | 1.84 (1.36 to 1.89) |

`direct` is `client` when the store has no URLs or the slices are small, so in the first three rows the
two columns only show the noise. `random` on S3 is at 2^22 because three copies of every upload of 2^24
did not fit the disk.

| | the file | its slices | shards that the client keeps | CPU: client + leader, slicing here | slicing there |
|---|---|---|---|---|---|
| `rollup` 2^25 | 1,075 MB | 1.5 MB | 0.8 GiB | 3.5 + 0.3 s | 0.8 + 3.9 s |
| `random` 2^24 | 537 MB | 1,030 MB | 3.2 GiB | 9.8 + 3.7 s | 0.5 + 10.6 s |

**`client` was the default,** until the client [learned to choose](narrow-links.md). For a rollup it is 2.5 times faster on loopback, and sends 700 times less,
which on a real link is the whole difference: the file alone needs 8.6 s of a 1 Gbit/s link (computed,
not measured). It also takes 3.6 s of CPU a batch off the leader. The price is fetching the shards
once, 0.6 to 4.1 s here; `Client::prepare` does it ahead of the first batch.

**For `random` no way wins here,** because the disk decides: Garage takes about 130 MB/s. On real links
the bytes will. Wires that reach everywhere put a value in about two slices, so the *file* is the
smaller thing to send, and `direct` is the only way that keeps the bytes off the leader's link.
`direct` is not the default for them, since it gained nothing beyond the noise, and a frozen storage
node costs it a timeout of two seconds where the leader would just write to another node. Choosing
by circuit was not built: it needs figures from real links.

## The first bottleneck: a blob for each slice

The design had one blob for each chunk. A rollup's slice is about 1.4 KB, and Garage with synced writes
takes little over 100 objects a second whatever their size ([stores](stores.md)). So slices under 64 KiB are stored in
*packs*: an upload writes one at a time, holding all that arrived during the last write. Workers get
such slices from the leader, which keeps recent packs in memory.

`rollup` 2^25, `client`. The variant is the same code with the test for a small slice in
`intake/upload.rs` turned off, so it has no commit of its own. The machine was overloaded (50 to 90).

| | a blob for each slice | packs |
|---|---|---|
| etcd, S3 | 7.0 s (3.8 to 7.2), and one `direct` run of 32 s | 0.46 s and 0.76 s, in two series |
| embedded | 0.32 s, 1.6 s of the leader's CPU | 0.41 s, 0.5 s of the leader's CPU |

On a local disk the syncs run in parallel and packs save only CPU. On S3 the cost came twice: the run
with packs straight after the one without took 1.9 s, most likely because the collector was still
deleting those 12,000 objects.

**A wrong guess:** that this group commit would make a handful of packs. Where writes are quick it
made 139 to 489 an upload, and slices that trickle in over a slow link would each get their own. Now
packs after the eighth are 50 ms apart unless they are full. The first table is with that spacing.

## The second: memory that was already freed

Nothing holds a circuit or a witness, and transfers wait for an allowance. Even so the coordinator
peaked at 3.2 GiB on `random` 2^24. Hundreds of threads take turns at buffers of 8 to 30 MB, glibc
gives each thread a heap, and what one has freed no other can use. Chunks of 2^17, load 105 to 165:

| | peak after registering | after uploads | leader's CPU for a plain upload |
|---|---|---|---|
| as it was | 2,061 MiB | 3,211 MiB | 7.8 s |
| large buffers always mapped afresh (`MALLOC_MMAP_THRESHOLD_`) | 976 | 976 | 15.4 s |
| two heaps | 1,087 | 1,087 | 8.4 s |
| **four heaps** (`share_heaps`) | 1,192 | 1,192 | 10.2 s |

Four were chosen over two so that the core's thread shares its heap with fewer others; that benefit
was not measured. A later run with four, on a quieter machine, peaked at 1,438 MiB. Registering
`rollup` 2^25 peaks at 474 to 585 MiB and takes 9 s on the embedded stores. `random` 2^25 was not run.

## What is left

Slicing in the client is 100 ns of CPU a gate for `rollup`, with no peak in its profile: converting
values and checking gates on the kernels are about 60%, and reading, hashing and decoding shards most of the
rest. A cache of decoded shards was planned and not built, since it would cost the client over a
gigabyte to save a tenth of a second. A plain upload runs at about 1.2 GB/s, one connection into one file.

In one series of `random` 2^22 on S3, at a load over 110 and with a 16 MiB allowance in place of 128,
two runs took 18 and 41 s where the medians were 2.5 and 3.7 s. The logs were not kept and the cause is
not known. The smaller allowance was no clear gain otherwise, and was dropped.

## Resuming

Slices are the unit that survives. They are durable when answered for, and a new leader finds them
by listing the upload's folder and reading its packs, so the metadata store is written only twice an
upload: at the opening and at the acknowledgement.

A plain file resumes by offset from the spool, which is local and never synced. After a change of
leader it starts again from byte 0, and only storing is saved. A gate may read any earlier value, so
resuming there would mean putting the whole file in S3 as well: 1 GiB for each rollup batch, to spare
a resend on the rare failover, for a way that is not the default.

## What a full disk found

- The coordinator died when its *log* could not be written: the logger reported the failure to
  standard error, by a macro that panics. The test with a limit on file sizes caught it.
- On a real 20 MB tmpfs, 13 batches were acknowledged and 9 refused, and after a kill and more room
  exactly those 13 were published. But the refused uploads' spool files kept the disk full, and the
  metadata store with it. A spool whose write fails is now deleted at once.

## Reading a witness once

The client read a witness three times: to hash each piece, to take the fingerprints of its blocks, and to slice it. In a profile of 64 witnesses of `payments`, deriving and field arithmetic took about 55% of the CPU,
SipHash 5%, BLAKE3 4%, and copying from the page cache 6%. The fingerprints are now taken in the first pass, with foldhash. Each value that is used is still compared with that pass, so a file that changes is noticed.
For 16 such witnesses, `submit` took 1.85, 1.62 and 1.38 core-seconds at 80150ee, and 1.62, 1.63 and 0.93 after this, in turn on an overloaded machine. The later version also compares each value with the modulus.
The gain is within the noise. Most of what is left is in deriving values.

## Slicing quintic rows

With the quintic layout, over half of slicing was the check of the kept constraints. The gates took 15%, and deriving values 12%.
These are milliseconds for one witness of `payments` on one thread, with shards decoded beforehand. Each row adds one change, and each cell is the range of three runs. The machine was busy, which makes a run up to twice as long.

| | AVX-512 IFMA | AVX2 | portable |
|---|---|---|---|
| Before | 60 to 61 (48 in other runs) | 54 to 75 | 76 to 77 |
| Kept constraints decoded into flat lists, and checked a vector at a time | 30 to 52 | 68 to 86 | 79 to 122 |
| Blocks of a fixed size in the comparison with fingerprints | 29 to 46 | 49 to 72 | 75 to 77 |
| **No gates checked, and only what travels derived** | **17 to 19** | **28 to 46** | **31 to 32** |

The slices were the same bytes. Vectors gained only with IFMA, and may cost a little without it.

**A wrong guess:** that vectors which mix units with other coefficients waste their products. Grouping constraints by their units, together with overlapping two chunks, changed neither CPU nor wall time.
It is commit 9546a71, which was then reverted.

**The gates follow from the kept constraints,** which the converter checks. If it were wrong, a worker would refuse the slice or the proof would fail. So we lose an early message about a bug of ours, and no safety.

A small circuit keeps all its constraints in two or three chunks, so the client now gives a chunk a thread for each four witnesses. That was not measured by itself.

This is `submit` on eight cores, for 32 witnesses and 34.6 million gates, until a coordinator with no workers acknowledged them. Both versions ran in turn, three times each, on a shared machine.

| | before | after |
|---|---|---|
| IFMA | 1.00 to 1.08 s, and 3.0 core-seconds | 0.67 to 0.73 s, and 1.6 core-seconds |
| AVX2 | 1.05 to 1.20 s, and 3.8 core-seconds | 0.69 to 0.73 s, and 2.0 core-seconds |

**The aim of 0.6 s is missed, and that of 3 core-seconds depends on the machine.** [Another one](calculators.md#through-the-service) took 1.4 s and 5.3 core-seconds. There 24 workers began to prove on the same cores meanwhile, but we did not find out how much that explains.
One witness of that size was not timed.

A seventh of the CPU decodes the same constraints again for each witness, and sharing that is the next thing to try.
The first pass over the files, which takes the fingerprints, still ends before slicing begins.

## Sixteen witnesses on eight cores

In [the target's run](the-target.md), slicing and upload took 1.3 s of a median batch, and much more for `sha256`. The busiest tenants' machine would need six of its eight cores.

**The roofline.** A batch of `payments` is 630 MB, with 20 million constraints of about 1.2 products each. Reading it three times at 10 GB/s takes 0.2 core-seconds, and the products about 0.4 with AVX2.
`sha256` is 1,030 MB, with about 170 million terms on bits: 0.3 and 0.2 core-seconds. These are estimates. We were 8 and 30 times above them.

| found | change | alone |
|---|---|---|
| Constraints on bits took field products. | Try each over the integers first. Only an equality counts, and the field decides the rest. | Nothing, because of the next row. |
| Half of `sha256`'s terms lay before the run's window. Each was read and fingerprinted again, and took the slow path. | Copy wires in pages of 32, when first read. | With the first, third and fourth rows, 8.9 to 4.5 core-seconds for `sha256` and 2.3 to 1.7 for `payments`. Those are the best of three on a busy machine, with AVX2. |
| Each witness worked out again which variables a shard needs. | Do that once for a shard. | Those functions were 3 to 4% of the profile. The time was within the noise. |
| Partial sums evaluated the whole gate. | Leave out fixed columns that none of their rows use. | About 40% of deriving, in two profiles of `sha256`. |
| The first pass took BLAKE3 as well as fingerprints. | Compare pieces by their fingerprints, as slicing does. | 2 to 3% of the profile. |
| A chunk held four cores while one decoded its shard. | A small chunk's four threads count as one. | See below. |

This is `submit` on eight cores of a quiet EPYC with AVX2, for 16 witnesses and 2^25 gates in chunks of 2^13 rows, until a coordinator on the same machine acknowledged them. Its store was in memory, and its worker was stopped.
The versions ran in turn, three times, with four batches each time. The slices are the same bytes.

| median, and range | `payments`, s | core-seconds | `sha256`, s | core-seconds |
|---|---|---|---|---|
| 321f40f6 | 1.12 (0.94 to 1.29) | 4.9 (4.1 to 5.4) | 3.2 (2.6 to 3.5) | 15.3 (11.9 to 16.5) |
| All but the last change | 0.67 to 1.25 | 2.7 to 4.6 | 1.42 to 2.01 | 5.6 to 7.9 |
| Two threads count as one | 0.51 to 0.82 | 2.7 to 4.3 | 1.04 to 1.33 | 6.2 to 7.6 |
| **Four do** | **0.53** (0.46 to 0.72) | **3.2** (2.8 to 4.4) | **1.07** (0.89 to 1.17) | **7.2** (5.9 to 7.9) |

So `payments` meets 0.6 s in the median and just misses 3 core-seconds. `sha256` misses both. The last row lets a tenant hold four times as many small chunks in memory, which we did not measure. A coordinator's threads are as before.

**What is left** is five and fourteen times the roofline. A quarter to a third is finding each term's value and coefficient, which is the same for all witnesses. [A vector with one witness in each lane](witnesses-abreast.md) now shares that, and the decoding of the constraints, which is 7 to 10%.

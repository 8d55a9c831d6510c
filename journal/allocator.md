# Memory that is free and not given back

**Problem.** In the [soak](soak.md) the leader's memory crept by 5 to 7% a quarter, while the bytes in use stayed near 18 MiB in heaps of 64 to 73.
The C library's allocator was also a visible part of the leader's profile at [1,000 workers](leader-cost.md).

## Another allocator

One binary is every role, so mimalloc would serve workers as well. One run each, 2^20 gates on 8 workers, on a busy machine:

| | glibc | mimalloc |
|---|---:|---:|
| `one-chunk`: peak of a worker, MiB | 115 | 145 |
| peak of the coordinator, MiB | 860 | 1,241 |
| worker CPU a gate, µs | 6.7 | 6.9 |
| `cpu-random`: the same three | 124; 701; 7.8 | 131; 879; 8.1 |

It raised every peak and saved no time, so it was dropped. It was one dependency and a `#[global_allocator]` line, and was not committed.
Giving it [only a coordinator's small blocks](bare-sources.md#mimalloc-for-small-blocks-lost) raised the peak too.

## Trimming

The coordinator now calls `malloc_trim` every 15 s (b3496ac), which returns free pages from the middle of a heap too. It does not
lower the peak within a job. [operations.md](../docs/operations.md#what-levels-off) has the soak with it.

## jemalloc for small blocks

**The problem came back at full size.** A coordinator shares four of glibc's heaps among all its threads, to keep its memory down. On [the taped load](taped-load.md), `malloc` and its helpers were 12% of a flat profile. Worse, the core thread sleeps on their locks, and every run waits for that thread.

These are taped workers on 32 cores of an AMD EPYC, with 15 batches offered a second and the coordinators on 16 cores. Each pair is one run after the other, and every proof verified.

| glibc, and then the other | core thread, ms a job | coordinators' CPU, ms a job | proofs a second | a coordinator's peak, MiB |
|---|---|---|---|---|
| **jemalloc for everything,** preloaded; three cells | 88, 60 | 972, 895 | 8.3, 7.3 | 875, 1,167 |
| The same with stragglers, liars and churn | 108, 56 | 1,183, 889 | 7.2, 8.4 | 901, 1,231 |
| One cell | 123, 60 | 1,132, 805 | 4.2, 4.3 | 1,604, 2,103 |
| **jemalloc up to 32 KiB;** three cells, with those faults | 106, 59 | 1,009, 888 | 10.3, 10.8 | 875, 1,274 |
| One cell | 121, 48 | 1,083, 767 | 5.3, 11.8 | 1,564, 2,031 |

The first three pairs had [a rig that took the disk from the stores](taped-load.md#what-went-wrong), so their rates say little. In the last pair the host withheld 13% of the CPU from glibc's run, and 3% from the other, so the rate has not surely doubled. The core's time fell by 32 to 60% in all five.

**We chose the split by size,** for every role. It gains as much as jemalloc for everything. Large buffers stay on glibc, where workers' heaps are tuned, and where the limits on a compiler's and a judge's memory were set. It costs 40 lines of `unsafe`, and the build now needs `make`.

**We guessed that the split would keep the peaks, and it did not.** An overloaded coordinator's is 30 to 46% higher either way. So the extra is in small blocks, probably in jemalloc's four arenas for each core, which keep free pages for ten seconds. Fewer arenas and a shorter decay are the next things to try. The trimming thread now purges those arenas too. That came after these runs, and the soak has not been repeated.

With real proving of 2^19 gates on three workers, one run each, a worker peaked at 149 MiB for 507f417b's 147. The coordinator, which also made the keys, peaked at 632 for 491. Hives of 50 taped workers had the new allocator in all the later runs, and peaked at 177 to 245 MiB. In the earlier ones, on glibc, they peaked at 144 to 211.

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

# What a worker spends beyond the chunk function

The chunk function alone took 4.1 µs a gate (`random`, 2^17), but workers took 6.3, and peaked at 266 MiB where one chunk needs 91.
The machine's load average was between 60 and 150 throughout.

## CPU

We suspected hashing, TLS and slices written to disk. A profile of eight workers without hedging, at 6.9 µs a gate, says otherwise:

| the program's own code, nearly all arithmetic | the kernel, mostly fresh pages | libc | of the first: BLAKE3 | TLS |
|---|---|---|---|---|
| 86% | 11% | 3% | 0.7% | 0.2% |

So most of the gap is the same arithmetic running slower on a full machine. What can be removed is page faults. Six settings of glibc's allocator ran
side by side, twice each, on one worker with one chunk of 2^17 and 16 jobs:

| | µs a gate | peak MiB |
|---|---|---|
| default | 5.07; 5.44 | 122; 123 |
| huge pages | 4.91; 5.47 | 125; 133 |
| keep freed memory | 5.07; 5.09 | 119; 128 |
| keep it, with huge pages | 4.94; 4.96 | 134; 134 |
| **keep it, in one heap** | **4.84; 4.99** | **96; 98** |
| keep it, in one heap, with huge pages | 4.97; 5.02 | 99; 100 |

The gain in time, about 6%, is near the noise, and that in memory is clear. A worker now keeps freed memory, in one heap for each proving
thread. Workers with several threads were not measured.

## Memory

A worker kept the decoded keys of every chunk that it had seen, 45 MiB each, though decoding costs about a twentieth of a chunk's work.

- Dropping keys when their run ends would make every worker pay that twentieth in every job.
- A smaller limit would hurt workers that really hold many chunks.
- A timeout would not lower the peak while jobs follow each other closely.

So keys that no chunk is using go when others must be decoded, unless 3 of the worker's last 32 runs used them. A worker that keeps its chunks never
decodes twice, and one that takes turns among up to ten sets decodes each three times. Beyond ten it may decode every time.

## Afterwards

One run each of `scripts/figures`. Hedging and placement improved at the same time, so not all of the change is from the above.

| | µs a gate before | after | yardsticks | aim | worker's peak MiB |
|---|---|---|---|---|---|
| `one-chunk` | 6.3 | 6.1 | 0.83 | | 132 (was 266; aim 160) |
| `cpu-random` | 7.6 | 6.9 | 1.20 | 1.25 | 193 |
| `cpu-bits` | | 3.5 | 0.58 | 0.7 | 127 |
| `cpu-portable`, 2 jobs | | 30.8 | **5.7** | 5 | 114 |
| the same without hedging | | 26.8 | 4.7 | 5 | 140 |

The yardstick itself ranged from 5.4 to 7.4 µs over these runs. In the last, 96% of the workers' time was in the program's own code.

`keygen` and `prove` at 2^27 gates have **not been run**: the setup and its copy among the keys take 32 GiB, and the disk could not spare that.

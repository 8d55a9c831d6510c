# Where does the suite's time go?

From cold it took 41.5 minutes on 32 cores, and should take under 40. Cargo runs the test programs one after another, so a program that leaves the machine idle costs all of its time.

| program | what it waited for | change | before | after |
|---|---|---|---|---|
| `crash_points` | Up to 130 crashes in a row. After each, the new leader gives the frozen workers 3 s to report. | Three clusters share each test's crash points. | 485 and 501 s | 193 s, and 233 s beside a build |
| `evm` | One test gave hundreds of verifiers to one process of the Solidity compiler. | Up to eight processes. | 165 and 166 s | 106 s |

Each figure is one run, and those after the change are from a machine with a load of 60 to 150. Every point still gets its crash, and every assertion is made on each cluster. One store now lives through a third as many crashes.

## Tests side by side

`cargo nextest` now runs the tests of all programs at once, each in its own process. Three things went wrong on the way. The first two runs shared the machine with many builds.

| what happened | change |
|---|---|
| `crash_points` and `damage` ran 70 clusters on one disk. Syncs stalled, Garage answered 503, and the fault campaign and the dashboard's test failed. | Those two keep their files in `/dev/shm`. They kill processes and never cut the power. |
| Syncs stalled again for three minutes, just after gigabytes were deleted from a disk that is mounted with `discard`. A benchmark scenario failed. We did not confirm that cause. | None. |
| A restarted `up` found etcd's port taken. A claim on a block of ports ends with its process, and far more processes now claim blocks. | Tests that restart `up` run alone. |

The builds of earlier commits take 25 CPU-minutes each, and are now kept for every checkout. Checking the planted bugs took about 20 s for each of 13, on one core; incrementally, all take three minutes.
That check and the doctests, which take 90 s, still run while the other cores are idle.

## The edit loop

Optimizing the command line's tests costs most: `api` alone took over 400 CPU-seconds. Unoptimized, it takes 90 together with the library and both binaries.
Incremental release builds helped little: a change of six lines in the coordinator still took 104 s to reach the workspace's unit tests.

So the `dev` profile leaves the service's crates unoptimized, and keeps optimizing the arithmetic. After a change to `core.rs`, `scripts/quick coordinator` builds in 14 s.
Its unit tests then take 10 s, and its tests of the core 48 s. That is one run, at a load of 80 on 32 cores. `scripts/test` still tests the release build, since that is what is deployed.

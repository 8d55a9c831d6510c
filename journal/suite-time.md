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

After [the crates were split](crate-split.md), we timed `scripts/quick coordinator` again at 4b3017b. Each is one run, at a load of 170 to 220 on 32 cores.

| after adding a function to | until the unit tests have passed | until all the crate's tests have |
|---|---:|---:|
| the coordinator's `driver.rs` | 8 s | 48 s |
| `state`'s `core.rs` | 12 s | 65 s |

## The two tails

CI took 1,052 s on 32 cores, and should take 900. We studied a run that shared its machine, in which the builds took 630 s and the main run of tests 687 s.

**The tests.** For the last 190 s, at most four ran. We replayed their recorded times through a model of the runner's queue, which gives that run's 687 s exactly. It assumes that a test's time does not depend on its neighbours.

| order | the model's time |
|---|---:|
| as it was | 687 s |
| the dashboard's test no longer runs alone | 668 s |
| the longest computations start first | 539 s |
| all tests without servers start last | 644 s |
| the first two changes, and SeaweedFS's test of 153 s starts first too | 504 s |

We made the first two changes, for the simulations alone. They have no real clock and run at the lowest priority, so no test on real processes starts earlier or meets more competition.
Moving SeaweedFS beside the 70 clusters of the crash tests was not worth about 15 s. The first run of 23 s, on etcd 3.4, stays apart because the main run begins with the tests that must be alone.

**The builds.** The workspace's ends in one chain: Cranelift, the calculator, the lab, the commands and their tests. Cranelift was done only after 387 s, since it competed with the other builds, and the last 60 s had no other build left.
Now the checks with no such chain run at the lowest priority. What that gains was not measured by itself. Sharing one folder among the checks was not tried: each has other features, and they would wait for one lock.

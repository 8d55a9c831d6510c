# Losing a coordinator, and then a store's member, under load

**The problem.** The [target](the-target.md) loses both at its peak, and neither had been tried under load with several cells. A killed coordinator had cost its cell [either 2.9 s or 5.75 s](lending.md#on-real-processes).

## Runs

`bench --network loopback --coordinators 6 --cells 6 --workers 24 --gates 2^13 --chunk-size 2^11 --scheme powers --tenants 6 --rate 5 --even --jobs 250 --slicing client`, with `--cell-stores` giving cells 3 to 5 a second etcd and Garage.
We sent one coordinator a signal after 10 s. After 25 s that etcd's leader and a node of that Garage got the same. None came back. There was one run of each, on 32 cores with a load of 120 to 280, so the jobs' times are noisy.

| | until the next term | slowest job: before | around the coordinator's loss | after the member's |
|---|---:|---:|---:|---:|
| a4579d19, frozen | 2.2 s | 1.2 s | 3.0 s | 3.3 s |
| a4579d19, killed | 2.2 s | 1.2 s | 3.0 s | 1.7 s, and 3.3 s some 15 s later |
| With both changes below, killed | 1.1 s | 5.8 s | 5.4 s | 12.8 s |

Every job ended. The last run had an unoptimized command line, ran beside our tests, and had a growing backlog before any fault, so only its first column compares.
We changed nothing for the store. A frozen node is passed over within 0.4 s, and a worker gives up a download after 3 s. These jobs are too small to fill Garage's buffer for a lost node.

## The 5.75 s

The benchmark starts its victim again at once. That coordinator leads no cell, so it deferred least at the election. But it has not followed the marks, so its term begins with a hearing of 3 s. We found this by reading, and it fits both times.
A cold candidate now waits 600 ms longer. When all are cold, as after a whole restart, that is the price.

## The two seconds

| option | |
|---|---|
| A shorter wait for the pulse | An overloaded leader, or a slow disk of etcd, would end terms just when that hurts most. Not built. |
| Workers report that their leader is gone | They are not trusted. Not built. |
| **Try the leader's port** | The kernel accepts connections for an overloaded process too. So a port that refuses, or is silent for 300 ms, shows that the process or the machine is gone. |

A candidate tries the port once the pulse has stood still for 500 ms, and only if it reached that port earlier in the term. A mistake costs one election, since terms are fenced as before.
A frozen process still costs two seconds. A machine that is gone should cost 0.1 s more than a killed process, which we did not measure.

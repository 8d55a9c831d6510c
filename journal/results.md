# Results

`scripts/results` generates this page from [the records](../results/compare) of `scripts/compare`; do not edit it.
[The benchmark](../docs/benchmark.md) explains the runs. Commits took turns on the same machines, so compare within a table.

Times are seconds from a batch's first byte until its proof is fetched. **T** is the median clean job of the same run, and
**CPU** the workers' core-seconds for a job. A cell has a figure for each repeat. Each drawing shows a median job and a slowest one.

## Full size

`payments`, 33.2 million gates, 128 workers, network `real`, 2027-01-05: separate machines: 128 of two cores, of which the slowest 15% use no AVX-512; three coordinators, and etcd and Garage on three more.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backlog | e342fde | 30 of 30 | 4.5, 4.4, 4.2 | 13.0, 12.5, 12.9 | 17.6, 17.4, 17.2 | 3.9, 4.0, 4.1 | 158, 159, 159 | first proof 5.0, 5.3, 5.1 |
| eight-witnesses | e342fde | 5 of 5 | 2.9 | 2.9 | 3.4 | 1.2 | 70 | `payments`, 32.8 million gates, 128 workers, network `real` |
| backlog, while another circuit is registered | e342fde | 10 of 10 | 7.1 | 15.7 | 24.0 | 3.4 | 174 |  |

![Where the time went](results/1-full-size.svg)

## Two lanes

`payments`, 8.2 million gates, 32 workers, network `real`, 2027-01-05: separate machines: 32 of two cores, three coordinators, and etcd and Garage on three more.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backlog | e342fde | 30 of 30 | 2.8, 2.8, 2.7 | 9.6, 9.9, 9.4 | 12.6, 13.5, 13.7 | 4.5, 4.9, 5.0 | 39, 41, 41 | first proof 4.4, 3.9, 4.5 |
| backlog | 9a609b1 | 30 of 30 | 2.7, 2.9, 3.1 | 10.5, 10.5, 10.8 | 13.3, 13.5, 13.9 | 4.9, 4.7, 4.5 | 39, 40, 42 | first proof 5.2, 5.9, 5.1 |
| backlog | b28f2c6 | 30 of 30 | 4.7, 5.3, 5.7 | 27.7, 27.3, 29.6 | 28.5, 27.3, 30.9 | 6.1, 5.2, 5.4 | 41, 39, 39 | first proof 23.8, 25.5, 29.6 |

![Where the time went](results/2-two-lanes.svg)

## Attacks on one machine

`payments`, 4.1 million gates, 24 workers, network `internet`, 2027-01-05: one machine of 32 cores. The runs of 9a609b1 had it alone or two at a time; those of e342fde shared it with a second run and with the simulator, at a load of 10 to 60, so compare their ratios only.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| garbage | 9a609b1 | 6 of 6 | 2.5 | 2.6 | 4.4 | 1.7 | 20 | 2 convicted; up to 2 attempts |
| garbage | e342fde | 6 of 6 | 4.2 | 4.4 | 7.4 | 1.8 | 29 | 2 convicted; up to 2 attempts |
| false-opening | 9a609b1 | 6 of 6 | 2.6 | 2.7 | 3.1 | 1.2 | 17 | 2 convicted; up to 2 attempts |
| false-opening | e342fde | 6 of 6 | 4.0 | 3.9 | 5.8 | 1.5 | 25 | 2 convicted; up to 2 attempts |
| burst | 9a609b1 | 24 of 24 | 2.9 | 16.9 | 26.8 | 9.3 | 17 | first proof 4.9 |
| burst | e342fde | 24 of 24 | 4.8 | 31.3 | 51.2 | 10.6 | 25 | first proof 9.6 |
| spoilers | 9a609b1 | 20 of 20 | 2.6 | 4.9 | 9.3 | 3.6 | 30 | last third / first third 1.0; 26 convicted; up to 6 attempts; attackers gave 1% of the answers |
| spoilers | e342fde | 20 of 20 | 3.8 | 6.3 | 11.8 | 3.1 | 42 | last third / first third 0.8; 26 convicted; up to 6 attempts; attackers gave 0% of the answers |
| sleepers | 9a609b1 | 20 of 20 | 2.6 | 4.8 | 10.0 | 3.8 | 28 | last third / first third 1.3; 23 convicted; up to 6 attempts; attackers gave 1% of the answers |
| sleepers | e342fde | 20 of 20 | 3.2 | 5.9 | 11.8 | 3.6 | 40 | last third / first third 1.0; 22 convicted; up to 6 attempts; attackers gave 2% of the answers |
| rejoin | 9a609b1 | 20 of 20 | 2.8 | 3.1 | 3.5 | 1.3 | 16 | last third / first third 1.0; attackers gave 0% of the answers |
| rejoin | e342fde | 20 of 20 | 4.3 | 4.9 | 5.6 | 1.3 | 25 | last third / first third 1.1; attackers gave 0% of the answers |
| staircase | 9a609b1 | 20 of 20 | 2.9 | 3.2 | 6.1 | 2.1 | 16 | last third / first third 0.9; attackers gave 10% of the answers |
| staircase | e342fde | 20 of 20 | 4.4 | 5.0 | 7.1 | 1.6 | 26 | last third / first third 1.0; attackers gave 12% of the answers |
| crowd | 9a609b1 | 20 of 20 | 2.7 | 2.7 | 2.9 | 1.1 | 17 | last third / first third 0.9 |
| crowd | e342fde | 20 of 20 | 3.7 | 4.9 | 7.5 | 2.0 | 26 | last third / first third 1.4 |
| claims | 9a609b1 | 20 of 20 | 2.8 | 3.1 | 3.5 | 1.2 | 17 | last third / first third 1.0; attackers gave 0% of the answers |
| claims | e342fde | 20 of 20 | 3.7 | 3.9 | 4.3 | 1.2 | 23 | last third / first third 0.9; attackers gave 0% of the answers |
| hog | 9a609b1 | 20 of 20 | 2.7 | 3.2 | 3.6 | 1.4 | 18 | last third / first third 1.0; attackers gave 0% of the answers |
| hog | e342fde | 20 of 20 | 3.1 | 4.2 | 4.6 | 1.5 | 24 | last third / first third 0.9; attackers gave 0% of the answers |
| mute | 9a609b1 | 20 of 20 | 2.7 | 4.5 | 5.8 | 2.2 | 17 | last third / first third 1.1; attackers gave 1% of the answers |
| mute | e342fde | 20 of 20 | 3.3 | 5.1 | 6.8 | 2.1 | 24 | last third / first third 0.9; attackers gave 0% of the answers |
| understated | 9a609b1 | 20 of 20 | 2.9 | 2.9 | 3.2 | 1.1 | 17 | last third / first third 1.0; attackers gave 25% of the answers |
| understated | e342fde | 20 of 20 | 6.5 | 6.4 | 11.5 | 1.8 | 25 | last third / first third 1.0; attackers gave 17% of the answers |
| anchor | 9a609b1 | 20 of 20 | 4.1 | 3.5 | 4.7 | 1.1 | 20 | last third / first third 0.8; attackers gave 6% of the answers |
| anchor | e342fde | 20 of 20 | 7.4 | 6.1 | 7.3 | 1.0 | 30 | last third / first third 0.9; attackers gave 5% of the answers |
| ring | 9a609b1 | 20 of 20 | 2.9 | 3.3 | 4.4 | 1.5 | 18 | last third / first third 0.9; 20 convicted; up to 1 attempts; attackers gave 0% of the answers |
| ring | e342fde | 20 of 20 | 3.2 | 5.1 | 7.5 | 2.4 | 26 | last third / first third 1.3; 31 convicted; up to 1 attempts; attackers gave 0% of the answers |
| false-wires | e342fde | 6 of 6 | 4.1 | 4.6 | 7.7 | 1.9 | 32 | 2 convicted; up to 2 attempts |
| stale | e342fde | 6 of 6 | 4.1 | 4.7 | 8.1 | 2.0 | 33 | 2 convicted; up to 2 attempts |
| market | e342fde | 300 of 300 | 1.4 | 10.1 | 19.9 | 14.4 | 8 | `payments`, 0.8 million gates, 24 workers, network `internet`; p99 18.1; an ideal queue's 3.7; 52 convicted; up to 2 attempts |
| crash | e342fde | 20 of 20 | 4.0 | 4.9 | 7.0 | 1.8 | 25 | last third / first third 0.9 |

![Where the time went](results/3-attacks-on-one-machine.svg)

## Full size before two lanes

`payments`, 33.2 million gates, 128 workers, network `real`, 2027-01-05: separate machines: 128 of two cores, three coordinators, and etcd and Garage on three more.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clean | 880fe85 | 15 of 15 | 4.2, 4.1, 4.3 | 4.2, 4.1, 4.3 | 4.4, 4.4, 4.8 | 1.0, 1.1, 1.1 | 136, 134, 134 | 1.5, 1.3, 1.0% of requests were hedges |
| clean | b28f2c6 | 9 of 9 | 7.2, 8.7, 9.9 | 7.2, 8.7, 9.9 | 7.9, 12.7, 10.1 | 1.1, 1.5, 1.0 | 132, 136, 135 | 0.2, 0.3, 0.4% of requests were hedges |
| backlog | 880fe85 | 30 of 30 | 4.3, 4.9, 4.7 | 13.6, 13.7, 13.3 | 17.7, 17.4, 16.4 | 4.1, 3.5, 3.5 | 140, 138, 143 | first proof 7.1, 6.6, 7.8 |
| backlog | b28f2c6 | 10 of 10 | 6.6 | 52.0 | 64.0 | 9.8 | 131 | first proof 52.0 |
| eight-witnesses | 880fe85 | 9 of 9 | 2.6, 2.7, 3.0 | 2.6, 2.7, 3.0 | 2.6, 2.7, 3.0 | 1.0, 1.0, 1.0 | 68, 69, 67 | `payments`, 32.8 million gates, 128 workers, network `real` |
| market | 880fe85 | 300 of 300 | 4.2 | 6.9 | 23.7 | 5.7 | 146 | 42 convicted; up to 2 attempts |
| staircase | 531e981 | 8 of 8 | 4.2 | 5.0 | 6.3 | 1.5 | 130 |  |
| sleepers | a016ee2 | 5 of 5 | 3.8 | 26.1 | 27.4 | 7.2 | 484 | 39 convicted; up to 11 attempts |
| 2^28, with a straggler and a liar | 531e981 | 3 of 3 | 16.2 | 16.8 | 19.6 | 1.2 | 599 | `payments`, 265.3 million gates, 128 workers, network `real`; 4 convicted; up to 2 attempts |

![Where the time went](results/4-full-size-before-two-lanes.svg)

## Placement under churn

`payments`, 33.2 million gates, 128 workers, network `real`, 2027-01-05: separate machines: 128 of two cores, three coordinators, and etcd and Garage on three more; 0.33 jobs a second.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| market | before | 45 of 45 | 3.8 | 10.3 | 29.8 | 7.8 | 153 | 7 convicted; up to 2 attempts |
| market | a016ee2 | 45 of 45 | 3.9 | 7.8 | 16.8 | 4.4 | 142 | 7 convicted; up to 2 attempts |

![Where the time went](results/5-placement-under-churn.svg)

## Before the rewrite

`payments`, 8.2 million gates, 32 workers, network `real`, 2027-01-05: separate two-core machines, with etcd and Garage on three more.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clean | b28f2c6 | 10 of 10 | 6.6, 7.0 | 6.6, 7.0 | 6.7, 7.3 | 1.0, 1.1 | 45, 45 | 0.7, 0.5% of requests were hedges |
| clean | 7abaf52 | 10 of 10 | 7.0, 7.2 | 7.0, 7.2 | 8.7, 7.6 | 1.2, 1.0 | 49, 48 | 2.6, 2.4% of requests were hedges |
| backlog | b28f2c6 | 10 of 10 | 6.5, 8.8 | 25.9, 20.7 | 28.6, 22.4 | 4.4, 2.5 | 47, 45 | first proof 24.8, 18.7 |
| backlog | 7abaf52 | 10 of 10 | 7.1, 7.3 | 20.6, 19.0 | 25.0, 22.1 | 3.5, 3.0 | 50, 48 | first proof 12.9, 12.9 |
| eight-witnesses | 7abaf52 | 3 of 3 | 21.1 | 21.1 | 25.4 | 1.2 | 28 | `payments`, 6.6 million gates, 32 workers, network `real` |
| spoilers | b28f2c6 | 1 of 1 | 6.7 | 28.2 | 28.2 | 4.2 | 137 | `payments`, 8.2 million gates, 40 workers, network `real`; 7 convicted; up to 4 attempts |
| spoilers | 7abaf52 | 1 of 1 | 7.1 | 39.3 | 39.3 | 5.5 | 168 | `payments`, 8.2 million gates, 40 workers, network `real`; 6 convicted; up to 4 attempts |

![Where the time went](results/6-before-the-rewrite.svg)

## Attacks before the rewrite

`payments`, 4.1 million gates, 24 workers, network `internet`, 2027-01-05: each run on one machine of 8 cores.

| run | commit | verified | T | median | slowest | slowest / T | CPU |  |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rejoin | 7abaf52 | 8 of 8 | 4.2 | 3.8 | 5.4 | 1.3 | 19 | attackers gave 0% of the answers |
| staircase | 7abaf52 | 8 of 8 | 4.3 | 4.4 | 5.5 | 1.3 | 19 | attackers gave 8% of the answers |
| understated | 7abaf52 | 8 of 8 | 4.5 | 4.4 | 5.3 | 1.2 | 21 | attackers gave 23% of the answers |
| claims | 7abaf52 | 0 of 0 |  |  |  |  |  | **bench gave no report, and exit code 2** |
| ring | 7abaf52 | 8 of 8 | 4.5 | 17.5 | 19.2 | 4.3 | 22 | 8 convicted; up to 1 attempts; attackers gave 41% of the answers |
| crowd | 7abaf52 | 0 of 3 |  |  |  |  |  | **3 failed, or passed the deadline** |
| hog | 7abaf52 | 2 of 3 | 4.7 | 9.7 | 14.0 | 3.0 | 26 | attackers gave 0% of the answers; **1 failed, or passed the deadline** |
| mute | 7abaf52 | 8 of 8 | 4.6 | 6.8 | 15.5 | 3.3 | 21 | attackers gave 2% of the answers |
| crash | 7abaf52 | 8 of 8 | 4.4 | 5.8 | 6.1 | 1.4 | 21 |  |
| spoilers | 7abaf52 | 8 of 8 | 4.1 | 6.6 | 26.4 | 6.4 | 35 | 12 convicted; up to 3 attempts; attackers gave 2% of the answers |
| sleepers | 7abaf52 | 8 of 8 | 4.4 | 4.0 | 22.9 | 5.3 | 38 | 14 convicted; up to 4 attempts; attackers gave 1% of the answers |
| anchor | 7abaf52 | 8 of 8 | 6.5 | 7.0 | 8.0 | 1.2 | 26 | attackers gave 7% of the answers |
| false-opening | 7abaf52 | 6 of 6 | 4.4 | 4.5 | 6.5 | 1.5 | 21 | 2 convicted; up to 2 attempts |
| garbage | 7abaf52 | 6 of 6 | 4.3 | 4.0 | 7.7 | 1.8 | 22 | 2 convicted; up to 2 attempts |
| burst | 7abaf52 | 24 of 24 | 3.8 | 67.1 | 67.1 | 17.8 | 19 | first proof 67.0 |
| anchor-small-fleet | 7abaf52 | 7 of 8 | 3.3 | 2.8 | 4.9 | 1.5 | 14 | `random`, 1.0 million gates, 6 workers, network `loopback`; attackers gave 0% of the answers; **1 failed, or passed the deadline** |
| anchor-third | 7abaf52 | 12 of 12 | 5.9 | 7.1 | 8.9 | 1.5 | 24 | last third / first third 0.8; attackers gave 36% of the answers |

![Where the time went](results/7-attacks-before-the-rewrite.svg)

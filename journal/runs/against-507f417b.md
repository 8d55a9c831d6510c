# Against 507f417b and the first version, through the service

**The problem.** The changes since 507f417b had been timed in parts, mostly with taped workers or on a busy machine. Nothing showed what a tenant gains from them together, with real workers and faults.

Old and new ran in turn, the old first, on two fresh machines. Each had 32 cores of an AMD EPYC of family 25, model 1 (Zen 3), **without IFMA**, and 128 GiB. All were release builds. etcd and Garage had fsync, and each commit had its own patch of Garage.
The first machine ran f97e3dda. The second ran b7e06f56, whose programs differ only in one count of the taped load. Both are called *new*. Every proof of every run verified, and blame was exact. No change was switched off by itself.

**The first machine's host withheld up to 26% of the CPU during the first seed.** Those runs are marked *starved*. They used up the time for the small batches, which therefore ran on the second machine, as did that seed's market once more.

## A market from JSON inputs

A batch is eight inputs of eight payments, which make 973,064 rows in 15 chunks. One of eight tenants sends half. Each run has 36 batches, 36 stragglers, 87 killed workers, seven liars and a killed leader, on the imitated internet. The new lab drove both sides.
507f417b proved a backlog of 20 under that scenario at 0.69 a second, which set the rate.

```
shardproof-lab bench --binaries DIR --from-inputs --kind payments --gates 2^23 --witnesses 8 --scheme powers --chunk-size 2^13 \
    --workers 24 --scenario market --coordinators 3 --warmups 2 --clean-jobs 1 --yardstick-runs 0 \
    --rate 0.6 --jobs 36 --kill-leader-at-s 25 --seed SEED
```

The seeds are 1045806653, on the second machine, and the next two, on the first. CPU is in core-seconds a batch. The tenants' is that of each timed `submit`, by the shell's `time`, so it leaves out the one trace.

| each seed, in order | 507f417b | new | starved: 507f417b | new |
|---|---|---|---|---|
| From due to fetched: the median, s | 7.4; 7.4; 14.7 | **4.4; 4.1; 9.8** | 17.5 | 16.4 |
| 90% within | 11.7; 9.4; 19.4 | 7.6; 5.9; 18.6 | 25.5 | **27.3** |
| The slowest | 25.0; 18.0; 22.3 | 8.7; 8.0; 21.2 | 28.2 | **30.3** |
| One job without faults | 3.8; 4.2; 3.4 | 1.8; 1.8; 2.0 | 4.9 | 2.0 |
| Until the acknowledgement: the median | 1.08; 1.04; 1.12 | 0.54; 0.54; 0.58 | 3.06 | 3.05 |
| The longest time with no proof, gaps between arrivals included | 6.9; 11.8; 7.3 | 7.0; 9.8; 8.6 | 7.1 | **21.8** |
| Proofs a second | 0.54; 0.43; 0.67 | 0.56; 0.44; 0.76 | 0.50 | 0.55 |
| The tenants' CPU | 5.08; 4.64; 4.84 | **0.55; 0.52; 0.58** | 5.43 | 1.22 |
| The workers' | 14.6; 12.8; 13.6 | **7.7; 7.3; 9.1** | 17.0 | 10.5 |
| The coordinators' | 1.20; 1.52; 1.19 | 1.20; 1.29; 1.30 | 1.59 | 2.09 |
| Garage's | 1.05; 1.14; 0.97 | 0.37; 0.39; 0.34 | 1.46 | 0.63 |
| etcd's | 0.87; 1.05; 0.71 | 0.76; 0.85; 0.64 | 1.09 | 1.07 |
| The whole machine's, with the lab and its proxies | 23.9; 22.4; 22.5 | 11.5; 11.5; 12.9 | 29.1 | 17.5 |
| PUTs a batch | 26.6; 27.8; 25.9 | 13.1; 13.4; 12.2 | 28.2 | 13.8 |
| All requests to the bucket | 69; 76; 64 | 49; 54; 44 | 72 | 63 |
| A worker's peak MiB | 197; 159; 264 | 192; 202; 282 | 201 | 234 |
| A coordinator's | 265; 377; 253 | **434; 450; 499** | 284 | 326 |
| CPU that the host withheld, % | 1.2; 2.1; 0.4 | 0.0; 0.0; 0.1 | 21.0 | 26.2 |

The median fell to between 0.55 and 0.66 of what it was, and the machine's CPU to about half. **The coordinators' CPU did not fall, and their memory rose.**
The third seed's batches came fastest, and its tail gained almost nothing. A batch also replaces a tenth of the fleet here, so new workers' keys may be the limit. We did not trace that, nor the starved run's 21.8 s with no proof.

## The first version

0eb5191 takes no circom inputs, so both sides proved random rows, one job at a time, each under its own benchmark. Each run has five stragglers, twelve killed workers and one liar. No leader is killed. 0eb5191 had 507f417b's patched Garage, in place of a stock one.

```
shardproof bench --kind random --gates 2^20 --workers 24 --scenario market --coordinators 3 \
    --warmups 1 --clean-jobs 1 --jobs 5 --yardstick-runs 1 --seed SEED    # new: shardproof-lab bench, with --network loopback
```

| the same seeds, on the first machine; the first is starved | 0eb5191 | new |
|---|---|---|
| From due to fetched: the median, s | 7.58; 6.82; 5.39 | **2.61; 1.65; 1.87** |
| The slowest | 8.57; 8.72; 6.32 | 3.74; 2.62; 1.91 |
| One job without faults | 5.15; 4.53; 5.81 | 2.01; 1.56; 1.63 |
| The workers' core-seconds | 85.1; 80.1; 68.0 | **21.8; 18.1; 18.1** |
| The coordinators' | 2.63; 2.96; 1.54 | 2.82; 1.82; 1.80 |
| A worker's peak MiB | 215; 232; 235 | 86; 88; 84 |
| A coordinator's | 569; 583; 586 | **818; 782; 793** |
| CPU that the host withheld, % | 10.1; 1.1; 0.5 | 17.0; 0.0; 0.1 |

## Small batches, and a slow bucket

These had the same seeds, on the second machine. The starved pair is from the first.

```
B="shardproof-lab bench --binaries DIR --seed SEED --coordinators 3 --network loopback --warmups 1 --clean-jobs 1 --yardstick-runs 0
    --kind random --gates 2^10 --witnesses 1 --chunk-size 128 --workers 16"
$B --tenants 64 --zipf 1 --rate 15 --jobs 300 --cpus 0-5:6-11:12-31
$B --tenants 4 --rate 5 --jobs 50    # and again with --bucket-delay-ms 60
```

| each seed, in order | 507f417b | new | starved: 507f417b | new |
|---|---|---|---|---|
| 64 tenants: a batch's CPU in coordinators and stores, ms | 258; 284; 275 | **173; 180; 182** | 282 | 214 |
| In coordinators | 77; 83; 79 | 55; 56; 58 | 84 | 71 |
| In Garage | 107; 123; 122 | 50; 55; 53 | 120 | 64 |
| In etcd | 75; 78; 75 | 68; 70; 72 | 78 | 78 |
| PUTs a batch | 10.7; 10.6; 10.8 | 5.8; 6.0; 6.1 | 10.2 | 5.6 |
| All requests to the bucket | 23.7; 23.9; 24.4 | 10.9; 11.0; 11.2 | 22.6 | 10.4 |
| From due to fetched: the median, ms | 238; 276; 254 | 138; 141; 154 | 288 | 199 |
| The slowest | 326; 424; 383 | 191; 244; 278 | 612 | 1,050 |
| A coordinator's peak MiB | 29; 29; 28 | **51; 52; 50** | 30 | 53 |
| CPU that the host withheld, % | 0.1; 0.4; 0.1 | 0.1; 0.1; 0.1 | 1.8 | 9.2 |
| Four tenants: the median, ms | 185; 206; 201 | 134; 125; 149 | 1,240 | 355 |
| With a bucket 60 ms away | 1,080; 1,100; 1,170 | 354; 361; 362 | 1,250 | 1,400 |
| So the bucket adds, s | 0.90; 0.89; 0.97 | **0.22; 0.24; 0.21** | 0.01 | 1.05 |

The slow bucket meets its aim of 0.35 s. **The CPU is 0.65 of what it was, and misses its aim of 0.4.** etcd barely fell, and is now the largest part.

Full-size batches were not run against 507f417b, since real workers cannot make 3.9 a second on 32 cores. [The taped load](../where-the-time-goes.md#with-lighter-stores-and-a-shorter-takeover) has their cost.

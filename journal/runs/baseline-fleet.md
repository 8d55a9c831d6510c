# The figures that need 256 distant cores

Four of our aims are stated for 256 cores at real distances. One machine has 32, so it cannot give them.

1. **How long does a job of 2^25 gates take in the plain layout,** alone and at 0.55 a second under faults? That shows what the barriers and the scheduler gained, with nothing from fewer rows.
2. **How long from a Python client's inputs to the proof?**
3. **Do 2^30 gates go into one proof within 90 s,** with a straggler and a liar?
4. **What does 80150ee carry on a quarter of the target's fleet?**

One fleet serves the four in turn, and is started only once the circuits are being registered.

## The fleet

a4579d1 ran on 32 machines of eight cores with IFMA: 16 at 20 ms, ten at 80 ms on 400 Mbit/s, and six at 180 ms. Three coordinators of eight cores each stood beside etcd and Garage. Tenants had four machines at 20 ms.
Each figure is from one run, and every proof verified. It all took 200 core-hours. About half went on starts that we missed, and on a build that we had not made beforehand.

## The plain layout

33 million gates of `payments` in 254 chunks, on 128 workers of two cores, with `bench --row-by-row --chunk-size 2^17`.

| | 80150ee, on another day | a4579d1 | aim |
|---|---|---|---|
| A lone job | 5.3 to 5.6 s | 3.7 to 4.3 s, median 3.9, of which 1.4 is the upload | 3 s |
| 0.55 a second under faults: median | 9.9 s | 6.7 s | 4.5 s |
| 90% | 13.9 s | 10.4 s | |
| The slowest | 20.5 s | 15.9 s, of 130 | 99% in 8 s |
| A spoiled job's median | 14.6 s | 11.3 s | |
| Proofs again after the leader was killed | | 3.0 s | 5 s |

The jobs that met the kill took 7.7 to 10.4 s, and one that was also spoiled 13.1 s. All 24 liars were convicted, and nobody else. 1.3% of requests were hedged.

The waits between barriers fell from 3.1 s to 0.44. What is left is `wires`, at 2.3 s: half of its answers came in about a second, so the job's straggler was hedged too late to help.
The leader's core thread took 230 to 260 ms a job, which is three times what tiny chunks cost it on one machine.

## From inputs

A Python client on two cores sent 35 million gates as 32 inputs, with no faults. The first batch took 7.9 s, and the next eight 3.8 to 5.0 s. Without a statement, when the leader calculates, three took 6.0 to 6.5 s. The aim was 6 s.

## 2^30 gates in one proof

512 witnesses of `payments` are 630 million constraints. They ran on 256 workers of one core, with one coordinator, three more machines for the stores, and a setup of 2^28 from a seed. Registration took two minutes.

| | in all | of that, slicing and upload on eight cores |
|---|---:|---:|
| With no liar, twice | 27.8 and 26.6 s | 19.4 and 18.5 s |
| With one worker that lied in the rounds, and one that waited 2 s at each reply | 36.9 s | 19.1 s |

The aim was 90 s. The liar was convicted, and the job took two attempts. In the first two a worker had at most 237 MiB; we stopped the third before its report.

## 80150ee on a quarter of the target

256 workers of one core, four tenants and no faults. 80 batches of 2^25 gates came at 3.75 a second. It proved **0.87 a second**, so the last took 71 s. A lone batch took 7 to 9 s while four were sent together.
Its workers spent 6.0 µs on a gate, or 200 core-seconds on a batch. Five jobs of the other runs overlapped with it, and took about a twentieth of the cores' time.

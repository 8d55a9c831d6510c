# Placement under churn

## The problem

At full size on separate machines, a clean job took 3.7 s. Under `market` at 0.5 jobs a second, the median was 14.6 s and the slowest of 80 took 23.1 s.
In `market` a tenth of the fleet is replaced during each job, so at that rate a worker lives for 20 s.

The timelines showed where the time went. A worker's share was 6 chunks, but in its short life it was asked for 18 different ones. If each was fetched, that is 1 GB a second from three store machines.
Placement priced a download as one transfer over the worker's own link. So it sent chunks to workers without their keys, the store slowed down, those requests became late, and each hedge was one more download.

The model had no market and no limit on its store, so it had shown nothing. With both added it collapsed: at 0.5 jobs a second the mean job took 72 s. That is worse than the real machines, whose store we had underestimated, but it is the same loop.

## What was tried

Twenty changes went in behind switches (a016ee2). The figures are from the model with 60 workers, 120 chunks and a job every 3 s on average: 60 jobs over three seeds.
Runs near collapse are chaotic, and differences under a second mean nothing. Each row is the set `B` with one change.

| | median | 90% | keys fetched a job | kept? |
|---|---:|---:|---:|---|
| before | 11.2 | 25.3 | 194 | |
| `B`: a charge for downloads, keys by worth, and five smaller changes | 6.4 | 9.0 | 107 | |
| equal shares of keys for all workers | 7.8 | 11.5 | 86 | no: shares follow speed and distance |
| four copies of each key, not three | 5.6 | 8.1 | 132 | yes |
| a worker's downloads not added up | 7.0 | 10.0 | 111 | no: they add up |
| with *wishes*, by which placement told a worker what to fetch next | 6.1 | 9.2 | 107 | no: removed, as they now gain nothing |
| greedy matching of chunks to keys, without augmenting paths | 6.6 | 9.7 | 108 | greedy stays |
| workers serve the oldest job first, and not the lightest step | 6.4 | 9.1 | 107 | no |
| a worker's own report of its time, believed only if it is slow | 6.7 | 8.7 | 107 | no |
| an unmeasured worker taken to be twice as slow | 6.6 | 8.2 | 110 | no |
| a slow worker that has other jobs counted as far away | 6.2 | 8.7 | 105 | no |
| the backstop prefers idle workers who have the keys | 6.1 | 9.1 | 106 | no, and it would read a claim |
| a shorter queue of admitted jobs | 6.4 | 8.9 | 106 | no |

The charge matters most. In an earlier and harsher round, leaving it out of hedges alone took the median from 9.5 to 22.5 s. Fewer prefetches at a time, and a backstop four times as patient, both made things worse.
Using far workers whenever jobs queue took the last of ten jobs from 14.0 to 13.4 s, and is kept.

On the real machines, with 45 jobs at 0.33 a second and one run each, the median went from 10.3 to 7.8 s and the slowest from 29.8 to 16.8 s. Then 300 jobs at 0.25 a second had a median of 6.9 s, and 99% took at most 18.0 s, where the aim is 10.
Their clean jobs took 4.1 to 4.3 s, against 3.7 to 3.9 s before the change. b28f2c6 slowed down too, from 6.6 s to 7.2 to 9.9 s, so we blame the machines; old and new placement were not run in turn on clean jobs.

## Two more faults that the timelines showed

**A rerun without juniors.** After a lie, workers with little verified work got nothing of the rerun. Under churn they are half the fleet, so one real rerun had 39 workers with up to 18 chunks each, where 8 is usual.
The first rerun now keeps juniors if they hold a third of the chunks. The model, whose reruns are rarer, saw no difference.

**Slowness was forgiven by the wall clock.** It halved every 30 s. A rollup sends a job every 90 s, so each job would have found its slowest workers almost forgiven. No benchmark showed it, since their jobs follow each other at once.
We found it by reading. It now halves in 30 s of proving.

## The backstop needs the store

With a limit on the model's store, the backstop's own test failed. Placement was the attackers', 1,024 strangers fetched keys for what they were given, and the first job took 109 s against a limit of 60.
We guessed that honest workers were fetching keys anew at each barrier, and gave each copy first to the chunk's last worker (e3cde9c). The job took 107 s, so that was taken out again.
A worker can fetch a signed URL as often as it likes, so no rule of the scheduler can protect the store. [The bound](../docs/scheduling.md#the-bound-on-waiting) now says so, and the test keeps the store that it had before, without a limit.

## Slicing 2^28 gates

Eight witnesses of 2^25 gates took 15 s to slice, where one takes 0.8 s. To bound memory, a chunk of eight witnesses counts as three threads, but it used only one. It now uses them all, and the upload takes 7.5 to 9.1 s.

## Wrong guesses

- That a backlog's first proof is late because workers put later jobs' light steps before its heavy ones. Changing the order gained 0.2 s. What it waits for is an MSM that has already begun on a slow worker, at each of ten barriers. [A second lane](two-lanes.md) mended that.
- That liars were the market's main cost. They were in the first version of the model, whose liar spoiled every job in flight. The benchmark's liar spoils one.

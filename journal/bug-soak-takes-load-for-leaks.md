# The soak at 2^18 gates had never passed

**How it showed.** [Its last two runs](soak.md#two-more-runs-each-of-which-failed-on-one-quantity) failed on one quantity each: Garage's threads, and the memory of short-lived workers.

**Found by.** The soak itself. An independent review of 5b42e6e listed it as unexplained.

**Cause.** Neither is a leak. Both measures followed the load.

- Garage's pool of threads stays at its highest count. In a new run we read what each thread was doing. The idle ones went from 24 to 50, in steps, and the others stayed at 9. In a run that was starved of CPU, 131 were idle, and the others were 9 but for passing peaks of up to 17.
- A short-lived worker's peaks tell how many jobs overlap. In the run that failed, the ninth decile rose by 12.7 MiB, and the first by 1.6. In the starved run, where jobs took up to 84 s, samples reached 107 MiB.

**Fix.** The limits, the length and the workload are as they were. Garage's idle threads are counted apart, and held to the pool's cap of 512. Its other threads have the old rule, and no longer hide behind the pool.
A short-lived worker's memory is judged by its first decile. Long-lived workers, which run the same worker's code, keep the ninth.

The new rule would miss a leaked thread that waits with a timeout, until there are 512, and growth in only the peaks of short-lived workers.

**Test.** `scripts/soak --gates 2^18 --rate 0.5` [passed on b5fd84c](../results/soak-larger.json), in its one full run. The old rule would have failed that run on Garage's threads, 51 → 59.
An earlier start at half the rate was the starved one, and was stopped after 14 minutes.

We also added a steady leak to the short-lived workers' recorded samples. Both rules allow 4 MiB, or 8.5 KiB a job, and noise moves that either way:

| the smallest leak that fails, in KiB a job | ninth decile | first decile |
|---|---|---|
| 3df952e | 11 | 11 |
| e342fde | it fails with none | 6.5 |
| b5fd84c | 4 | 8 |

In a process with 5 stuck threads and 20 idle ones, the script counted each as it should.

# The soak at 2^18 gates has never passed

**How it showed.** [Its last two runs](soak.md#two-more-runs-each-of-which-failed-on-one-quantity) failed on one quantity each: Garage's threads, and the memory of short-lived workers.

**Found by.** The soak itself. An independent review of 5b42e6e listed it as unexplained.

**Cause.** Neither is a leak. Both measures followed the load.

- Garage's pool of threads stays at its highest count. In a new run we read what each thread was doing. The idle ones went from 24 to 50, in steps, and the others stayed at 9. In a run that was starved of CPU, 131 were idle, and the others were 9 but for passing peaks of up to 17.
- A short-lived worker's peaks tell how many jobs overlap. In the run that failed, the ninth decile rose by 12.7 MiB, and the first by 1.6. In the starved run, where jobs took up to 84 s, samples reached 107 MiB.

**A fix that was withdrawn.** We counted Garage's idle threads apart, held them only to the pool's cap of 512, and judged a short-lived worker's memory by its first decile. [A run on b5fd84c](../results/soak-larger.json) passed that rule.
An independent review showed that it is not as strict: it passes a leak in four of every five samples, and up to 512 leaked threads that wait with a timeout. So the old rule is back. By it, that run fails on Garage's threads alone, 51 → 59.
An earlier start at half the rate was the starved one, and was stopped after 14 minutes.

**Still open.** Not yet tried: stop the load at the end, wait out the pool's ten seconds, and require the idle count of the start.

**Test.** `scripts/soak --gates 2^18 --rate 0.5`, which takes 32 minutes and is not part of CI.

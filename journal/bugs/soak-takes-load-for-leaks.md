# The soak at 2^18 gates has never passed

**How it showed.** [Its last two runs](../soak.md#two-more-runs-each-of-which-failed-on-one-quantity) failed on one quantity each: Garage's threads, and the memory of short-lived workers.

**Found by.** The soak itself. An independent review of 5b42e6e listed it as unexplained.

**Cause.** Neither is a leak. Both measures followed the load.

- Garage's pool of threads stays at its highest count. In a new run we read what each thread was doing. The idle ones went from 24 to 50, in steps, and the others stayed at 9. In a run that was starved of CPU, 131 were idle, and the others were 9 but for passing peaks of up to 17.
- A short-lived worker's peaks tell how many jobs overlap. In the run that failed, the ninth decile rose by 12.7 MiB, and the first by 1.6. In the starved run, where jobs took up to 84 s, samples reached 107 MiB.

**A fix that was withdrawn.** We counted Garage's idle threads apart, held them only to the pool's cap of 512, and judged a short-lived worker's memory by its first decile. [A run on b5fd84c](../../results/soak-larger.json) passed that rule.
An independent review showed that it is not as strict: it passes a leak in four of every five samples, and up to 512 leaked threads that wait with a timeout. So the old rule is back. By it, that run fails on Garage's threads alone, 51 → 59.
An earlier start at half the rate was the starved one, and was stopped after 14 minutes.

**Fix, for Garage's threads.** Two rules take the place of one.

- Under load, the threads that do not wait with a timeout must be level, as all had to be before.
- After the last job the script stops the coordinators. Within 15 minutes, *all* of Garage's threads must be down to the fewest that were ever in use, and two more. It takes ten, since Garage goes on deleting blocks for that long.

So the only threads that pass are those that are idle under load and end by themselves at rest.

| run | in use, second quarter → last | at rest, and the limit | Garage's threads |
|---|---|---|---|
| 25 minutes, `--gates 2^14 --rate 1` | 33 → 33 | 85 at first, and 33 after 617 s; 35 | level |
| 4 minutes, leaking a thread every 20 s that waits with a timeout | 34 → 34 | 51; 36 | **caught** |
| the same, with no timeout | 40 → 46 | 55; 37 | **caught** |

The leaks were planted with a preloaded library, and those two runs rested for only 90 s. The first of them is the kind that the withdrawn rule passed.

**The default soak passes on 0ea461ea,** unchanged: [all 2,880 proofs verified, and nothing grew](../../results/soak-0ea461e.json). The machine's other load was between 30 and 170, and the service fell up to 42 jobs behind.
The run before it had failed on memory, uploads and open files. All three follow the jobs that are under way, and return when those have ended:

| | correlation with that backlog | highest | median with no backlog, by quarter |
|---|---:|---:|---|
| uploads, MiB | 0.98 | 111 | 7, 7, 7, 7 |
| the leader's open files | 0.80 | 178 | 87, 89, 111, 98 |
| the leader's memory, MiB | 0.78 | 241 | 114, 117, 153, 134 |

The second quarter had some of that load, which raises the mark for the last. So a run on a quiet machine would say more.

**Still open.**

- The soak at 2^18 gates has not been run under the new rule.
- A short-lived worker's memory still follows the load. So may etcd's threads, which went from 14 to 20 in one of the short runs, as the machine's load passed 150.
- The run of 25 minutes **failed on the leader's memory**, 176 → 261 MiB. It rose steadily from 50 to about 240 MiB over the first 1,050 jobs, and then stayed between 240 and 265.
  The machine's load was between 50 and 270. That was [its cache of packs](leader-keeps-collected-witnesses.md), which is fixed.

**Test.** `scripts/soak --gates 2^18 --rate 0.5`, which takes over 40 minutes and is not part of CI.

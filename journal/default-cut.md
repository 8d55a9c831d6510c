# The default cut

**The problem.** `sha256` has three times the rows of `payments`, and was the tail of [the whole target](stragglers.md). And the operator of one busy cell had to choose `--chunk-size`.

**The first needed no change.** A chunk has at most 2^17 rows, and fewer if they are wide, so chunks cost about the same. The slow run had been given `--chunk-size`, which made those of `sha256` twice as dear. The default for several cells gives the 39 and 126 chunks that [the model favours](stragglers.md#the-cut).

**One cell was cut for a lone job, whatever its fleet.** With 1,000 workers that is 611 chunks of `payments`. At twelve requests each and 0.14 ms a request, one job takes its leader a second, so it could make one a second of the target's 15.

A leader cannot know the load when a circuit is registered, and the cut then stays. The fleet is the one hint: one job gains little from over 256 workers, so the rest are there for other jobs. Those now count as load.

| one cell's workers | 256 | 300 | 1,000 |
|---|---:|---:|---:|
| chunks of `payments`, before | 611 | 611 | 611 |
| now | 611 | 153 | 39 |
| chunks of `sha256`, before | 501 | 501 | 1,001 |
| now | 501 | 501 | 126 |

These are counts, and we timed nothing. [An earlier run](the-target.md#the-seventh-question) found a lone job as quick with 39 chunks as with 153.

| also weighed | why not |
|---|---|
| Cut for load always | One rollup on 256 workers would get 39 chunks of 0.7 s each, and its time must not rise. |
| Go by the jobs in hand | Circuits are registered before their load. |

**Left.** One busy cell of up to about 400 workers still wants a coarser `--chunk-size`.

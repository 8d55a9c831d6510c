*Replaced by [blame without replicas](settle-for-good.md). Neither guard is left.*

# Guards: when optimism runs out

**Problem.** Colluders who lie one at a time force a rerun each. The starting design put that at 52
attempts if a fifth of 256 workers do it, and named two cures. *Replicate:* give every step to more,
randomly drawn workers. *Probe:* have each commitment opened at a private point before it enters the
transcript, and replicate only the cheap sum-check. It expected probes to cost less.

**Both were built** (7c7d031 is the last commit that has both, as `--guard probe|replicate`).

**The surprise.** The simulator counted 3 probes in 1,000 seeds. Blame checks every
chunk, and its replay computes the true answers at the first wrong step. Putting those into the
journal, instead of asking again, means that each failed attempt passes that step *for good*. So:

- attempts are bounded by the barriers plus one, whatever the number of colluders (9 below, not 52);
- the wires are never asked twice, and the third attempt starts in the sum-check at the earliest.

With two optimistic attempts the two guards are therefore the same program. They differ only if
guarding starts with the second attempt, and then only at the helper step.

`bench --gates 2^19 --workers 20 --seed 13`, one run each, three jobs for `spoilers` and one for `cheater`
(a lie at the wires). The machine was busy, so the table has CPU and not latency: extra worker CPU over a clean job.

| guarding starts at | guard | spoilers: attempts | extra CPU | lone cheater: extra CPU |
|---|---|---|---|---|
| never | | 9, 9, 9 | 245% | |
| attempt 2 | probe | 3, 3, 3 | 142% | 147% |
| attempt 2 | replicate | 3, 3, 3 | 160% | 161% |
| attempt 3 | probe | 4, 4, 4 | 180% | 66% |
| **attempt 3** | **replicate** | 4, 4, 2 | 114% | (the same program: 66%) |

The last two rows differ only by chance, which shows the noise. On a quiet machine without IFMA
(2^20, 24 workers) spoilers cost 7.9 s and 146% when guarded from attempt 3, and 7.4 s and 134% with probes from
attempt 2, against T = 2.9 s.

**Chosen:** replicate, from the third attempt, with two more drawn workers at each attempt. A lone
cheater is the common case, and guarding the second attempt more than doubles what one costs, to save
colluders' jobs a few percent. Probes won by about a tenth where they applied, which did not pay for a
sixth step in the chunk function, the judge and the core. They were removed.

Removing them changed the requests in two tests that pin a digest of hostile answers. The new digests were
computed again by the first prover (0eb5191), not by the code under test.

**A flood** of 144 identities that answer garbage at once, replaced whenever convicted, beside 16 honest
workers: 4 attempts, 1,352 convictions and 8.5 s at worst against T = 2.7 s. Drawn seats go to identities with
verified work, and an unproven worker is never believed to be faster than the median.

# Rogues

A rogue wraps the real worker's core at its events and actions, so one implementation serves real
processes and the simulator. Claims of exact blame rest on its log, so a test holds the log against
the judge: a reply convicts if and only if it was logged as a lie. That test found one fault at once.
`lie-then-silent` went on computing after it fell silent, and logged a lie that nobody ever received.

**A liar must be on time.** The first seam computed the truth and let the rogue change it. A run on
another witness would then take twice as long as an honest one, lose to the hedge, and never enter an
attempt, which would flatter the benchmark. The seam now replaces the computation. `zero-helper` still
pays for two openings at the last step.

**Another witness** has to satisfy the chunk's gates, since the chunk function refuses any other. The
rogue flips a bit of its slice, up to eight times. On `random` that works, and a test shows that only
the comparison with the true witness finds it. Where every value is constrained it falls back to a
plain lie.

**The zero helper** is not quite the cheat of a lazy prover: it zeroes the sums of `h` in each grid but
keeps the true sums of the constraints, because the chunk function does not give out its table. Its
opening holds and its sum-check fails, as the lazy prover's do. The prover's own tests have the exact one.

**Spoilers see no attempt numbers.** They infer a rerun from a new query at a barrier that was reached
before. Repair keeps everything before the first wrong step, so lying early is best: each later barrier
is then asked anew. Four spoilers on four chunks force four reruns in the tests, at wires, helper and two
rounds. We looked for a way to pass a probe with a false commitment and there is none: adding a constant
keeps the quotients valid, but the checker computes the value itself. So they answer probes truthfully,
and move their lies to the other steps. They do not know the coordinator's policy, and learn how many
colluders a guarded request needs by losing one. Spoilers who knew it would waste fewer.

## Each behaviour

| behaviour | what the rogue does |
|---|---|
| `lie:STEP` | sends one wrong value at that step |
| `other-witness` | runs correctly on another witness |
| `false-selectors` | sends a table with false selectors, under which each gate keeps its value |
| `fitted-helper` | commits to a false helper with the true sum, and computes its rounds and its opening from that |
| `zero-helper` | commits to zeros as the helper column, and opens that correctly |
| `cancel-up`, `cancel-down` | on two workers, send wrong openings whose sum is right |
| `false-refusal` | claims that a row fails |
| `stale` | signs an old answer for a new request |
| `two-answers` | signs both the truth and a lie |
| `malformed`, `garbage` | signs bytes of the wrong shape, or of the right shape without computing |
| `spoiler` | colludes with others to lie once in each attempt |
| `just-late` | answers later each time, until a request is cancelled |
| `taped-lie` | sends a wrong commitment whose spoiled attempt is on [the tape](../docs/benchmark.md#the-taped-load), in one batch of eight |
| `insist` | answers even cancelled requests |

# Review of the tape

A reviewer who wrote none of it read the tracer and tried 0db82e59 on real processes, against 85404b6c, which has no tapes. Its author had replaced no test.

## Found

| what | state |
|---|---|
| [A hint went on after its caller had left](../bugs/hints-outlive-their-call.md). | Fixed. |
| [A tracer keeps the descriptors that its command inherited](../bugs/tracer-holds-descriptors.md). | Fixed. |
| A tape runs all inputs of a batch before the WebAssembly gets the first that failed. So a batch whose hints never end fails later than before, by up to twice the sample for each input. | Left. A batch that succeeds may take as long. |

## Held

**No witness differed.** Hand-written circuits made their values public, and `prove` of both versions had to give the same proof bytes or the same error. The inputs were drawn at the edges of 8 to 254 bits, negative, and above the prime.
The log showed that each circuit had a tape, but not which lanes it served.

| circuit | inputs with the same bytes | same failures |
|---|---:|---:|
| each operator, with divisions by zero, `x ** x` and negative shifts (`--O1`) | 10,396 | |
| lost bets on signs, and integers of 63 bits (`--O2`) | 9,330 | |
| buses, anonymous components, unassigned signals, logs and asserts under branches (`--O0`, `--O2`) | 25,655 | 25 |
| hints: recursion, sorting, indices beyond the array and above 2^32 (`--O1`) | 4,986 | |
| circomlib's comparators, `Num2Bits_strict`, `Poseidon` and sums (`--O0`, `--O2`) | 1,730 | 5 |

A circuit that assigns a function's short array to a longer one was rightly refused a tape. With the fix, 40 more drawn circuits and 3,000 more changed modules passed the crate's own tests.

- **The cache.** An empty, cut, longer, changed or foreign tape was traced again, and so was one whose tracer was killed. A pipe, a folder or a link in its place, a read-only cache, and five commands at once all gave the same proof. Captured output ended with the command.
- **A service.** 29 batches, stated or not, with failed asserts, a cancel, six kills of the leader just after a start or a first witness, and three replaced calculators. All gave the expected statement or reason, and nobody was convicted. A batch had the same proof before and after the tape. The same held with `--calculator-memory-mib 300`.
- **Spans.** Twelve batches from Python and the command gave three spans that verify.
- **Hints, by reading.** They have no import, their depth is bounded, their memory is about what the module declares, and a panic leaves the lanes to the WebAssembly. We found no way to a panic.

## The audit of pay

`tests/pay/run.py --seed 706499` held through its first act, with 593 lots, and convicted only the liar. After the change of price it failed: it wanted 103,976,335,000 wei for a worker whose receipts add up to 107,372,630,000.
The gap is exactly one run, whose receipt a restore had lost before its payslip went out. The audit wrote that off as if the books were lost, though they had been kept. It now writes off only what the books lack.

A run of one act then passed every check of pay, and failed only the demand for a claim, since its books were never lost. We do not know that it met this case again. No run of all four acts has been made with tapes.

## Not tried

A takeover by a standby, cells, TypeScript, hand-written hostile modules, and a module whose frames overflow Wasmtime's stack but not the tape's.

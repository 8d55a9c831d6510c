# Three state machines

**Problem.** `Core` had 29 fields and 130 methods over 15 files, in an import cycle with the records and the tasks. A new
scheduler, a new relation and a second commitment scheme would each have had to be threaded through all of it.

## Where the cuts go

Jobs, runs and workers were easy to tell apart. Three things were not.

| what | options | chosen, and why |
|---|---|---|
| A barrier's seats | in proving, with the scheduler as a function that picks a worker; in the scheduler | **The scheduler.** Hedging and replicas are both rules about who is asked. It hands over all of a chunk's replies whenever they change, and never reads one. |
| A job's record and its run's, which must change in one commit | one commit for all that follows from a call; the ledger's event names the run that it ends or starts | **The event.** A tick can fail 200 jobs, and one commit could not hold them. |
| A job's status, which shows its run's progress | the router assembles it from all three; proving reports progress to the ledger | **Reports.** The ledger must record the effort when it cancels a job anyway. The price is that a call's answer is read only after its events are routed. |

They are modules and not crates, since they share the records, and three more crates would have needed a fourth for those.
`tests/modules.rs` does what the compiler would have.

**A mistake that an existing test showed on reading.** The first version handed each live job to proving before looking at its
strikes. A job whose record makes that panic would again have ended every term. Strikes are now looked at first.

## It did not get shorter

Lines of `crates/service/coordinator/src` without tests: 10,292 in b28f2c6, 11,340 with checked storage (64e7d17), and **12,000** after this
(771aeb2). The aim was no more than before. We had guessed that removing shared lookups would pay for the interfaces, and it paid for little.
About 400 lines are the events, their routing and the values in them. About 120 keep stored records apart from API values. The rest
is the heads of 13 more files. Sharing one state among the three would win most of it back, and was the problem.

## Nothing got slower

`random` on 24 workers, b28f2c6 and the new code alternately, three times each. Every proof verified.

| machine | figure | b28f2c6 | new |
|---|---|---|---|
| Xeon with IFMA, lightly loaded (e961873) | `clean`, 2^21, median of 5 | 1.37, 1.42, 1.33 s | 1.28, 1.36, 1.34 s |
| | `market`, 2^20, 16 jobs at 1 a second: median | 3.20, 3.00, 2.61 s | 3.13, 2.96, 3.39 s |
| | slowest | 4.44, 4.58, 4.02 s | 4.07, 4.60, 4.63 s |
| EPYC without IFMA, alone (771aeb2) | `clean`, 2^21, median of 8 | 4.93, 4.26, 4.85 s | 4.44, 5.06, 4.79 s |
| | `market`, 2^20, 30 jobs at 0.6 a second, which overloads it: median | 22.0, 27.3, 24.5 s | 21.5, 31.3, 22.2 s |
| | slowest | 31.3, 40.9, 33.3 s | 32.9, 43.7, 34.7 s |
| | the coordinator's CPU a gate in that | 2.36, 2.56, 2.33 µs | 2.86, 2.83, 2.95 µs |

The last row is a real loss of a fifth, which did not show on the Xeon (1.17 to 1.26 against 1.09 to 1.34 µs). The new code also
verifies each proof again when it is served, and keeps records twice. We did not separate those from the routing.

# Work that a receipt left unchecked was never paid

**Found by.** A reading of the known issues, which said that no fix was possible.

**How it showed.** A worker answered truly in a chunk where another lied, and that chunk's key stayed damaged for a day. Its lines were `unchecked`. The key was then mended and the liar convicted, but the honest worker stayed unpaid. So it was when a lost witness came back after the receipt. And a receipt that would pay nobody waited without end, though a day had been promised.

**Cause.** A run had one receipt, and markets pay each `run` once.

**Fix.** The record of an unsolved run now names its receipt. Once its trials have been held, the run is audited again, and a *second receipt* pays the lines that the first left unchecked and that are now cleared. Its `run` is the first's with every bit inverted, so every market pays it, and once. It replaces the journal in one commit. So no receipt need wait longer than a day.

| option | why not |
|---|---|
| A new kind of record that amends the receipt | Deployed markets would drop it. |
| A random `run` for the second receipt | After a restore it would be paid again. |
| Store whom the first audit had cleared | If replies are lost in between, a line that was paid then looks unpaid. |

**Paying once across a restore.** A restore may lose a receipt that paid everything, and the run may then end again with unchecked lines. So a run that began before the latest fork, and has its first receipt after it, gets no second. In the other order, `claim` sets the second receipt off against the run's new payslip.

**A panic in our first version.** A run that waited for both a key and its witness had its audit queued twice. It got two second receipts, and the leader panicked at the last. We found it by reading, and `a_run_that_has_lacked_both_a_key_and_its_witness_gets_only_one` shows it.

**Cost.** One more audit for such a run. A cancelled run whose samples lack a key now keeps its journal and witness after its receipt. A run's record has one more field, and `unsolved/` a value. Earlier records read as before, and their runs get no second receipt. A market that pays `unchecked` lines must stop, or it pays them twice.

**What stays unpaid.** Work whose key or witness never comes back. And that of a run with no suspect, if its witness comes only after the receipt: such runs are not kept.

**Tests.** The coordinator's `second_receipts.rs`. Tests in `late_trials.rs` and `wiring.rs` required that a receipt wait for days, which was this bug. They now require one after a day, which does not pay the liar.

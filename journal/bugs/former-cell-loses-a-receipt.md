# A worker never heard that a former cell had lost its receipts

**Found by.** Two tests of `staking/restores.rs` hung on a busy machine, when their outage passed the ten seconds after which a worker serves any cell. [A review](../reviews/restores.md) then showed it with no race.

**How it showed.** The service had two cells and one worker. After the backup the worker proved three batches in cell 0, got their payslips, and was lent to cell 1. The disk was lost before the market read those receipts. The worker rejoined cell 1, and `earnings` exited with 0 and had none of the three in doubt. No claim for them stood, even with `--all`: it was paid 844 of 1,477. The rest came once it happened to serve cell 0 again. A worker that left the service first would never have known. That breaks P93.

**Cause.** A worker learns of a restore from the `history` in a cell's mail. It visited a cell that it had left only while it awaited a payslip there. [The fix for a lost run with a payslip](lost-run-with-a-payslip.md) covered only the cell that it served.

**Fix.** In each *round* a worker hears once from every cell in whose feed it has a place. A round begins when it starts, after ten seconds with no session, when any cell shows a new history, and otherwise every ten minutes. The last is for `restore --cell`, which other cells' workers do not notice.

It first asks only for the history, which makes the leader read no receipt, and leaves its own place as it is. A full visit follows only if that has changed. A cell that does not answer is asked again after pauses that double.

| option | why not |
|---|---|
| Visit every former cell every 5 s, like one that owes a payslip | With 10,000 workers and eight cells that is 14,000 visits a second, against 120. Those are counts, and we measured neither. |
| Ask after each new session | Every takeover would cause a burst of visits, and `restore --cell` none. |
| Have each leader tell its workers the other cells' histories | It is quicker and needs no visits. But it changes the registers and the workers' protocol, for an event that is rare. |

**Tests.** `a_worker_hears_that_a_cell_which_it_has_left_has_lost_its_receipt` on real processes, and the pauses in the worker's `shell/rounds.rs`.

# Paying each piece of work once

**Problem.** `tally`, `claim`, `earnings` and the market's books each worked out what is owed, and disagreed after a restore. Independent tests found eight ways to pay twice, at a wrong price or never.

## The name of a piece of work

| option | why not, or why |
|---|---|
| A new id in receipts and notes | It changes the signed texts. Every market's own code must learn it, and a worker of the last version drops it from the notes that it stores. |
| **The run, as before** | Only [lots](bugs/lots-paid-twice.md) had two names, and only [a rehearsal](bugs/rehearsal-payslip-gives-a-claim.md) signed for another's work. Both could simply stop. |

## What is owed

A run's first receipt is paid, less the claims that were paid in full before it (`Settled::rest`). `Tally` applies that to files, and the market's books to [an entry for each run](bugs/paid-is-ignored.md).
Anything more is a claim, which `Hearing` decides. It moved from the command into `protocol`, so that one test can drive both.

We first meant the market to call `Tally` on its files at each start. That reads every receipt that there ever was, so the books keep each run's costs instead.

## The test

`protocol/tests/paid_once.rs` draws up to 80 events: answers, ends, backups, restores of any backup, lost buckets, payments, claims and dropped files.
No worker may ever have had more for a run than its answers cost, and in the end each must have had just that. 20,000 histories pass.

It found that `tally` refused a receipt that took the place of a stand-in at the start of its files.
It also showed that the manual let a market drop files too soon. A run that a restore brings back ends twice, and a market that has dropped the first end, or the claim that paid for it, pays again.

We tried to make `claim` refuse a run that has ended twice unless the files reach back before its start. That left honest work unpaid in the next history that was drawn.
Nothing in the files that remain tells what was dropped. So `claim` [checks what it can](bugs/paid-claim-stands-again.md), and the manual now says how long to keep files after a restore.

## Receipts that both have lost

We hoped that one function for what is owed would end the last two bugs. It could not, since each lacked a fact and not a rule: [`claim` did not know what the contract had paid](bugs/claim-for-what-the-contract-paid.md), and [nor did rebuilt books](bugs/lost-receipts-swallow-later-pay.md). Only the first and the last option were built.

| where the fact could come from | result |
|---|---|
| What each worker has collected | Undone. A sum names no run, so its claim stood too. |
| Each post's leaves, and its place in each feed | A run that was live in the backup ends again, and would be paid twice. Under load there always is one. |
| Those, and the id of each run | It costs at least 128 gas for each run and each key in a post. A rebuild still cannot tell which `--paid` files a leaf allowed for. |
| The market hears and pays all claims | An operator who pays them by hand, as the manual says, would pay twice. |
| **The books answer `claim`, and take back lost receipts from payslips** | Every payment keeps the name of its run. It costs no gas. |

## On real processes

`tests/pay/run.py` has two cells, lots, liars, three judges and a market, behind a node that limits, lags and loses answers. Each act has five kills, a backup and a restore. Between acts the price changes, or the books are lost or put back.
Its own audit adds up each honest worker's record, and holds that against the claims, `tally` and the chain, run by run. On 423fa56 it found both bugs above, one at a time.
Its first audit failed a right payment: a restore had lost a run's last notes, and the market had its receipt. For such a run it now counts the answers on the worker's own list, as far as that receipt credits them.

It then found that [a worker's list lacked its lots](bugs/worker-does-not-list-its-lots.md), and that [a lent worker could miss a payslip](bugs/lent-worker-misses-a-payslip.md).
The audit also demanded that lost books get back a receipt whose payslip had never gone out, which nobody has any more. It now demands that a claim pays such a run's accepted answers, and that the contract's pay for it comes out of later pay.

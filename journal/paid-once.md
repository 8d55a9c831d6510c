# Paying each piece of work once

**Problem.** `tally`, `claim`, `earnings` and the market's books each worked out what is owed, and disagreed after a restore. Independent tests found eight ways to pay twice, at a wrong price or never.

## The name of a piece of work

| option | why not, or why |
|---|---|
| A new id in receipts and notes | It changes the signed texts. Every market's own code must learn it, and a worker of the last version drops it from the notes that it stores. |
| **The run, as before** | Only [lots](bugs/lots-paid-twice.md) had two names, and only [a rehearsal](bugs/rehearsal-payslip-gives-a-claim.md) signed for another's work. Both could simply stop. |

## What is owed

A run's first receipt is paid, less the claims that were paid in full before it (`Settled::advance`). `Tally` applies that to files, and the market's books to [an entry for each run](bugs/paid-is-ignored.md).
Anything more is a claim, which `Hearing` decides. It moved from the command into `protocol`, so that one test can drive both.

We first meant the market to call `Tally` on its files at each start. That reads every receipt that there ever was, so the books keep each run's costs instead.

## The test

`protocol/tests/paid_once.rs` draws up to 80 events: answers, ends, backups, restores of any backup, lost buckets, payments, claims and dropped files.
No worker may ever have had more for a run than its answers cost, and in the end each must have had just that. 20,000 histories pass.

It found that `tally` refused a receipt that took the place of a stand-in at the start of its files.
It also showed that the manual let a market drop files too soon. A run that a restore brings back ends twice, and a market that has dropped the first end, or the claim that paid for it, pays again.

We tried to make `claim` refuse a run that has ended twice unless the files reach back before its start. That left honest work unpaid in the next history that was drawn.
Nothing in the files that remain tells what was dropped. So `claim` [checks what it can](bugs/paid-claim-stands-again.md), and the manual now says how long to keep files after a restore.

The same holds for a claim that is checked against the restored feed alone, where `shardproof market` has paid by receipts that the feed has lost. The manual now names the market's own files for that.

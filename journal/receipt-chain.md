# Receipts that survive a restore

## The problem

On b28f2c6, with real processes: prove a batch, copy the coordinator's folder, prove two more, put the copy
back, and prove three. Numbers 1 and 2 then named other runs than before. A market that resumed from 3
saw one of the three new receipts, and `tally` called all that it had valid. It said the same of a feed with
a receipt deleted.

A copy of both stores is consistent, so the service cannot know that it was restored. Only the market
holds anything that contradicts it.

## What names a history

| option | |
|---|---|
| An id that `restore` changes | Blind to a copy of both stores. Kept as `history`, since it tells an acknowledged restore from an accident, but not enough alone. |
| A fresh id for each term of leadership | Changes at every failover, so it cannot tell a fork from an election without a list of ancestors, which is a chain again. |
| **The digest of the receipt before** | Shows every fork, at the first receipt after it, offline. As it covers all earlier receipts, bisection finds where. |

The chain alone tells a market nothing until the new branch is as long as the old one, as its pages are
just empty. So the service refuses a `from` past its end, and compares `after`, both as `forked`.

The chain does not stop double payment either. A run that was live in the backup ends in both branches,
under one id. So `tally --paid` takes the paid files, abandoned branches included, and leaves those runs out.
It refuses a gap among the paid files, which could hide such a run.

## Who signs

A receipt needs the digest of the one before, so they can no longer be drawn up side by side.

- Signing in the core would put up to half a megabyte of JSON on the one thread that decides.
- Signing when the feed is read would sign whatever the store had become.
- **One task at a time** was built. One that stalls goes to the back and takes a later number, so a journal that
  cannot be read holds up no other receipt. Since [receipts fell behind](bugs/receipts-fall-behind.md), only numbering and signing are serial.

Only the last was built and measured, against the unchained code. This is the time from a job's end until a market that
polls every 5 ms has its receipt, with 8 jobs in flight, on 32 cores that other work kept at a load of 45 to 105.

| | before: jobs/s | p50, p99 in ms | chained: jobs/s | p50, p99 in ms |
|---|---:|---:|---:|---:|
| embedded stores, 300 jobs of 4 chunks | 100 | 9, 21 | 100 | 9, 18 |
| etcd and Garage, 200 such jobs, three times | 27, 12, 16 | 13 to 20, 48 to 52 | 15, 22, 11 | 16 to 25, 58 to 76 |
| embedded stores, 2 jobs of 1,024 chunks | | 59 at most | | 71 at most |

The rates on etcd are noise of the machine. The chain may add 10 to 20 ms to the tail there. Jobs of 1,024 chunks
on Garage did not finish in the time allowed, before or after, so what their receipts cost there is not known.

## Under load

Six clients submitted while the coordinator was killed and restored ten times, each time from one of its last
three copies, so some restores went back to an abandoned branch. A market ran the commands of
[market.md](../docs/market.md) throughout. It paid 500 runs, none twice, and missed none that it was shown or that the final
feed held. `tally` left out 129 receipts whose runs it had paid. The test that stays is `operator/restore.rs`, with one restore.

## What is left

- A receipt written after the backup and never read is lost. Nothing holds it.
- A run that ends twice is paid to the workers of its first receipt, even if others did the work again.
- With no `--paid`, `--after` or `--from`, `tally` only warns of a feed that starts late. Scripts tally such pieces.
- Verdicts are not chained. They are few, and a market reads them again from 0.
- `receipts` and `tally` of b28f2c6 drop the new fields, and then call the signature bad. That client sends no version, so the
  service cannot tell it from `curl`, and cannot say why.

# The promises, in every mode of their check

Somebody who wrote none of the service compared [the list](../../tests/promises/promises.md) with the brief and the manual, and ran the check. The machine's load was between 40 and 300.
**No proof was wrong, no job was lost, and no honest worker was convicted.** Four runs failed.

## Finds

| what | what became of it |
|---|---|
| [A witness that gives errors holds up its twins and their receipts](../bugs/unreadable-witness-holds-its-twins.md). That broke P50, P54, P71 and P76. | A twin now mends a live job. The receipt after an ended one is open. |
| On the embedded store, the scene for P117 made a pack give errors, and never destroyed it. The job waited as the manual says, which broke P8, P54, P60, P71 and P117. | The check's mistake. It now removes the file, and only such a file excuses `witness_lost`. |
| [The checker took a read of one cell's verdicts for another's](../bugs/checker-misses-a-destroyed-verdict.md#with-several-cells), and reported P41, P42 and P44. | The check's mistake, and mended. |
| [The checker took an old order to a paused convict for a new one](../bugs/checker-takes-an-old-order-for-a-new-one.md), and reported P40. | The check's mistake, and mended. |
| [The soak failed](../bugs/soak-sees-two-counts-grow.md#a-third-run-on-97384387). | Open. It has still had no quiet machine. |
| `scripts/check-dependencies` failed on five advisories, by RustSec's database of 1 January 2027. None has an upgrade that we could get. | One was in the code that signed the relay's and the market's transactions, so libsecp256k1 now does. `deny.toml` excuses each, with its reason. |

## The list

It lacked P155 to P170: rewinds with restores, spans and the relay, retention, usage, gnark's keys, regions, making way, trailing marks, width, tapes, the last resort and asking ahead. Of those, only P155 has cases of its own in a record.

Nothing checks the pay for a removed tenant's live job, how soon a far leader makes way, or `RiscZeroAdapter` on its real wrapper. No record has a rewind with a restore or spans, a gnark circuit, a width or a distance, and none measures the marks' lag.

## The runs

A is 97384387. B is an unmerged build of f11fa7d6's branch, so it asks for all of an inherited run's replies at once. It lacks the later changes to the kernels, the prover, the scheduler and the stores.
`D` stands for `bucket-rollback,etcd-lost,backup,both-back`. A slip of ours lost four reports' counts, but not their outcomes.

| build | `scripts/check-promises` | calls | proofs verified | verdicts | broken |
|---|---|---:|---:|---:|---|
| A | `--seed 453872 --minutes 2 --faults hostile`, five attacks | 52,312 | 1,687 | 77 | none |
| A | `--seed 457068 --minutes 2 --faults hostile`, the other five | 38,921 | 1,346 | 63 | none |
| A | `--seed 26624 --minutes 1.5 --faults bad-blobs` | 34,664 | 926 | 37 | none |
| A | `--seed 566383 --minutes 0.1 --faults passing-errors` | 33,151 | 1,035 | 55 | none |
| A | `--seed 704187 --minutes 1.2 --faults passing-errors --only pack copies` | 38,114 | 1,134 | 50 | none |
| A | `--seed 107139 --minutes 1.2 --faults passing-errors --only shard cut_key` | | | | none |
| A | `--seed 652670 --minutes 1.5 --faults large-lie,sitter` | 36,940 | 1,156 | 53 | none |
| A | `--seed 782120 --minutes 2 --faults one-member` | 41,641 | 1,429 | 65 | none |
| A | `--seed 604734 --minutes 2 --seaweedfs --faults plain,drill` | 42,880 | 1,428 | 60 | none |
| A | `--seed 546919 --minutes 0.1 --faults slow-store` | 31,892 | 862 | 45 | none |
| A | `--seed 638288 --minutes 1 --faults cut-first,starved-leader` | | | | none |
| A | `--seed 682509 --minutes 1.5 --cells 2 --faults plain,D` | | | | none |
| A | `--seed 428957 --minutes 1.5 --embedded --pace 2 --faults plain,D` | 38,061 | 1,239 | 96 | none |
| A | `--seed 666203 --minutes 1 --embedded --faults bad-blobs,passing-errors,large-lie --only pack slice_of_a_lie` | 57,867 | 1,947 | 78 | **P8, P54, P60, P71, P117** |
| A | the same, with the scene mended and not yet the checker | 44,705 | 1,999 | 54 | **P50, P54, P71, P76,** and P14 for the removed file |
| B | `--seed 681630 --minutes 0.5 --embedded --faults bad-blobs --only slice_of_a_lie` | 21,086 | 769 | 26 | none |
| B | `--seed 64849 --minutes 2 --cells 3 --faults plain,rewinds,drill` | 50,998 | 1,185 | 42 | none |
| B | `--seed 455925 --minutes 0.1 --faults load` | 70,595 | 11,967 | 80 | none |
| B | `--seed 306239 --minutes 2 --pace 2 --faults plain,rewinds` | 42,704 | 1,205 | 84 | none |
| B | `--seed 529583 --minutes 1.5 --pace 2 --no-mark-lag` | 38,140 | 1,397 | 84 | none |
| B | `--seed 642993 --minutes 2 --upgrade-from` 507f417b | 41,445 | 1,162 | 44 | none |
| B | `--seed 70087`, with the check and the Garage of c745c1b5 | 72,837 | 2,241 | 91 | **P40** |

Seventeen earlier starts failed in their set-up, for a file that our copy of the check lacked. Two more were stopped after a minute, unjudged, since three at once took too many cores.
Scenes are drawn until a promise has one case, so a short run plays only one kind of passing error. Name each with `--only`.

## Asking ahead

A changed copy of the check had four or five workers, and a liar under ever new keys. It struck when a worker was asked for a run's wires again after its opening. That copy is not kept.

| build A | strikes | verdicts | broken |
|---|---|---:|---|
| seed 806070, two cells, `etcd-lost,backup` | 6 cancels, a kill, the loss of every disk | 31 | **P41, P42, P44:** the checker's mistake above |
| seed 855360, two cells, `etcd-lost` | 6 cancels | 19 | none |
| seed 550170, embedded, `etcd-lost,backup` | 4 cancels, a disaster | 78 | none |
| seed 459600, two cells, `etcd-lost` | 19 cancels, 2 kills, 2 losses of etcd; 4 of those in a span | 66 | none |

In the last two, the logs show 74 runs that asked ahead of their own verdict, six of them spans. Most cancels were answered only after the verdict, since a replay of such chunks takes milliseconds. So few are known to have come before it.

## Two fixes

- **07f27386** now has a test in CI, which fails if `is_registering` always says no. Its price stands: while any tenant registers, a leader that is far from the bucket alone stays.
- **39718d0f** is sound by reading. Both notes must have the service's signature and name one run, and a rehearsal sends none. [Its remaining case](../bugs/lost-history-is-another-services.md#if-the-first-history-is-lost-too) is now fixed too.

## The relay's stops stay open

For a repeat of a deleted batch, the relay could read the contract's earlier statements before it gives up. But a truly wrong root would then cost a read of each at every restart. It would help neither spans nor a repeat that is the first kept batch, which can match its own old position.
We did not build that. A feed that names repeats would serve all three, and needs a new field in stored jobs.

## A second reader

Somebody else read these changes to the check, and made [the runs after the last fixes](../runs/promise.md#after-the-last-fixes-on-ee2c799d). One of those reported P59 for keys that a tenant had deleted, and that check is not mended.

| what | judgement |
|---|---|
| `was_convicted_unseen` | As strict. A read of another cell's feed says nothing of this one, and any read counts against a tenant whose cell is unknown. |
| `was_damaged`, and the scene for P117 | They excuse `witness_lost` on the embedded store only for a file that was removed, which is what P76 says. Errors still excuse nothing. |
| `doctor`'s cases for P44 | On the record of seed 70087, four are caught, and the harmless one raises no alarm. The case with two cells was only read. |
| `deny.toml` | Its five exceptions fit the code. chrono's reason is incomplete: it also parses the dates of a call for usage. Licences and sources pass. The advisories were not run again, or read. |
| The list | It has every promise of the brief and the README. P87's scenes slow, freeze and kill a worker, but none cuts one off. P40's row allows 5 s, and its check allows none. |

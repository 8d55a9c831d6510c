*Partly replaced by [one brake for keys](one-brake-for-keys.md).*

# A budget for keys

**The problem.** [The target](the-target.md#all-of-it) collapsed once 744 cold workers had joined. Downloads filled the stores, which made requests late, and each late request went to one more worker without its keys.
The run's metrics showed a second cause. One cell had 98, 181 and 143 workers at three readings in a row, so each cell kept losing the holders of its keys.

## The model

`cargo bench -p shardproof-scheduler -- cell SEED` plays one of the six cells: 168 workers, eight to a link, and 2.5 jobs a second of three circuits, with stragglers and churn. A chunk has 17 keys, of 14 MB together.
All downloads share 180 MB/s, and each barrier's mark waits among them. Lending is an exchange of two workers a second. There are no liars, slices or uploads.

The earlier model's store served downloads in order and never delayed a mark, so the first always ended quickly. With 250 MB/s the new model collapsed only from a wholly cold start. So we took the lower rate that a real node had averaged as the collapse began.
Even then the old scheduler recovers in `cell-grown`, which is the real run's shape. **The model is kinder than the machines were.**

Seconds, over the first two minutes of full load. Ranges are of seeds 0 to 2, and of two seeds and five minutes in the last two rows.

| scene | median before | after | 99% before | after | MB of keys a job, before | after |
|---|---|---|---|---|---|---|
| `cell-cold`: no keys anywhere | 0.02 to 0.06 jobs a second | 4.3 to 14.5 | | 31 to 46 | over 3,400 | 42 to 52 |
| `cell-sudden`: fleet and load grow fourfold at once | 4.8 to 22.9 | 3.3 to 3.4 | 28 to 60 | 6.2 to 14.2 | 56 to 78 | 27 to 30 |
| `cell-grown`: the fleet grows a minute earlier | 4.7 to 11.4 | 3.3 to 3.6 | 29 to 33 | 8.7 to 10.3 | 48 to 56 | 18 to 20 |
| `cell-restless`: the same, with four times the lending | 4.0 to 25.4 | 3.5 to 3.9 | 6.1 to 46 | 6.4 to 12.5 | 12 to 73 | 20 to 22 |
| `cell-warm` | 3.2 to 3.4 | 3.3 | 5.2 to 5.3 | 5.1 to 5.3 | 1.4 to 3.0 | **4.5 to 4.7** |
| `cell-quarter` | 3.1 to 3.2 | 3.2 to 3.3 | 5.1 to 5.5 | **6.0** | 16 to 20 | **19 to 24** |

The store alone needs 11 s for one copy of the three circuits, and 43 s for four. So a cold start cannot meet a target of 10 s.

## What each rule gains

[The manual](../docs/scheduling.md#keys-under-load) has the rules. Each row leaves one out of a build just before e21ad242, and gives the 99th percentile for three seeds.

| without | `cell-cold` | `cell-sudden` |
|---|---|---|
| nothing | 28 to 43 | 6.1 to 14.1 |
| the budget for the backstop's copies | collapse | 5.8 to 20.1 |
| the budget for homes | 50 to 104 | 5.8 to 26.7 |
| the budget for hedges | 34 to 80 | 6.3 to 14.8 |
| the budget for topping up | 49 to 56 | 7.5 to 22.0 |
| the budget for trials | 37 to 38 | 6.3 to 16.2 |
| following keys that are on their way | 51 to 63 | 6.4 to 18.5 |
| a run's wait for keys | 38 to 50, and 69 to 76 in a later build | 6.1 to 14.6 |
| wishes, by which a better worker fetches a misplaced chunk's keys | 28 to 55 | 6.6 to 16.1, and a median 0.4 s longer |
| half of the budget | 22 to 44 | 6.9 to 16.9 |

Two rules gained nothing, and are only in e21ad242. One let a worker of a large fleet prefetch several chunks of a circuit. The other took a heavy step from a home that had won only a light one, and so lacked the bases.
We did not try serving keys from coordinators.

## Keeping the backstop's bound

| the backstop's copies to workers without keys | `cell-cold` | the bound |
|---|---|---|
| free from two allowances on | collapse in two seeds of three | holds |
| twice the budget with each allowance | collapse in two of six | eight allowances in place of two |
| one more budget with each (e21ad242) | 99% in 26 to 42 s, six seeds | the same |
| **and kept places are free unless enough proven workers lag** | 30 to 46 s | holds |

The bound promises nothing until `2^k − 1` exceeds the proven workers who stall. A worker who overruns a download is one of those, whether the fault is its own or the store's.
So a kept place can be withheld while `2^k − 1` of them have just been seen. Attackers gain nothing that they could not have had by sitting on the places, and a jammed store soon supplies the evidence.

A run waits for keys before its first request, as in the queue. The earliest turn never does. Attackers who spend the budget can make later turns wait, for up to 30 s.

### Withholding a copy only on evidence

Those rules had weakened the simulator's check. It excused every worker without keys while the budget was spent, even for kept places, and a few strangers can spend it. So we tried to return to the check and the bound of a4579d19.

Each figure is of `cell-cold`, seeds 0 to 2, where 2.5 jobs arrive a second. The slower store is `STORE_BYTES_PER_S` at 110 MB/s.

| copies to workers without keys | a run's wait for keys | jobs a second | 99%, s | jobs a second, slower store |
|---|---|---|---|---|
| a budget for each allowance (9e9e329c) | 30 s | 2.4 to 2.6 | 32 to 39 | 1.4 to 2.0 |
| always, as at a4579d19 | none | **0.1 to 0.5** | over 105 | |
| always | 30 s | **0.3 to 0.9** | over 105 | |
| to all but laggards of the last 10 s | 30 s | 0.4 to 2.5 | 80 to 118 | |
| to all but laggards of the last 30 s | 30 s | 2.4 to 2.6 | 47 to 54 | 1.4 to 2.0 |
| **and to nobody beside `2^k − 1` laggards** | 30 s | 2.4 to 2.6 | **26 to 30** | **2.3 to 2.6** |
| the same, with laggards of 10 s | 30 s | 2.4 to 2.6 | 27 to 30 | 1.4 to 2.3 |
| the same, with those of 30 s | its requests age, and are copied | 2.1 to 2.6 | 43 to 73 | |
| the same | only its kept places are filled | 2.3 to 2.5 | 55 to 69 | **1.1** |

From the fifth row on, strangers can be laggards while nobody is proven.

**The old check and a cold start cannot both hold.** The store needs 11 s for one copy of the keys, and an allowance is under 2 s. So every request grows overdue, and that check then demands a download by every idle worker.
Ending the wait for keys has the same effect, and halved the rate with the slower store. The wait stays, as a part of the queue.

**What is stricter now.** A spent budget alone excuses nothing. The leader must also have seen workers overrun their downloads, and so many that they could have filled the kept places by sitting on them.
The simulator applies that rule itself, to the laggards and holders that the books list, and only as a model of a large fleet. Its seeds have no excuse at all, as at a4579d19. The new rule has met no real machines.

## Lending

A cell's share of spare workers followed its load of five minutes. After a quiet spell all those loads are near zero, so one job drew most of the fleet. Now that round stops at what a cell's jobs can use, and the rest is shared evenly.
Strangers' shares were those of the few proven workers, and swung with them. They are now worked out for the whole fleet. The model has one cell, so neither change was measured alone.

## It was not enough on real machines

The whole target collapsed again with the budget and those shares, to 5.9 proofs a second. The stores were slow from the first seconds, before keys played a part. Four things then made it worse, and the model had shown none.

| seen | changed |
|---|---|
| Old requests were copied without limit, to workers who were still waiting for the last copy's keys. | The backstop draws no worker who has just overrun a download, while the budget is spent. `cell-cold` went from 31 to 46 s to 32 to 39. |
| A queue that waited for the store counted as demand. Workers moved 5,300 times in nine minutes. | A queue calls for at most 2.5 times the cores that its cell keeps busy. |
| Workers who waited for the store were shown as unresponsive, so their cell looked poor and borrowed more. | While the budget is spent, a proven worker is not blamed for that wait. |
| By reading: a chunk's 17 keys took all three of a worker's fetches, so its warm requests could not even unpack their slices. | Those slices no longer wait for them. |

None of the four has been measured alone on real machines. The leader's thread also went from 0.17 ms a request with 15 runs to 0.6 ms with 45. That is not traced. In the model, the dearest part is pricing 17 keys for each offer.

## Wrong guesses

- We sized the budget by the workers whom placement uses. With nobody proven that is almost none, and in `stacked-faults` the 99th percentile went from 5 s to 133. All connected workers now count, so a crowd of strangers can lift the budget.
- Waiting runs were all examined before any was placed, so all saw the same idle holders and left together.
- Workers who waited for a slow store counted as busy. The fleet then looked full, and every waiting run was let go.
- The simulator's churn test failed, and we blamed too small a budget. The sum had wrapped below zero, since that model gives one key two sizes. It still counts prefetched keys at their small size, so it hardly tests the budget.

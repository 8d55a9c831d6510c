# Why a backlog's first proof was late

Ten batches sent at once gave their first proof after 1.4 to 1.7 clean jobs, where the aim is 1.5. The first batch has the earliest turn on every worker, so it should hardly notice the others.
Its timeline showed two causes: each barrier waited for an MSM of a later batch that had already begun, and its upload took three times as long as a lone one.

## A step that has begun

A worker ran one step at a time. We tried these in the model, with 60 workers and a backlog of ten. A clean job takes 3.2 s there. The trial is 9af3132.

| a second step may start when | first proof, s | last proof, s |
|---|---:|---:|
| never, as before | 4.6 | 13.5 |
| it outranks the first, and they share the cores | 4.3 | 14.0 |
| it outranks the first, which is suspended | 3.6 | 13.6 |
| the same, with steps ranked by job alone | 3.3 | 14.0 |
| it is field work, the first is an MSM, and they share the cores | 3.9 | 13.7 |

Suspension is best, but the prover would have to stop in the middle of an MSM, or leave that to the priorities of the host's threads. We chose the last row: a second pool of threads and one rule.

With that in the worker, the scheduler's forecast was wrong. It took an MSM that field work had slowed for a late one, and hedged it: 4.1 and 13.8 s, with 28 more downloads of keys.
Forecasting the two lanes apart gave 4.0 and 13.1 s. `market` did not change: a median of 6.2 s against 6.3 s, over nine seeds.

## The upload

- **Every `submit` process fetched the cut key,** which took 0.29 s at 2^23 gates. It is now kept on disk under its hash, which the circuit's description names.
- **A later batch began to slice before it heard that it was held.** Ten processes then shared the tenant's cores, and the first batch's upload took 1.0 s in place of 0.3 s. The answer that opens an upload now says whether it is held.
- **The first batch could find three later uploads already started,** which is a tenant's limit, and then waited for its own acknowledgement. The lowest batch now starts at once.
- **Its layout avoided workers who were busy with later batches,** although they would serve it first. Only earlier turns now count as load.

## On separate machines

32 workers, 2^23 gates and a backlog of ten. The three commits took turns, three times each.

| | a clean job, s | first proof, s | last proof, s |
|---|---|---|---|
| all of the above (e342fde) | 2.8, 2.8, 2.7 | 4.4, 3.9, 4.5 | 12.6, 13.5, 13.7 |
| before (9a609b1) | 2.7, 2.9, 3.1 | 5.2, 5.9, 5.1 | 13.3, 13.5, 13.9 |
| b28f2c6 | 4.7, 5.3, 5.7 | 23.8, 25.5, 29.6 | 28.5, 27.3, 30.9 |

e342fde also has the digest of records and the window on uploads, which cost nothing that shows here. At full size the first proof took 5.0 to 5.3 s, where an earlier cluster had given 6.6 to 7.8 s.

The first run at full size took 7 s for a clean job. Another circuit was still being registered, and 128 empty workers were fetching keys from the same three small store machines.
A write of a key then failed, and that registration began again from the start. Nothing gives jobs precedence over key generation at the store.

## Wrong guesses

- That the workers were the whole cause. On real machines the second lane alone moved the first proof from 6.7 s to 5.0 and 5.9 s, with clean jobs of 3.1 to 3.6 s. The model has no tenant's cores, and so could not show the rest.
- That the lanes had also brought one liar among 24 workers under 2 T in the model. The test's seed passed once, by chance. Over sixteen runs of twenty jobs the slowest job takes 1.6 to 2.2 T.
  Those jobs are laid out on workers 80 ms away, so we let each limit on the round trip take in all who are about equally far (c267a80). The slowest gained about 2%, which is within the noise, and it was taken out again.

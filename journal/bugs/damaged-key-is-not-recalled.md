# A damaged key failed a true job, though workers had it

**Found by.** A reading of the known issues, which had rejected workers' copies as suspect.

**How it showed.** A shard or a basis was damaged in the bucket after the workers had fetched it. Honest jobs went on from their caches. But the first lie needed a replay, so it failed its job as `witness_lost`, and nobody was convicted until the tenant registered the circuit again. After a day, honest signers of that chunk lost their pay.

**Cause.** Only slices were recalled. A key is named by its digest too, so any worker's copy can be checked.

**Fix.** A task that finds a key lost or unreadable first waits for its recall. The leader asks those who list the key, one at a time, the proven first and then the oldest, and writes it to the bucket again. The recall goes on for as long as a trial waits, so a worker that returns hours later still mends it. A job whose workers are barred for a damaged key now names that key in its status.

| bound | why |
|---|---|
| A sender has 5 s, and 1 s for each piece. | It could otherwise trickle. |
| A job waits for eight senders. | Anybody can list a key. |
| Four keys are under way at once. | They are held in memory. |

| option | why not |
|---|---|
| Ask every worker at once | A thousand first pieces are 256 MiB. |
| Store each key twice | It doubles the largest part of the bucket, and workers already hold four copies. |
| Start a fresh run without the suspect, if nobody hands the key back | The other workers could not fetch the key either. |

**Cost.** Nothing while no key is damaged. The order is the one for slices, so no message changed. A worker of an earlier build answers that it has nothing.

**Two gaps in our first version,** both found by an independent test of it. A new leader had no holders yet, so it failed the job at once. It now gives an earlier leader's workers 10 s to return. And an audit reported only one of the keys that it missed, so it was repeated for each. It now has all of them recalled.

If no holder hands the key back for a day, the honest signers of a suspect's chunk wait for [a second receipt](unchecked-work-is-never-paid.md).

**Tests.** The first seven in the coordinator's `recalls.rs`.

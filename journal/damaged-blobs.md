# Damaged blobs, stored proofs, and jobs that make leaders panic

An audit of b28f2c6 found that some reads of the blob store were checked and some were not. [What holds now](../docs/damage.md)
came with 043aac0 and 2cc6cc7. This is why.

## What the old code did

The tests in `damaged_blobs.rs` and `poison.rs` were run against the binary of b28f2c6.

| damage | b28f2c6 |
|---|---|
| one bit of a shard, with the coordinator slicing | a good witness failed as `unsatisfied_witness` |
| one bit of a shard, under a live job | the job had not ended after two minutes |
| a cut key deleted, and the circuit registered again | it was cut into chunks of 2^9, where the job's slices were for 2^6 |
| another statement's proof in a job's record | it was served, with status 200 |
| a shard damaged on S3 | the test timed out: nothing mended it |
| a slice | `witness_lost`, rightly, but the reason named no key |

So the slice was not the fault that we expected: sending the witness again was already the remedy.
The panic that follows a second cut was not run on the old binary; its test needs the new records.

## A read says what it expects

Some callers checked a digest after `get`, each in its own way, and more did not. Now there is no `get` without a digest, and
`get_if` takes a test, for a blob that carries its own. The check had to go *inside* the store, and not in a wrapper:
only there can a failed check go on to the next spare name and the next node, and keep a bad copy out of the two caches.
The disk cache used to end each file with its own hash, which faithfully kept whatever damage it was given.

## Replacing a blob on S3

Garage can destroy both versions when an overwrite is interrupted ([stores](stores.md)), so a second put goes to a spare name.

| option | |
|---|---|
| prefer the newest spare | A listing on every read, which in Garage walks over a day's tombstones. Not built. |
| only try the next copy when a check fails | Built, but not enough: a presigned URL cannot check, and a stale record can be well formed. |
| write the spare, then delete every earlier copy | Deletes good copies under URLs that workers hold. Not built. |
| **write the spare, then delete the earlier copies that differ** | Built. A put to a new key costs nothing more. |

The earlier copies are listed *before* the write. Listed after it, two writers could each delete the other's.

The first version failed its test in the second round. Having deleted the original, it left the blob under a spare name alone, so the next
put took the key for new and cleaned up nothing. Now the original is written again, which is safe because the spare is durable by then.

## Verifying a proof again

The core adopted proofs from its own memory, and has no pairings. Verifying every recent proof at recovery would add seconds of CPU to
each failover (reasoned: 8 tenants, up to a hundred batches each, 13 ms). Trusting those proved in this term would miss a large proof whose blob is
lost later. So the caller verifies the candidates before its call and says which it searched, and the core refuses the call, for an
immediate retry, if a proof has appeared since.

| 2^20 gates of `rollup`, embedded stores, one run on a busy machine (load 90) | b28f2c6 | now |
|---|---|---|
| `GET` a proof, median of 41 | 0.5 ms | 13.5 ms |
| `register` a known circuit with 89 MB of keys, three times | 18 to 22 ms | 51 to 68 ms |
| the same with one key deleted | mends nothing | 578 ms; the first registration took 588 |

The 13 ms are on the path of every job. Remembering the digests of verified proofs would remove them, and was not built.
Since a read now costs CPU, a tenant has four at a time.

## Mending keys

The client did not send a circuit that the service knew. We thought of having the leader remember the damage that it had met, but a new leader
would forget it, and damage that nobody had met would stay. So registering reads every key. A circuit's record now holds its chunk size
beside its key's digest, so lost keys come back as the same bytes or not at all. A manifest names its chunk size too, for the case that the record itself is gone.

## Errors in tasks, and panics

A task used to be repeated after *any* error, until the job's deadline six hours later. The rule is now the other way round: only a store
that is out of reach is worth another try.

For a panic in the core we weighed three guards, and built the last. Going on with the same core trusts half-changed state. Counting
panicked terms against every live job is general, but fails the innocent with the guilty. So a value on the stack names the run in hand, and a panic
that unwinds through it costs that run three strikes; any other costs every live run one; six are too many. The fallback keeps the guard
general when somebody forgets to name the run. In the test a poisoned job ends two terms, and its neighbour is proved.

**That fallback was a mistake, and is gone.** An independent review reached a panic from the API. `retry` looked up a proof, another call gave
the batch another statement, and the ledger asserted that the two matched. Six such terms failed every tenant's live jobs; `races.rs` ended 21 terms in 24 tries.
Now the ledger checks all that was read outside its step, only the run in hand gets a strike, and a call that panics in the ledger is undone.
Undoing costs a copy of the tenant's recent jobs for each call that may change them. Shutting the tenant out for a while would have been less code, but would
still have cost a term on each coordinator. The price of no fallback: a job that makes leaders panic where no run is named keeps doing so until it is cancelled or expires.

A receipt or a shelf of the archive whose task panics is tried again for ever, without ending the term.

## The rules in full

Garage stores equal bytes only once. So on S3 a blob whose key ends in `.copy` has every bit inverted, behind a tag of 16 bytes. A copy without the tag is read as it is, and rewritten.

An error proves no loss, since it may pass. A blob counts as lost only if:

- three reads in a row give wrong bytes;
- it gives a 404 for two seconds, or once if a restore has given it up, and the bucket's listing agrees; or
- our Garage says that every node has lost one of its blocks.

A blob is *unreadable* once every endpoint has failed each read of it for 20 s. Timeouts, unreachable endpoints, and the statuses 401, 403, 408, 429 and 502 or above never count. The leader goes on reading it, and mends it from any copy. Calls that need it are `unavailable`. A job that needs it stays live until its deadline, and names it in the field `unreadable` of its status. A new leader waits ten seconds for an unreadable cut key, and then leads without it until it can be read.

While a page of verdicts cannot be read, that part of the feed and the list of workers are `unavailable`. While it is unreadable or lost, jobs go on, since the metadata store lists its convicts. After an upgrade, or a restore that catches up with the archive, a leader must read a page once to list them. Until then the workers whom it may ban wait.

Circuit files and unsliced witnesses wait in the leader's `spool` folder. Each block is compared with what arrived whenever it is used, and so is the whole file afterwards. If they differ, the leader logs `a file has changed there since it arrived`, and the client sends it again.

The record `deployment` holds a sum over the whole metadata store, which reveals a record that is missing or old.

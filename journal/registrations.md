# Keeping what a circuit's id means

**Problem.** An id is the hash of a file, but it stands for the keys that the file's *first* registration made: their setup, scheme and chunk size.
Only the `circuit/` record said which, and it was only in the metadata store. [An independent review](reviews/README.md#stored-data-the-importers-and-the-dependencies) lost etcd, restored, and registered again.
Archived proofs of a recut were never served again, and under another scheme a batch served a proof that fails under its first key.
The same review damaged a cut key that an earlier version had made. Nothing could make it again, so that one blob kept all of the circuit's proofs from being served.

## The record

The options were weighed by reasoning, and only the last was built.

| option | |
|---|---|
| Put the cut key's digest into the id | An id could then have only one meaning. But a tenant could no longer compute it with `b3sum`, and every stored statement would change. |
| Name the cut key in each archived job | It changes the stored format, and does nothing for jobs that are archived already. A restored service would still give the id another key. |
| **Archive the record** | It never changes, so the archive's rules fit: two sealed copies, and no sound record is replaced. No format changes. |

A tenant's registrations are archived before any more of its batches, so the archive never has a proof without the record of its key.
Each new leader checks all of them. That archives those of an earlier version, and mends damaged copies, with no record of what has been done.
`restore` brings back those that the metadata store lacks. It refuses if the two give one id different keys, since it cannot know which history to keep.

## The cut key

It holds the verifying key, and is small beside the shards, so it is now stored twice. The shards are not: that would double the keys in the bucket, and no published proof needs them.
If shards are lost that this version would cut otherwise, registering with another chunk size gives a new id and the same verifying key, so the contract stays.
Keeping each earlier version's cutter would mend them too, at the price of code that can never be removed.

## Tests

The five in `cli/tests/api/registrations.rs`, and one in `upgrade.rs` that starts from 86b3402, all fail on a build without the change.

The test of backups failed now and then during this work. A call that looks for an earlier proof was refused whenever one of its tenant's batches was archived meanwhile.
The leader now repeats that search itself, up to eight times. The test for it, in `races.rs`, failed six runs of seven without that.

## What is left

- If etcd is lost before a leader of this version has ever run, the records are lost as before.
- If both copies in the archive and both in etcd are lost, `restore` names the record, and only a backup has it.

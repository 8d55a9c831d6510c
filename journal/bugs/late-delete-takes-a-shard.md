# A late delete took a registered shard

**Found by.** An independent test of suspected losses, on real processes.

**How it showed.** A tenant retired a circuit, and one DELETE was held on its way. The tenant registered the circuit with the next leader, the DELETE landed, and each batch was then refused.

**Cause.** Shards are named by their content, so their names are used again, and nothing fences a delete.

**Fix.** A leader first lists in the bucket the keys that it will delete. A registration that has one of those keys also stores that blob under `insured/`, with a random name, which no earlier delete can have. A reader that finds the key gone reads that copy, and puts the key back.
The lists are dropped after a week, by when no store accepts the delete's signature.

| option | why not |
|---|---|
| A generation in every shard's name | Evidence, backups and tenants who share a shard all find it by its digest alone. |
| A conditional DELETE | The bytes are the same, and so is their ETag. |
| Check the shards some time after a registration | A delete can land later than any check, when no cache has the shard. |

**Cost.** A circuit that is registered again within a week takes twice the room until it is retired, which its quota does not count. A registration takes one more listing, and a deletion one for each shard.

**Tests.** `a_delete_that_lands_after_the_next_registration_loses_no_shard`, in `api/retiring.rs`.

# Retiring a circuit

## The problem

A tenant got 64 circuits for life, and every recut or new version of a circuit took one. Nothing ever deleted a key, so they also filled its quota.

## What stays

A proof is verified again each time that it is served, and a deployed contract needs the same verifying key. So the `circuit/` record and both copies of the cut key stay, and a second record, `retired/`, marks the circuit.
Registering the file again takes the path that mends lost keys, which already insists on the same cut key.

| where the cut key of a retired circuit lives | verdict |
|---|---|
| In the leader's memory, like the others | A new leader reads every cut key before it leads, for up to ten seconds. Retired circuits would slow each failover. |
| Only its verifying key, in the record | It gives a second kind of key to the code that serves proofs, and registering again could not be checked against it. |
| **In the bucket, read when a call needs it** | Chosen. Serving a proof of a retired circuit costs one more read. |

The two records stay in the metadata store, so a tenant may have 1,024 retired circuits. Moving them to the archive would lift that limit, but naming a file would then need many reads of the archive.

## What is deleted

Keys are named by their content, so tenants and circuits share them. The leader deletes a retired circuit's shards and sources once:

- no journal or doubted reply names its cut, so no trial can lack a key;
- its retirement is in a mark, and its registration in the archive;
- every active cut key has been read, and no registration is under way. A registration stores shards before any record names them.

It spares the shards of all active circuits, and those that evidence names, since a bundle's first copy is filed without its keys. Until then the keys count against the quota, so registering and retiring in a loop cannot fill the bucket.

**Bases stay.** They follow from the setup and the size alone, so their total is bounded whatever tenants do. Deleting them would put every circuit of that size at the risk below.

## What is left

- **A delete cannot be fenced.** The leader confirms its term before each one. If it freezes just after that, and the next leader registers the same file before it wakes, one shard is lost. That is ordinary damage: it is noticed, and registering again mends it.
  Names that are never used again would prevent it, but requests, evidence and workers' caches all name keys by their content.
- Registrations that never pause, by any tenants, put the deletion off. The circuit's place is free at once all the same.
- A backup that took its records before the retirement could find the shards gone. It now holds them, across a change of leader too: `a_backup_lacks_nothing_though_the_next_leader_retires_its_circuit`.
- A restore that loses the `retired/` record brings the circuit back, and reports its shards as lacking.

The tests are `api/retiring.rs`, and `retiring_frees_a_place_at_once_and_the_room_once_the_shards_are_deleted` in the core's `quota.rs`.

## What stays in the bucket

Shards that another circuit or any evidence needs stay in the bucket, as do the bases, which all circuits of one size share.
A shard that is registered again within a week is stored twice, so that a delete which lands late cannot lose it.

Its calculator and its other shards are deleted once no backup is running. The keys leave the tenant's quota once the circuit's runs have their receipts and no registration needs them.

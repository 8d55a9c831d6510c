*Partly replaced: [a tenant's uploads now overlap](uploads-overlap.md).*

# Uploads over a narrow link

**The problem.** On real links, five batches that were sent at once all came out together after 31 s. TCP shares a
link evenly, so the batch that all others wait for got a fifth of it. Also, every byte of large slices passed through
the leader, and a tenant's first batch waited for all of the circuit's shards.

**The result.** Four `shardproof submit` processes, started together in reverse order, send `random` 2^18 (15 MB of slices
each) through one proxy that is limited to 100 Mbit/s. Seconds until each is acknowledged, one run each, on a busy machine:

| | batch 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| before, straight after `register` | 18.43 | 18.45 | 18.33 | 18.36 |
| before, with the shards cached | 4.96 | 4.97 | 5.02 | 5.02 |
| now, straight after `register` | **2.21** | 3.12 | 4.05 | 5.12 |
| now, as plain files of 8 MB | **0.78** | 1.43 | 2.09 | 2.73 |

The test is `narrow_link` in `crates/service/cli/tests/api`. It now runs at 60 Mbit/s, to leave slack for slow machines.

## Who keeps the order

Only the leader sees all of a tenant's processes, so it keeps the order, by not reading. The other way, a call on which a
client waits for its turn, was not built: `curl` would not make it, and a batch that opens a moment after its successor
could not take the link back.

- **A sliced call gives way only between slices.** In the middle of one it holds some of the tenant's memory
  allowance, which the earlier upload may need. So the first sliced batch takes 2.2 s and not the 1.2 s that its bytes need: each later one has sixteen
  connections, and each of those gets a slice or a socket buffer through. Those bytes are not wasted, as the last column shows.
- **The limit of two plain uploads at once is gone.** Two later batches could have taken both places, and then waited for the one that they kept out.
- **A turn is earned by bytes,** 4 µs for each, up to a second ahead. A plain timeout would let an upload that sends a byte a second block its tenant for ever.
- **A waiting upload holds those behind it.** Otherwise all of them would start together when the first ends.
- Slices that go straight to S3 are ordered only by their grants. A client has up to 64 MiB granted at once, so there the order is that coarse. This was not measured.

## Which way

[A later entry](slices-to-workers.md) replaced the rule of 8 MiB, and put direct slices in packs.

| | seconds | through the leader |
|---|---|---|
| no shards, 40 Mbit/s, `auto`: the file goes up while shards come down | 1.83 | 8 MiB, and 9 MiB of shards came back meanwhile |
| all shards, 1 Gbit/s, S3, `client` | 0.75 | 14 MiB |
| the same, `auto` | 0.79 | 8 MiB, however long the upload is |

Waiting for the 50 MB of shards would have taken 10 s in the first row (computed). The two directions of a link are separate, so the
shards cost the batch nothing. A process that ends keeps those that it got, and slices as soon as fewer bytes are missing than the file has.

That rule does nothing for `rollup`, whose file is as long as its shards. So `register` fetches them, before there is any batch. Cutting
the circuit on the tenant's own machine would save that download too, and was not built.

The first 8 MiB go through the leader because a direct slice takes three round trips in place of one, and because a tenant who
cannot reach the store loses two seconds finding that out. The figure is a guess.

**Left.** `auto` does not notice that slices are longer than the file, as they are for `random`. A direct PUT is given up after
2 s and 1 s a megabyte, however many share the link, so on a slow link the upload can fall back to the leader.

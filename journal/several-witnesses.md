*With the public setup, this is replaced by [stacked witnesses](stacked-witnesses.md).*

# Several witnesses through the service

**The problem.** Nobody can compile a flat circom circuit of 2^25 gates and make its witness in 90 s. A team makes eight
witnesses of a small circuit side by side, and wants one proof. The service knew one slice for each chunk, and everything that
works with one witness had to keep its calls and its JSON.

**The result.** `bench --kind rollup --gates 2^20 --workers 6`, run alternately twice on a very busy machine, in 16 chunks either way:

| witnesses | worker CPU a gate | leader's CPU a gate | sent | a worker's peak | proof |
|---|---|---|---|---|---|
| 1 | 6.1 µs | 0.13 µs | 37 KB | 101 to 124 MiB | 5,856 bytes |
| 8 | 3.9 µs | 0.12 µs | 72 KB | 30 MiB | 7,104 bytes |

That is 0.64 of the workers' CPU, where the aim was 0.6. More bytes are sent because each witness is cut eight times as finely, so more values cross chunks.

## Decisions

**A slice for each chunk and witness.** The other way is one blob for each chunk, with a part for each witness. That means fewer
names and fetches, but a slice would have two formats, and a plain upload could store nothing until its last file came. Only the first was built. Its costs are bounded:

- A batch has at most 32,768 slices, so that one call can name them. That is 64 witnesses of 2^22 gates in chunks of 2^13.
- Small slices share packs as before, so the number of writes follows the bytes and not the witnesses.
- A worker fetched three inputs at a time, so 64 slices would have taken 22 round trips. A request's slices now go together.

**Public inputs stay one flat list,** beside a number of witnesses. A nested list would have changed the type of a field that scripts
read, and the contract takes them flat. The number cannot be inferred, since a circuit may have no public inputs, and for the same reason it is in
the statement's digest. One witness keeps the digest that it had.

**A receipt has no new field.** `chunk_rows` counts all the witnesses, so every market's tally credits them with no change. A new field would
have altered the signed text, and an old tally would have paid for an eighth of the rows. The price is that a receipt does not show
that those rows were cheaper.

**The client slices chunk by chunk, and the coordinator file by file.** The client reads each shard once for all the witnesses,
and chunks start while it goes on. So the two can meet different flaws first. A batch must fail alike whichever way it is sent, so
after a flaw the client checks the earlier witnesses to their end.

**The contract is not given the old roots.** It puts each new root in as the next witness's old one, so there is no check to forget.

**Not built.** The submission in one call takes one witness: the statement of several is complete only near the end of the body, and
an upload is opened, counted against the quota and started early by its statement. A circuit's chunk size does not yet
take into account how many witnesses its batches will have.

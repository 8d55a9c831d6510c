# Another cut, another layout, and the first broken constraint

## The cut follows the fleet

**The problem.** A circuit had one cut, fixed by whoever registered the file first. A tenant who began with 8 workers and now rents 256 could not use them,
and one whose fleet had shrunk paid for small chunks: 4.76 µs a gate at 2^14, against 3.72 at 2^17.

| | |
|---|---|
| one id, whose cut changes for new batches | Each upload, job, run and receipt would have to record its cut, and the leader keep several. Every client caches a circuit's cut key, and would have to learn that it is stale in the middle of an upload. Tenants who share the file would change each other's cut. |
| the leader re-cuts by itself | The same, and the service would have to keep each circuit's file. Making keys takes every core for minutes, at a moment that nobody chose. |
| **an id for each cut** (kept) | No record changes. A replaced setup already gave a file another id, and this is the same rule once more (`intake/naming.rs`). |

Only the last was built. The verifying key and the proofs do not depend on the cut, so the chain sees nothing. The price:

- The tenant must act, with `register --recut`. Plain `register` says when that would change something, and keeps giving the first id, because scripts call it at every start and then repeat batches.
- A statement names its circuit's id. The same witness under another cut is proved again, to the same bytes, and cannot replace a batch that was sent under the old id.
- Old cuts are never deleted, and count towards a tenant's 64 circuits.

**A lost key under a replaced setup.** A cut's record does not name its setup, so with the key gone the service could not tell that it was retired, and refused the file for good.
Adding the setup to the record would have changed the stores' format. But making the key again answers the question: if it comes out different, it is the successor's key, and is kept as that.

## The hint for the layout

`register --witnesses N` and `--layout` convert the file on the tenant's machine, and send the result. As a parameter of the API, one hash would have stood for several verifying keys.

## The first broken constraint

Rows are sorted for locality, so the first row that fails need not come from the file's first broken constraint. `prove` searched on, and the service did not.

| | |
|---|---|
| put each row's constraint in the shard | Every worker would fetch 4 to 20 bytes more a row, for ever, for the sake of a bad witness. |
| the client sends the rows that fail | A witness of junk fails on all 2^25, and any bound on the list brings the bug back. |
| **whoever slices goes through the witness again, with the constraints' numbers** (kept) | A good witness pays nothing. A bad one costs up to two slicings, and a client downloads those bytes then. |

A test with circom's own files found that the row which fails may hold nothing but partial sums, so that no signal was named. A partial sum now names one of its wires.

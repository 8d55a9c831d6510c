# gnark's fewer rows, the quicker chunk, and width

An independent test of three changes. It found **no false proof and no differing answer**, and one bug in pay.

## The find

A new worker under a coordinator of 507f417b said that every stacked run was understated, and `earnings` exited with 1. No claim stood. [Paying by a grid's points](../workers-cpu.md#pay) had raised some narrow grids too. It is fixed.

## gnark's rows

We read the check, the tables, the products and the shared sums, and found no gap in the argument.

| trial | result |
|---|---|
| 4,000 drawn systems of tables, with duplicates, near misses and wires that several tables read. All wires were public. | The rows agreed with the file on 100,000 witnesses, half of them false. No other choice of halves passed. 2,197 systems were split, and 249 narrowed. |
| 1,200 drawn sums of products, with odd lengths, steps, shifts and repeated limbs | None was refused. The rows agreed with the file on 12,000 changed witnesses. |
| The null space of the rows' Jacobian, against the reduced system's | No larger, in 13 real files and 500 drawn systems. A dropped equation shows in only 110 of those 500. |
| Eight real files, by `prove` and by a fleet with a worker of 507f417b | One key and one proof each |

## The chunk function

| trial | result |
|---|---|
| 180,000 crafted stacked shards, with methods of several solutions, divisions and repeated writes, and 3,000 with every query | All three kernels gave 507f417b's answers and refusals. Without the test for later writes, 274 of 12,000 differed. |
| 17 keys and 86 batches, half of them with a false witness, on three kernels. The benchmark's three circuits on two. | The same bytes and messages as 507f417b |
| The AVX2 product, square, sum and short integers, with limbs at their bounds, against big integers | Right and tight in 3.2 million draws for each field. We also worked out each column's bound again. |
| Maps with foldhash | Each iteration is sorted, or takes a least or a sum. |
| Five upgrades from 507f417b in the middle of a stacked run, with mixed workers and a liar at `rounds` | The run kept its 11 barriers, and the next had 9. The proofs were equal, only the liar was named, the old program verified the evidence, and no claim stood. |

## Width

Ten ids and keys of 507f417b stayed the same. Spans of 4 to 16 batches under a key of width 4 were recorded on anvil. That key survived a liar, the loss of all its blobs, a recut, and a restore from a backup.

## Changed tests

Those of these commits are as strict. The forger's test now lets the rows reject a true read that was split badly, and demands the old equality once it is split again.

**Not tried:** a processor without AVX-512, width on etcd and S3 or in cells, Noir's `lookups` against 507f417b, and SP1's wrapper.

# From halo2 to rows without rotations

**The problem.** halo2 proved a Poseidon hash for 37% of our CPU and a range check for 46%, and a team with a halo2 circuit could not use us at all.
halo2's gates read neighbouring rows, which a chunk at its edge does not have. Its columns are also mostly empty: halo2-base enables a gate on about one row
in three, and a lookup column without a selector is looked up on all `2^k` rows.

## The layout

Every enabled gate gets a row whose cells are the variables that it queries, and wiring replaces both rotations and copies. Only this was built.
Keeping halo2's rows was set aside by counting: it needs next-row access across chunks, and pays for every empty cell.

Four things keep the rows narrow and few. The builder does the last two, so circuits written in Rust get them too.

- Gates that differ only in their columns are one gate, so a halo2-base circuit has one gate of four cells however many columns it has.
- Constraints that are enabled together and share a cell are one gate. The 78 constraints of a Poseidon hash in a row would otherwise be 78 rows of wired cells.
- A cell whose variables have no other cell is local. That hash has 2 wired cells and 78 local ones.
- A lookup goes beside a gate. 10,000 range checks have 60,000 gates and as many lookups, and take 76,390 rows with the table's 16,384.

| busy machine, CPU seconds | halo2 with `asm` | ours, IFMA | of which the witness | ours, portable | slices |
|---|---:|---:|---:|---:|---:|
| 10,000 range checks | 6.97 | 0.93 | 0.27 | 2.27 | 0.18 MB |
| 58 hashes, halo2-base | 6.92 | 0.94 | 0.32 | 2.44 | 0.01 MB |
| an ECDSA signature | 13.73 | 2.80 | 0.95 | 6.83 | 0.73 MB |
| 2,040 hashes, one a row | 4.10 | 0.69 | 0.08 | 1.81 | 0.01 MB |

The aims were a third of halo2 with IFMA, and no more than halo2 without. The first layout met both, so two ideas were not tried: several gates side by side
in a row, which would share an opening but cost gas, and putting constants into fixed columns instead of variables. halo2 was run at one size each, `2^15` rows
with as many columns as that needs, and `2^11` for the last. Other shapes may suit it better.

## Through the service

One run each of `shardproof-lab bench --check-local` with four workers, on files from `--example export`. Under `cheater`, the signature and the range checks each had
two liars in six jobs, and exactly those were convicted. The signature also ran five jobs under `market`, and the range checks five under `crash`. Every proof verified, and
was the same bytes as one made on one machine.

## Getting the values

halo2's `Assignment` must return a reference that outlives it, which takes unsafe code or a leak. Key generation needs no values, so the import has
its own `Assignment`, which returns none. Witnesses come from `MockProver::run`. It allocates every cell on its own and records copies that we do not need, which
is why the witness is up to a third of our time. It also means that the tests compare our *constraints* with `MockProver`'s on the same values.

## Cells that nothing assigns

They are the constant 0. As free variables they would each need a lookup, on every empty row. Leaving out just those lookups would be unsound
if a gate read the same cell. The price is that a later assignment may not put anything else there, and it is refused if it does.

## What went wrong

halo2-axiom caps a circuit's degree at 5 unless `MAX_DEGREE` or `set_minimum_degree` says otherwise, and `MockProver` then panics on the hash in a row, which has
degree 6. The import does not read that cap.

## What becomes of each part

| in halo2 | here |
|---|---|
| cells that copy constraints tie together | one variable |
| a gate on a row where it is enabled | one row, whose cells are the variables that it queries, at any rotation |
| constraints that are enabled on the same rows and share a cell | one gate, so that the cell can be local |
| gates that differ only in their columns, as halo2-base's do | one gate |
| a selector, or any fixed value that is the same wherever the gate is enabled | a constant of the gate |
| a copy of a fixed cell | a variable, and one row that binds it to the constant |
| a lookup, of any expressions, into fixed columns | a lookup, in a gate's row if there is room |
| a table | its distinct entries, a row each |
| an advice cell that nothing assigns or copies, and an instance column after its values | the constant 0, as `MockProver` has it |

A constraint is *enabled* on a row if it still depends on a cell once that row's fixed values are put in, so a gate needs no selector.
Where it reads only constants, the importer evaluates it, and refuses the circuit if it fails. Rows that halo2 leaves empty cost nothing here.

Rows follow halo2's, one group of columns after another, and a lookup goes beside the gate that makes its value. So few variables cross chunks.

# Independent review of the Noir lowering

**No way to prove a false statement was found.** One valid program was refused, and three lesser faults concern hostile files.

## Only read

Soundness was argued by hand, as a forger who chooses every auxiliary wire. No forged assignment was run.

- Ranges of 0, 253 and 254 bits, reused decompositions, and AND and XOR in both forms.
- Both memory checks: bounds, stamps, the sorting network, and empty arrays.
- Calls under nested guards, hints, and the order and overlap of public inputs.
- The hashes' input widths and carries. In `lookups`: each table's digits, padding lanes, and the wires shared with quintic rows.
- The curve: membership, infinity, the bounds behind each incomplete addition, scalar limbs, and predicates.
- The range checks that Noir's optimizer drops as implied: of array indices, of AND and XOR, and of scalar limbs. The lowering enforces each.

The quintic layout's own passes and the lookup argument were taken as right. `register`, `submit`, and witnesses from `nargo execute` were not tried.

## Run

- Eight new programs, compiled by Noir 1.0.0-beta.26, went through `keygen` and `prove`. Seven ran in both forms, with equal public inputs; Keccak ran only in `lookups`.
  They had skipped and nested calls, variable indices, equal, opposite and infinite points, scalars up to `q − 1`, and repeated and unused public inputs.
  Every valid input was proved. Each invalid one was refused with Noir's message and line.
- Changing any one of a proof's 11 public inputs made `verify` refuse it, in both forms.
- ECDSA and the data bus were refused by name.
- About 800 programs with damaged bytecode gave no panic outside Noir's solver. One was stopped after 8 seconds, and its cause was not traced.

## Findings

These are as found. The first three have been fixed since, each with a test.

| severity | finding |
|---|---|
| Medium | A valid program that sums 17,000 values is refused by default: the compiler emits one expression, and a quintic constraint takes 16,384 terms. `inspect` fails even with `--layout plain`, though `convert` then works. |
| Low to medium | Nested calls are not counted before they are inlined. An 11 KB program of 2^50 empty calls never reaches the size limit; it was stopped after 25 seconds. A 5 KB one of 2^40 products wrote 400 MB in 5 seconds before it was stopped, and would be refused only at 2^30 constraints. |
| Low | Bytecode is decompressed without a bound: 0.6 MB took 710 MB of memory. By reading, so are witnesses and debug symbols. The service does not read these files. |
| Cosmetic | When Noir's solver panics on damaged bytecode, the panic is caught but still printed, and the exit status is that of rejected inputs. |

# Which setup a key trusts

**The problem.** An independent review had false statements accepted in three ways, none of which broke the proof system.
An operator who replaced a leaked setup still got the old keys, since they were cached by the circuit's hash. Any flawless `.ptau` file was called secure, one with `τ = 2` included.
And a halo2-base builder in its `Prover` stage imported as one idle row.

## Replacing a setup

Only the last of these was built.

| | |
|---|---|
| replace the keys under the same id | Published proofs would stop verifying against their circuit's key, and resubmitting a statement would return a proof under the leaked setup. |
| every id is a hash of the file and the setup | No special case, but `b3sum` would no longer give any circuit's id, and scripts depend on that. |
| the first registration keeps the file's hash, and one after a change of setup gets a new id (**kept**) | Old proofs keep their key. An id now depends on the service's history. |

A key that no running setup vouches for takes no batches. That replaced the special check for insecure keys.
One case is left to the operator: if a circuit's key is lost *and* its setup replaced, nothing says which setup it had, and registering is refused as a conflict.

## Naming a ceremony

A file's hash differs for each size and for `prepare phase2`, and is not in a key. `τ·H` is in every file and every key. Only Hermez is known, since it is the only ceremony whose file we could check
against a published hash. The table is one line for each, in `verifier/src/setup_id.rs`. Searching for a small `τ` was not built: it would catch the demonstration and no attacker.

## An import that constrains nothing

halo2 gives no sign that a circuit has dropped its constraints. So the import refuses the two symptoms: advice with no gate, and a public input that nothing reads. Lookups do not count as gates,
since halo2-base enables some on every row in any stage. A circuit that loses only *some* of its constraints is not noticed.
Our own test circuit had a free public input on purpose, which is why there is a way to opt out.

## What is checked

`setup --ptau` writes nothing unless all of this holds:

- The file is whole, for BN254, large enough, and lists a contribution. Its secret is not 0, 1 or −1.
- Each point that is used is in its group, and the first of each group is the generator.
- Each power in G1 is the secret times the one before, by one pairing check under fresh random weights of 128 bits.
- Each power in G2 that a key may hold matches the same power in G1.

A setup file may come from somebody else, so `keygen` and the coordinators check again, under either scheme, every point that a key depends on. A file with a planted
point keeps its `τ·H`, but makes no key. Under PST the id covers all the secrets that a key has, so it depends on the size: `ceremony verify --srs` lists it for each.

Points that are not used, and the contributors' own proofs, are only hashed. `snarkjs powersoftau verify` checks those.
The tests use files that snarkjs made, and [the smallest of Hermez](../tests/ceremony/README.md).

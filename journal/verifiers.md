# The verifiers, and how we know that they can say no

**The problem.** A verifier that accepts too much passes every test of honest proofs. One peer's accepted wrong public
inputs and broken wiring ([proof-system.md](proof-system.md)). We have a verifier in Rust and one in Solidity, which must agree.

## One suite

`crates/snark/conformance` makes the cases, and both verifiers get the same bytes: over 160 changes to fields of proofs and inputs,
over 50 changes to keys, over 190 malformed encodings and 25 forgeries.

Changing a field is a weak test. Almost any change moves the challenges, so the sum-check fails at once and the later
checks never run. Hence the forgers: each starts from a lie (a gate, a wire, the helper, an input) and carries it as far
as it can, by bending the rounds to meet the claim and then the evals to meet the relation. The test names the check
that must stop each.

They need a prover that checks nothing and can be interrupted, and the real one refuses an unsatisfied chunk. So the suite
has its own, of 200 lines, straight from the specification. It gives the same bytes as the real prover at every cut,
which makes it an oracle for that as well. It does share `summand` and `Transcript` with the verifier; the Solidity does not.

**Do the forgeries work?** A forgery that fails for a slip of its own proves nothing. So we put each fault into the Rust
verifier, by hand and one at a time. Honest proofs still passed under every one:

| fault planted | forgeries accepted, of 25 |
|---|---|
| none | 0 |
| the helper left out of the transcript | 4: those with the helper chosen late |
| `λ` drawn without the evals | 6: those with the evals chosen late |
| the public inputs left out of the transcript | 1: the inputs chosen late |
| the prover's first claim believed | 6: every plain lie |
| no check of the relation | 6: those with bent rounds |
| no check of the opening | 12: those with bent evals |
| no wiring term in the summand | 8: those with a forged helper |

Two more faults gave no count: without the gate term a forger divides by zero, and without the sum of `h` honest proofs fail.

**A wrong guess.** We expected any change to a key to spoil its proofs. The first suite had one gate and no public input,
and flipping the key's *insecure* flag left its proof valid in both verifiers. That proof has no rounds and a helper of zero,
so no challenge enters it: it is the honest proof under either key, of a true statement. The specification had claimed
otherwise and was corrected. The suite now has one circuit of one gate and another with no inputs, and changes the keys of both.
An independent review brought the first circuit back beside them, as `no-challenges`, spared that one change only.

## A third, from the specification alone

Two verifiers by one author share the author's misreadings. `tests/python/verifier.py` was written on py_ecc from
`docs/protocol.md` by a reviewer who had seen no code. It accepted all five vectors at its first run, and passes the same
suite, each forgery stopping at the same step. What the document had left to guesswork is in [the reviews](reviews/README.md).

## Time

`cargo bench -p shardproof-conformance`, one thread, median of 101, on a Zen 5 with a load average of 45 on 32 cores:

| gates | decode and verify a proof | decode the key |
|---|---|---|
| 2^20 | 7.7 ms | 2.5 ms |
| 2^25 | 9.2 ms | 3.1 ms |

The target was 15 ms at 2^20, so the code stays plain: a multiplication for each point, no MSM and no prepared G2
points. A service decodes a key once.

## Gas

The target was 1.5M at 2^25, and a real proof costs 1,456,531. By the price list, 1.31M of that is not the code's to save:

| | gas |
|---|---|
| 26 pairings | 929,000 |
| 40 multiplications and additions in G1 | 246,000 |
| the transaction, and 7.3 KB of calldata | about 137,000 |
| everything else, by subtraction | about 144,000 |

So the contract is ordinary Solidity, with assembly only in six short memory helpers; all assembly could save under a tenth.
The margin is 3%, and 2^26 gates would be over. A large saving needs fewer pairings, that is, another commitment scheme.

- **The key is bytes, not generated code.** `shardproof contract` appends the key file to one fixed contract, so there is one text to
  review, and the contract hashes exactly what the transcript should.
- **Points are checked before the precompiles see them.** These refuse a bad point by burning all the gas that they were
  given, which cannot be told from having too little. With points checked first, a failing precompile means too little gas, and
  reverts. Otherwise a caller could make a valid proof look false by choosing the gas; a test sweeps the limit.

# A review of the gnark frontend

The reviewer wrote none of it, and tried to get a false proof: a statement that gnark's constraints allow for almost no challenge, and that the imported rows accept for some values of all their cells.
**None was found, and no panic.** It covers [the argument](../gnark-challenge.md), [the rows](../gnark-rows.md), the reader and the adapters.

## By reading

| what might go wrong | why it does not |
|---|---|
| A count is bound by something else | It must be private and in one term of the whole file. A numerator has only free wires, and a newer wire is free only after a second term. |
| A table has an entry twice | One count takes the reads, and the others are zero. |
| An entry's weight cancels, or is zero | Such fractions are dropped before the table is made, so the entry is not in it. |
| A witness makes a denominator zero | Its leading coefficient is a constant. Degrees stop at `2^40`, so the poles are too few to meet. |
| A read hits another table, or the idle entry `(0, 0)` | The tag is a fixed value, at least 1, and the tuple's first member. Lookups and wiring are separate sums of the protocol. |
| A row of the table is read, or padding is an entry | `on` and `entry` are separate fixed columns, and both are zero in padding. |
| The swap moves a cell out of a product, a power or a check of bits | Only a cell that is in no product and no power moves, with its coefficient. The checks of bits leave first. Reads are seated after the swap. |
| The conversion eliminates a wire that is read | Reads are shared with every window, and the window's own check refuses to eliminate those. |
| A public or committed wire depends on the challenge | Only a wire newer than the challenge can be bound, and the reader refuses a file in which one of those is newer. |
| A skipped instruction is a constraint | In gnark 0.16.3, neither hints nor batched inverses give its setup a constraint. The count of constraints is compared too. |
| gnark unpacks the instructions differently | Its two kinds of run, for words of 64 bits, were read beside ours. We refuse a run that it would read to another length. |

**The adapters** were read beside SP1's verifier 6.1.0 and RISC Zero's. The order of inputs, the masks and the halves agree.
A match starts only at a multiple of five. The verifier refuses inputs that are not below the modulus, or not five for each witness, and the registry records only what a verifier took. So a seal cannot shift, pad or alias a witness.

## A forger of every cell

`tests/hostile.rs` draws small systems: lookups with repeated entries, shared fractions and mixed powers, products of polynomials, fifth powers and bits. It then damages up to two constraints.
If the import takes one, a forger fills all cells of the rows, unused cells and padding among them. A solver that knows only linear algebra must then satisfy the file at 14 random challenges, with the same committed wires for all.

Of 100,000 systems, 56,965 were imported, and half of those had tables. **All 133,722 forgeries were true statements.** That run skipped the import's own check and drew the layout. The test keeps the first 1,000 systems.
For 257 of them a real proof was made, and none could be made once a read was changed.

To see whether it could find anything, 13 faults were planted, one at a time, and 6,000 systems of a slightly earlier drawing tried on each.

| fault | systems with a false statement | what else notices |
|---|---:|---|
| Fractions may have different powers | 13 | the import's check |
| A count may be anywhere | 36 | the same |
| A count may be public | 7 | the same |
| An entry may be in two sums | 21 | the same |
| A constant read may be no entry | 184 | the same |
| A leading coefficient may be a variable | 1 | the same |
| A fraction may be multiplied by the challenge | 1 | the same |
| The coefficient of `X²` is dropped | 380 | the same |
| All tables have one tag | 387 | two earlier tests |
| A wire that is read may be eliminated | 625 | **no earlier test of drawn systems** |
| The swap leaves the coefficient behind | | `check_gates` stops the run |
| The split drops the bits, or does not happen (two faults) | **0** | the test in `tables.rs` |

The import's check refused every false system of the first eight. It ends at the reduced system, so only tests guard the step from quintic rows to `tables`.

**The first 13 false proofs were the solver's own failures.** It guessed small values for wires that the conversion had eliminated, where one needed a half. It now takes advice from the reduced system, and checks the result against the file alone.

## Files

- 54,000 files of gnark were damaged section by section, with the header mended, and taken through to rows. The damage included cuts, huge lengths and 100,000 levels of nesting. None panicked or took over 10 ms, and the process peaked at 7.5 MB. Every prefix of two systems and six witnesses was refused.
- gnark 0.16.3 wrote 19 new circuits with the manual's own lines. They have ranges of 1 to 254 bits, bytes, emulated fields, SHA-256, extreme thresholds of compression, and hand-written uses of the challenge. Sixteen were imported and took their witnesses. A witness that holds only at the manual's challenge, `2^200`, was rejected. Two circuits were rightly refused, and the last is below.

## As a user

The manual was followed with real processes: one coordinator, two workers and anvil. The circuit was a new one of five public inputs, with range checks, an emulated field and fifth powers.

- Four batches became a span, which the relay recorded. One had exit code 1, and one another root of keys.
- `SP1Adapter` got 14 calls with the proof, and the same without it, before and after the record. It took the two good batches, and without a proof only once they were recorded. It refused the other two, and statements that were edited, cut, padded, lengthened, reordered or raised by the modulus.
- With the workers paused, three more batches were submitted, and one was cancelled and replaced. The service was backed up, and restored into an empty folder. All three and their span were then proved with the right statements, and the contract took each proof.
- One block of SHA-256 was proved by `prove` and by the service, under one key.

**One fault was mended.** A solved witness reads as a header of version 0.0.0. So with `--program` and `--witness` swapped, the message blamed gnark's version.

## Left as it is

- **The check can refuse a sound import.** It does not see that `X² + X² − v`, from two wires, is a safe denominator. The message then says "please report that". No gadget writes this, and 1 of the 100,000 drawn systems got that message.
- A constraint of over 16,384 terms is refused with the advice to use another layout, which a system with tables lacks. This was read, and not met.
- `inspect` refuses a solved witness beside a converted circuit, as "not a .wtns file". It needs gnark's own file.
- Memory is linear in the file, but a crafted one could take some hundreds of times its size: 16 terms of 48 bytes for each term of two. Only the tenant's own machine reads these files.

## Not checked

SP1's or RISC Zero's real wrapper; `RiscZeroAdapter` on a chain; a lying worker; the sources of gnark before 0.16.3; a system with tables that is cut into several windows; and the quintic passes, which are older and have their own check.

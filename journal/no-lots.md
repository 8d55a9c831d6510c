# No lots

**Problem.** [Lots](calculators-on-the-fleet.md) had workers calculate a batch's witnesses. They cost a second scheduler, a second kind of evidence and of pay, a sandbox on every worker, and the only message that was no pure function of its request. Sixteen pages of bugs concern them or their calculators.

| for 16 inputs of four `payments`, [on a busy machine](the-tape.md#lots) | the leader's core-seconds | seconds until the acknowledgement |
|---|---|---|
| the leader calculates, with a tape | 0.82 to 0.84 | 0.4 to 0.8 |
| workers with tapes answer lots | 1.0 to 1.4 | 1.1 to 2.2 |

**Chosen.** The leader calculates every stated batch. Nothing gives out a lot, and workers do not link the calculator.

**What it costs.** A circuit that gets no tape, and whose witness takes under 10 s, now loads the leader. Before tapes, lots took a large batch from 27 core-seconds of the leader to 5.9. We know no such circuit, and its tenant can calculate on its own machine.

| what formats 8 and 9 may have stored | now |
|---|---|
| a run with lots | It goes on, and its receipt has their lines. Its notes state their cost too, so that notes and receipt agree. |
| the lots of a batch with no run | They get their receipt at once. If none was answered, the record goes. |
| a false lot that awaits its trial | It is judged, and its batch's receipts wait for that. |
| evidence, receipts, notes and votes | They are read and judged as before, so `Lot`, `FalseLot` and `Examiner` stay. |

| rejected | why |
|---|---|
| Keep the five minutes in which workers hand in unrecorded answers | They kept those only in memory, and this upgrade restarts every worker. |
| Repeat the note that accepts a recorded lot | The receipt pays it anyway. A worker that was never told has a payslip, and no claim. |
| One path for stated and unstated inputs | A statement lets the upload open first, so its witnesses need not all be in memory. Users may rely on that. |

## The bundle of a false lot

The lot takes the place of the request in [a bundle](../docs/evidence.md#a-bundle), and its inputs are all the circuit's shards. The verdict's step is `calculate`, and its chunk is the lot's first witness.

```text
"shardproof/1/lot" 0x00 ‖ field(tenant) ‖ batch (8) ‖ upload (16) ‖ first witness (2) ‖ witnesses (1)
‖ blake3(calculator) ‖ blake3(JSON) ‖ field(blake3(shard) ‖ …) ‖ public input (32) ‖ …
```

The answer is `field(slice)` for each witness, and within that for each chunk. It is false unless every gate holds, and each wired variable has one value in all chunks and in the public inputs.
The judge runs no WebAssembly.

A lot may have several true answers. So its worker signs `"shardproof/1/slices" 0x00 ‖ blake3(lot) ‖ blake3(answer)` as the request. That *claim* has one true reply: `blake3(answer)` if the answer is true, and zero otherwise.
A bundle against a judge's vote has the tag `shardproof/3/evidence`, and `field(the vote's 32 bytes)` before the answer.

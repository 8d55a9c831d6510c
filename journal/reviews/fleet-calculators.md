# An independent review of the design for calculators on the fleet

This reviews the first design, as it stood at 7e568a24, against the sandbox and blame of that time. Nothing of it was built, so each finding is an argument. [The design that replaced it](../calculators-on-the-fleet.md) answers each.

| question | answer |
|---|---|
| Can a tenant's calculator frame a worker? | Yes, with one bug in the engine (1), or with a change to the host that the design allows (2). |
| Can it drain the fleet? | Yes, in three ways that trigger none of the five rules (3, 4 and 5). |
| Can a worker fail a job? | No way was found. Workers can send all the work to the leader at no cost (6), and make blame dear (8). |

Change the design for findings 1 to 7 before building its steps 3 and 4. Findings 2 and 7 also affect steps 1 and 2.

## Framing

### 1. High: a worker signs whatever the engine computes

The design names this risk, and says that only running everything twice would catch another true witness. The tenant also chooses the circuit.
So it can add a free variable, and write into it the result of an instruction that one processor's backend compiles wrongly. Every worker with that processor then signs a lie.
A calculator that escapes the sandbox needs no key either, since the parent signs the child's bytes. The judge trusts its own compiler in the same way.

**Remedy.** Take the engine out of what a verdict trusts.

- The child returns a witness. The parent slices and checks it, so it never signs slices that fail the circuit or the statement.
- `Slices` are a lie only if they are malformed or are no witness of the statement. The judge checks that with the shards, and runs no WebAssembly. Such evidence holds no JSON input, though it has a whole witness.
- A refusal is signed only after an interpreter agrees, and is judged by that interpreter.

This gives up convicting for another true witness. The design already says that such a worker spoils nothing but the proof's bytes. Damaged slices could then not always be calculated again, so the run would go back to `calculate`.

### 2. High: `rules` pins the rewrite, but not the host

The design says that a refusal has no text, so that wording can change. But fetching the text runs the tenant's code. `printErrorMessage` calls back into `getMessageChar`, up to 600 times, and then returns to the calculator.
A calculator can count those calls, and put the count in its witness. A worker that skips the text, or a later version with a longer limit, then disagrees with the leader.

The same holds for the order and number of all calls into the module, the fuel for an import, the 128 MiB of growth, and the limit on a table. `getMessageChar` can also call the import again, through native frames that the rewrite does not count.

**Remedy.** Make the whole of `instance.rs` part of `rules`, with a vector whose witness records every call. Trap when an import is entered twice.
Validate the module before the rewrite: otherwise a `global.set` beyond its own globals becomes a valid write to the fuel. Today's features are Wasmtime's defaults less five, so the fixed list has yet to be written.

## Draining the fleet

### 3. High: pay follows fuel, and allowances follow time

The design says that a tenant gets at most twice the work that it pays for. It also says that an instruction can take a hundred times the usual time. Its rules catch a calculator that becomes slow after its pilot, but not one that is slow *in* its pilot.

Such a calculator takes 9 s a witness in cache misses, on the fuel of 0.09 s. Every lot is on time. A batch of 4,096 inputs then takes 37,000 core-seconds, and pays for 370.
Since a batch has at most 256 lots, each lot lasts 144 s, against the intended quarter of a second or one witness.

**Remedy.** A circuit fits only if its pilot's time for each unit of fuel is within a small multiple of the usual. Derive a worker's limit on CPU time from the paid fuel. Add a batch's calculation to its price and to the tenant's share of the fleet.

### 4. High: an accomplice defeats rules 3, 4 and 5

The tenant's calculator becomes slow after its pilot, and the tenant gives its own workers the true slices beforehand. An honest worker is late, and an accomplice answers the hedge at once.
By rule 3 the miss counts against the honest worker. By rule 5 the tenant may open more lots. Rule 4 never applies, since the leader never has to calculate. Honest workers lose time and standing, and the accomplices gain both.

**Remedy.** Another worker's answer must not decide whether a miss counts. Let the leader time a sample of the lots that were missed, and use that for rules 3 and 4. Keep this step's record apart from a worker's record in proving.

### 5. Medium: compiling is unpaid, and a calculator can be replaced freely

A tenant can register another calculator for each batch, each as dear to compile as the limit allows, and prefetch has every likely worker compile it. Rule 5 counts lots and not compilations.
Honest use suffers too: a cancelled request kills the child and its machine code, and hedges are cancelled all the time. A child for each of 64 tenants also does not fit a worker's 2 GiB.

**Remedy.** Charge each compilation to the tenant's share, at the leader's measured time, and limit how often a replaced calculator returns to the fleet. Cancel by the engine's epochs first, and count children in the worker's memory.

## Workers against a job

### 6. Medium: three free keys send a lot to the leader

A lot has at most three copies, handing back frees no place, and a miss counts only if another worker answered. So if all three copies go to colluders, nobody is penalised.
"One lot in 27" assumes that copies are placed at random. Placement prefers workers that are idle and say that they hold the compiled calculator, and colluders can always be both.

**Remedy.** That of finding 4: count a miss or a hand-back whenever the leader then calculates the lot in time. Give one copy to a worker with a record of paid lots.

### 7. Medium: some waits and ends are not specified

- **An acknowledged job now runs hostile code in the leader.** Today that precedes the acknowledgement, and only compiling has a child. A calculator that crashes the process would crash each next leader. Run it in a child, and fail the job after a recorded number of tries.
- The table of blame has no row for a true `Malformed`, nor for a replay that cannot finish because of the native stack, memory or the compiler.
- Checking names and lengths runs `init` and `getInputSignalSize`, which are the tenant's code. It takes microseconds only if it has little fuel of its own, and a new leader must first compile.
- Nothing limits the fuel or the count in a request. Anybody can sign a bundle that keeps `evidence verify` busy for years. Refuse above a product that `rules` fixes.
- The 512 KiB must include each slice's length, since a report has only 1 KiB more.

### 8. Medium: the cheapest lie gets the dearest blame

A worker returns the slices of an earlier batch. Every gate holds, so the proof runs to its end and fails. Today's blame then tests every chunk twice on the leader before it concludes that nobody lied. Only then are all lots repeated.
A colluder with one false opening ends that blame early, and hides the false lot for another attempt.

**Remedy.** First compare each group's sums of its wiring helpers with that group's public inputs. Groups share no address, so each must balance alone, and the sums are in the journal.
That names a group at almost no cost, and only its lots are repeated. Lookups are pooled across groups, but honest counts balance in each group too.

## What holds

- Having the tenant give the statement is necessary, and the three rejected options fail as the design says.
- No job fails without the leader's own replay. Today's code fails a job at any true refusal by a chunk, so each such path needs a test with false slices.
- Storing slices and signatures before the first challenge keeps later liars convictable. An honest worker who answers about false slices cannot be convicted, since its request names them.
- Counting fuel and frames in a rewrite of our own is the right way to keep evidence valid across versions.

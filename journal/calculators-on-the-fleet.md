# Calculators on the fleet

**This is a design. Nothing here is built.** [An independent review](review-fleet-calculators.md) asks for changes that are not made yet. [The last section](#what-a-review-should-attack) lists its weakest points.

## The problem

A batch of JSON inputs is [calculated](calculators.md) by its tenant or by the leader. For 2^25 gates of `payments`, as 80 inputs, that takes about 20 core-seconds, and slicing takes about 5 more.
The proof of that batch should take about 22. So 15 batches a second would need about 370 cores of the leaders, where one tenant gets 16 threads. The work has to go to the workers.

These must stay true:

- A worker's message is a pure, total function of its request, and only replay convicts.
- No challenge leaves until whoever caused it can be convicted.
- No job fails on a worker's word, and every wait has a bound.
- Evidence verifies in every later version.

A calculator adds an adversary: the tenant now chooses code that honest workers run, and may collude with workers or with the coordinator.

## Who gives the statement

circom's outputs are part of the statement, and only the calculator knows them.

| option | verdict |
|---|---|
| Take the statement from a worker's answer. | No. A liar calculates other inputs, and the proof of its statement verifies. Nothing fails, so nothing is replayed. |
| Take it once two workers agree. | No. Identities are free. |
| Acknowledge with no statement, and let the leader calculate it meanwhile. | No. That is all the work. |
| **The tenant gives it.** | Chosen. A rollup knows its new root. A call with no statement is calculated by the leader, as today. |

So `PUT /v1/batches/N/inputs` stays as it is. A new `PUT /v1/batches/N/stated-inputs` takes `{"public": [...], "inputs": [...]}`. It is a route of its own, since `public` and `inputs` are also valid names of signals.
`submit --input` gets `--public FILE`, and each client an argument. The call is acknowledged once the inputs are durable. Twins, earlier proofs, conflicts and the order of publication go by the statement, unchanged.

## The function

The leader parses the JSON once, at the call, into *packed inputs*: for each signal its name's hash, its length and its reduced values, in the order of the names. It checks names and lengths against the calculator, which takes microseconds.
Such a mistake fails the job at once, with today's message. So no JSON parser is part of what a judge replays.

A *lot* is a range of consecutive witnesses. The acknowledgement fixes the size, so that a lot takes about a quarter of a core-second, or is one witness. A batch has at most 256 lots.

```text
calculate(rules, fuel, calculator, cut key, shards, packed inputs, expected public inputs):
  for each witness w of the lot, in order, in a fresh instance:
    run the calculator             or answer Refused(w, Trapped | OutOfFuel)
    compare the public values      or answer Refused(w, OtherStatement)
    slice it, checking every gate, lookup and kept constraint
                                   or answer Refused(w, Unsatisfied)
    if the slices so far pass 512 KiB, answer Refused(w, TooLong)
  answer Slices, by witness and then by chunk
```

Bytes that are no valid calculator, key or inputs give `Refused(0, Malformed)`, so the function is total. A refusal has no text. The tenant's message comes from the leader's replay, so its wording can change.
The slicer must write each value in its shortest form, as it does today, though workers also read longer ones. That choice becomes part of `rules`.

A true `Slices` answer therefore satisfies the circuit and the statement. **Any other bytes are a lie, even the slices of another true witness.**

Four payments have 10 kB of slices, so answers fit today's message, and workers need no way to write to the bucket. A true `TooLong` sends the lot to the leader, and halves the circuit's later lots.

### What makes it the same everywhere

| source of difference | remedy |
|---|---|
| Wasmtime's fuel changes with its version, so old evidence would stop verifying. | We rewrite the module to count fuel in a global of its own, once for each basic block, by our own table of prices. Bulk operations pay for each byte, and `memory.grow` pays 10,000. |
| The native stack overflows at another depth on another processor. | The rewrite also counts frames, by their locals and operands, and traps at a fixed sum. The native stack is 16 times that. If it overflows all the same, the worker hands the request back. |
| `memory.grow` can fail because the host has no room. | Only the declared limit gives −1. A failure of the host ends the child, and the request is handed back. |
| Floats, threads and relaxed SIMD. | They are refused already. Validity is decided by a fixed list of features and sizes, and never by what the compiler manages. |
| A compiler that runs out of memory or time. | It is no answer, and is handed back. |
| [Our shortcuts](calculators.md#faster-field-arithmetic) in circom's field functions. | They are part of `rules`, with the prices of the calls to our arithmetic. That must then reduce its operands, since arkworks defines no result for others. |

`rules` is a number in the request. A judge keeps the rewrite of every number that was ever released, with vectors that pin its output. The engine is then free to change.
Wasmtime's own fuel was the other option. It needs no rewrite, but we would have to link each old Wasmtime for ever. The client and the leader use the same rewrite, so there is one way to count.

## Messages

| | |
|---|---|
| `CalculateRequest` | Tag `shardproof/1/calculate`, the `JobName`, `rules`, the fuel for each witness, the first witness and the count, and the digests of the calculator, the cut key and the lot's packed inputs. Those include the expected public inputs. The cut key names the shards. |
| `Order::Assign` | It carries either kind of request, with the sources of its inputs. Short packed inputs come inline, like short slices. The calculator and the shards are cached and served like keys. |
| `Reply` | Unchanged. It signs the digests of the request and the answer. |
| Evidence | Unchanged but for the request's tag. Its inputs are the calculator, the cut key, the packed inputs and all shards. `evidence verify` compiles in a bounded child, and a child that fails gives a mistrial. |

`accountable` has no I/O, so `Judge` takes this function as a parameter, and the worker, the leader and `evidence verify` pass the same one.

A worker runs calculators in one long-lived child process for each tenant, with no key, no files and no network. It holds the worker's limits on memory, and is killed when its request is cancelled.
A worker compiles for itself, and never loads machine code from the coordinator. `Hello` says whether it takes calculators.

## Which circuits

A circuit *fits* if its calculator and shards take at most 64 MiB, which bounds evidence; if one instance, one witness and one decoded shard take at most 1 GiB; and if the leader compiled it within a quarter of a worker's limits.

The leader calculates the first lot of a new calculator itself. This *pilot* gives the fuel and the CPU time of one witness, which go in `CalculatorRecord`.
Requests get twice that fuel. A circuit that does not fit, or whose pilot took over 10 s a witness, has all its lots calculated by the leader, after the same early acknowledgement.

## Records

| record | change |
|---|---|
| `JobRecord` | Its manifest is either today's, or `Inputs { public, calculator, lot size, lots }`. Each lot is a `SliceRef` into one pack in the upload's folder. The pack is stored twice, since only the tenant could replace it. |
| `CalculatorRecord` | The pilot's fuel and time, and until when it is off the fleet. A job or a journal names the folder of its calculator, so the collector and backups keep one that was replaced. Retiring is refused meanwhile, as for any witness. |
| The run's journal | A new first barrier, `calculate`, whose "chunks" are lots. Its entry has the fuel that was asked, and each lot's signer, signature and answer digest. The answers lie in the barrier's blob of replies. |

There is no second store of slices. A `SliceRef` points into that blob, so one PUT serves as the journal and as the pack, and is collected after the receipt.
A rewind adds a blob and deletes none, so each attempt has its own list of slices.

**Slices and signatures are durable before the first challenge.** Evidence against a later liar needs the very slice that its request named, even a false one, which nobody could calculate again.
`wires` has no challenge, so it starts for a chunk as soon as its lots have answered, like today's early work. Its challenges and all `accepted` notes wait for both blobs and the mark. The two barriers share that wait.

If a leader dies before then, the next asks again, and workers answer from their caches. If the blob is damaged later, the lots are asked again and held to their recorded digests.
A recorded answer that was false convicts on its signature alone. Only a later lie about those false slices then goes unproved, and that work is `unchecked`.

## Blame

| what happens | what the leader does |
|---|---|
| A refusal, a malformed answer, or two different answers | It replays the lot, from the refusal's witness first. A false one convicts, and the replay is the lot's answer. |
| The replay agrees with `Trapped`, `OtherStatement` or `Unsatisfied` | The job fails, with circom's message or the public value that differs. Nobody is blamed. It names the first wrong input: the leader waits for the earlier lots, and replays only the lowest refusal. |
| The replay agrees with `OutOfFuel` | It goes on, up to today's limit. If the calculator ends, that is the lot's answer and the new pilot. Otherwise the job fails. |
| A chunk truly refuses its slice in a later step | It replays the lots of that chunk's witnesses, after finding which slice fails. |
| The proof fails | Today's blame runs first, on the slices that were sent. Where it would now say `inconsistent_witness`, some lot is false. |

In that last case other workers repeat every lot, and the leader replays a disagreement. Colluders can agree, so the leader then finds the witness itself.
It derives each witness from its slices, and sums its wiring, lookups and public inputs at challenges of its own. That is field work, about as dear as slicing. The first witness that does not balance has a false lot, and its replay convicts.
So a job of inputs never fails as `inconsistent_witness`.

The run then goes back to `calculate`. The convict's other lots are asked again, and chunks whose slices are unchanged keep their `wires`. Workers who answered truly about false slices are `redone`.
Each failed attempt still costs a key. With one more barrier the bound is `B + 3` attempts, and in the last the leader calculates every lot that it has not replayed.

A liar who sends another true witness of the same statement spoils nothing but the proof's bytes, and saves itself no work. It is convicted if a hedge or a sample meets it. The first durable proof of a statement wins, as today.
A liar who hides a wrong input behind false slices may make the failure name a later wrong input. The failure is still true, and the audit of the unproved run finds that liar.

Replays run in the tenant's [share of the leader](bugs/two-tenants-hold-calculator-memory.md), so a slow calculator delays no other tenant's trials.

## Scheduling

A lot's expected time starts as the pilot's. Its allowance also counts the download and the compilation, about 4 core-seconds, so placement prefers workers who hold the compiled calculator, and prefetch compiles ahead.

**An endless calculator must not spread.** Running out of fuel is a signed answer, so it ends the request. With twice the pilot's fuel it comes before the first allowance is over. Today's limit is over 100 times what `payments` needs, and the backstop would have copied such a request to the whole fleet.

**Nor must a slow one.** Fuel does not bound time: a load that misses every cache takes some hundred times the usual instruction, and a calculator can begin that after its pilot. So for this step alone:

1. A lot has at most three copies. At the second allowance the leader calculates it too, which bounds the wait.
2. A worker hands a lot back after two allowances of CPU time. That frees no place for another copy.
3. A miss counts against a worker only if another worker answered that lot in time.
4. If the leader's own CPU time is over four times the pilot's, or a job truly runs out of fuel, that tenant's calculators leave the fleet for a minute, doubled each time. Their open lots are cancelled.
5. A tenant's open lots are at most twice the number that it has had answered in time since then, plus eight.

With a third of the fleet sitting on requests, one lot in 27 goes to the leader.

## Pay

A receipt gets a line for each worker and lot under `calculate`, with the usual credits. `tally`, notes and claims need only that barrier's number of lots and its cost.

The cost is the pilot's fuel at a fixed rate, plus slicing by rows. It is never the fuel that an answer reports, since no proof vouches for that. A tenant who makes its pilot cheap gets at most twice the work that it pays for.
A worker checks the cost in its notes against the fuel in its request. Compiling is unpaid, like fetching keys.

A verified proof vouches for the `used` lots. A true refusal is `used` in an unproved run. Other lots of unproved runs are sampled by the audit, as any step is.

## Stacked witnesses

- Slices are per witness and per chunk of one copy, so a lot is the same whatever the width, the lanes and the capacity are.
- Lots are cut at multiples of a group's witnesses, or divide a group evenly. So a group's `wires` waits for the fewest lots, and a false lot redoes the fewest chunks.
- Spare places repeat the last witness's slices. They are not calculated or paid twice.
- Folding hides which lane is wrong, so the search for a false witness works on unfolded slices.
- 4,096 small inputs are at most 256 requests and one blob. A span of batches takes each batch's slices as they are, so they must be kept until the span is proved, or be calculated again from the inputs.

## The order of work

1. The rewrite and its vectors, in place of Wasmtime's fuel. Measure it, since today's counting costs 30%.
2. The new call, its records and the `calculate` barrier, with the leader as the only one who answers. This already gives the early acknowledgement.
3. The request, the judge and evidence.
4. The worker's child, placement, and the five rules above.
5. Blame and pay. The lab needs these liars: garbage, a false refusal, one changed value, slices of other inputs, two chunks of different true witnesses, and another true witness. It needs these tenants: endless, slow after its pilot, deep recursion, and a wrong statement.
   Kill the leader at each write between the acknowledgement and the first challenge.

## What a review should attack

- **A bug in the compiler can frame a worker.** A tenant who finds code that Cranelift compiles wrongly on one processor gets a signed false refusal. Before it signs a refusal, a worker should repeat that witness in an interpreter, and hand it back if the two differ.
  Another true witness would pass that test, and only running everything twice would catch it. A market that takes stakes must know this.
- **Evidence publishes the inputs.** A bundle has one slice today. This one has whole inputs, which may be private keys, and so does the worker. That is why the fleet is used only by the new call.
- **The leader is the last resort** for slow lots and for replays. A fleet that mostly sits brings back today's rate.
- **Rule 4 trusts CPU time on a busy leader,** which varies twofold on our machines.
- **WebAssembly makes a batch about twice as dear** for the fleet. A tenant with its own cores and a native calculator is still the cheapest.

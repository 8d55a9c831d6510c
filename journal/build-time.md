# Why did one crate take six minutes to check?

A release build of 507f417b took 19 minutes on six threads of a busy machine, and 84 CPU-minutes. `shardproof-api` had 360 s of that before it generated any code, all on one thread, and the commands and the lab waited for it.

## The cause

We ran `rustc -Zself-profile` on a check of that crate. Of 68 s, 40 were in `type_op_prove_predicate`, and the flat profile was the trait solver on auto traits.

An `async fn` has the futures that it awaits inside its own type. Each handler must be `Send`, so the compiler walked from the handler through the leader into the S3 client, with its retries and its members. Those types have lifetimes, so the result is not cached, and a future that is reached along ten paths is walked ten times.

The same nesting costs code. The body of an `async fn` is compiled in the crate that polls it, like a generic function. `-Zdump-mono-stats` showed the whole coordinator in the commands' library, and twice more in the lab's binary.

## What we did

`#[boxed]`, which is `async-recursion` under the name of its use here, gives a function a boxed future. Callers then see a pointer. It costs an allocation for each call, beside a request to a store.

| change | by itself |
|---|---|
| Boxing the store's futures: blobs, the archive and marks | Checking `shardproof-api` went from 68 s to 15. Its release build went from 516 s of wall time to 102. |
| Boxing the entry points of the coordinator, API, client, relay, market and lab, and making Noir's reader not generic | The code that the commands' library generates halved, from 4.5 to 2.4 million of the compiler's units. The lab's binary went from 2.5 to 0.8. Much of that moved to its own crates, so the six largest went only from 14.6 to 11.0. |

Those times are single runs on a machine with a load of 20 to 60. CPU times of the second step were useless there: at a load of 165, with two threads on each core, they did not fall at all. So we give its sizes.

On 32 cores that ran nothing else, one timing each of `cargo build --release --locked`:

| | wall | CPU | aim |
|---|---:|---:|---|
| 507f417b, cold | 541 s | 68 minutes | |
| d3162b20, cold, which also has gnark, generations and jemalloc | 171 s | 51 minutes | 30 CPU-minutes |
| d3162b20, after an edit of the coordinator's `driver.rs` | 105 s | 15 minutes | 90 s |

So the long chain on one thread is gone, and both aims are missed. What is left is code generation, spread over the dependencies and six of our crates.

## What we did not do

| option | why not |
|---|---|
| `opt-level = 1` for the commands' crate | `setup`, `keygen` and `prove` were unchanged, and `generate` took 45% longer. But the worker's shell and its HTTP/2 client are generic, and are compiled there. We did not time those. |
| A lower level for Cranelift, which with Wasmtime is a third of the dependencies' time | It compiles tenants' calculators, and they wait for that. Not tried. |
| Erasing the closures of `Leader::call` and `peek` | About 300 copies, but only 5% of the API's code. |

The dependencies alone took 1,600 s of the first build's 3,500, summed over its units.

## Old formats without their programs

CI built three earlier commits, at 25 CPU-minutes each, to upgrade from them. It now builds only 507f417b. [`tests/stored`](../tests/stored/README.md) has what each of the others stored.

| what the earlier programs checked | what checks it now |
|---|---|
| Their stores and backups open, and outlast the metadata store | The same, on the archives, with a job in every state. That is more than before, when the stores had three proofs. |
| A circuit keeps its id, layout and key, also after damage | `stored/registered.rs` |
| Their verifier contracts serve the relay | Those contracts, from the archives |
| Their judges agree with ours | A digest of the test's bundles. All three judges passed on those bytes. |
| A rolling upgrade under load, on etcd and Garage | Only from 507f417b. `scripts/upgrade-from` still runs it for the others, by hand. |

An independent reading found more checks that now run only against 507f417b, or by `scripts/upgrade-from`:

- Our backup leaves the stores usable by the earlier program, and copies its archive byte for byte.
- A rehearsal restores its backup.
- A new batch is proved after damage to its keys, and a lost cut key is registered again.
- A wrong witness gets the right message in an old layout. `register --witnesses` meets a circuit that 80150ee or dd873cc made.
- Workers of an older protocol are refused and not blamed in a real upgrade. 507f417b has today's, so this no longer runs in CI.

The archive of format 6 showed one difference that no test had compared: its API named a setup by another hash. Format 7 changed that on purpose, and the name is stored nowhere.

## What CI takes now

With warm dependencies, 567ae7e4 took 19 minutes on 32 cores with IFMA, of which its 2,465 tests took 15. A cold run of 1520a70a took 26. So the aim of 15 is missed, and the tests alone use it up.
The three longest are full fleets in virtual time, at six to eight minutes each on a loaded machine. A release build of 1520a70a took 3 min 21 s from cold, beside other builds.

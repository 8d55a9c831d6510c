# Independent reviews

Each review was done within the project, by somebody who had not written the code. None is an outside audit. They are in order, the oldest first, and each describes the code of its time.
The last column of each table of findings says where that finding stands today.

## Cryptography

Done from the documents and the code, without the author's reasoning. It is a review with tests, not a proof, and it
takes arkworks, secp256k1, BLAKE3 and Keccak on trust.

**No proof was forged for a sound circuit, no honest worker was framed, and no good witness was declared bad.**

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A false helper passed all three cheap checks.** A chunk's sum of `h` is not in the transcript, so a liar who foresees `α` and `z` can fit the sum to it. Blame then replayed only the first round: it convicted that signer alone, and kept the false commitment, which spoils the next attempt too. | medium | Fixed: such a chunk is replayed from the start. The attack is `crates/core/accountable/tests/run/false_helper.rs`. |
| 2 | **A gate that reads an unused cell constrains nothing.** The honest prover puts zero there, so such a circuit passes its author's tests, yet the verifier accepts a proof of `5 = 0`. `Builder` made such gates without complaint. The conversion and the generators do not make them. | medium | `Builder` refuses them; the forgery is in `crates/snark/conformance/tests/rust.rs`. `keygen` and registration now refuse them too. |
| 3 | The first participant of a ceremony could hand back one of another size, and `verify PREVIOUS NEW` accepted it. | low | Fixed, with a test. |
| 4 | `Rollup.sol` said that it is safe to let anyone post. The generated `rollup` circuit has no signatures, so with it anyone who knows the state can move any balance. | low | The contract and [circuits.md](../../docs/circuits.md) now warn of it. |
| 5 | Lies are looked for only when a whole proof fails. If a job ends otherwise (cancelled, past its deadline, or with a slice that no chunk could prove), garbage in it is not convicted and is listed in its receipt. | low | Such runs are now [sampled](../../docs/market.md#work-that-no-proof-vouches-for) before their receipt, and lines that were not are marked `unchecked`. |
| 6 | The conformance suite had lost its circuit with no rounds and no inputs. | low | Restored as `no-challenges`. |

### What was tried without success

- **Forging.** The Rust and the Solidity verifier were read against the specification: what the transcript absorbs, the range of
  each word, the contract's unchecked sums and scratch memory, and failing precompiles. The circom conversion was read for
  dropped constants and aliased wires, the rollup for free variables and wrap-around, and key generation for wrong multiplicities.
- **Framing.** `crates/snark/prover/tests/suite/hostile/crafted.rs` asks 4,080 queries of 240 chunks that no key generation would make:
  values at the edges of limbs, extreme addresses and multiplicities, and bases of equal, opposite and zero points. The answers are the same
  from the first prover (arkworks), the AVX-512 kernel and the portable one, on one thread or many, afresh or after any other queries.
  The worker's caches are keyed by all that their contents depend on, and its signatures by purpose.
- **Blaming the witness.** If every chunk passes its checks or replays clean, and every first round is true, the sums of `h` are true.
  A good witness's sums cancel, and then the proof verifies. So workers cannot bring about `inconsistent_witness`.
- **Biasing the ceremony.** Cancelling or relating others' factors needs a discrete logarithm that the proof of knowledge demands.
  The last participant can choose among setups, as [ceremony.md](../../docs/ceremony.md) says.

### The opening over powers of tau

[Our variant of Mercury](../../docs/protocol.md#11-the-opening-over-powers-of-tau) was attacked before it was built, assuming a forger who holds every
power in the largest public file. The reviewer worked by hand and on a model in which points are their logarithms, and read neither
the Rust nor the paper. **The verdict: sound, given the rules below.** The argument in protocol.md is the reviewer's.

| # | finding | what became of it |
|---|---|---|
| 1 | The design's transcript stopped at `ζ`, and PST's opening is not absorbed at all. Leaving out any one message forges, as does reusing a challenge. | All five messages are absorbed. Ten such forgeries are tests: each passes under the challenges that it expects, and all three verifiers reject it. |
| 2 | A remainder that is too long forges, unless `D(ζ)` is computed by the verifier. That holds with a single block too. | It is computed. Tested, with excess degree in each of the other polynomials. |
| 3 | Proofs in one call cannot simply be added up, though each has its own `ω`: two false ones cancel. | The weights are hashed from all the proofs. A test shows the forgery passing a contract without them. |
| 4 | The model's check of a chunk ignored lengths: one remainder too many spoiled the proof, and no chunk failed. | An answer of any other length does not decode. |
| 5 | A flawless `.ptau` file may have a known secret, and an unchecked `τ^b·H` forges anything. | Each power in G2 that is used is checked. `setup` [recognises the Hermez ceremony](../../docs/setup.md#from-a-public-ceremony), and refuses any other without a flag. |
| 6 | `ζ = 0` must be rejected. Other exceptional challenges do no harm if `A` is computed as a product. | Both done, and tested with forced challenges. |
| 7 | Only the first `2^s` coefficients of the fold are bound, so proofs are not unique. The error bound depends on the public file's size. | Stated in protocol.md. |

The attacks are in `crates/snark/conformance/src/opening/powers.rs`, and the damaged files in `crates/service/cli/tests/ptau.rs`.

### The simulator's calm spell

The simulated driver once committed only 1 to 7 waiting items at a time, and some seeds never ended. The review put that back, and
watched seed 3: the queue grew steadily to 7,000 items in 300 s. Tenants there call again without waiting for an answer, faster than such
small groups can be committed, and once the wait passes an upload's expiry no submission can succeed. That is overload, and not a cycle in the core.
The real driver takes any number of callers and 127 writes in a commit. The simulator's calm spell had no limit at all, and now has that one;
its largest group in 200 seeds was 38 writes. The real driver's queue had no bound of its own either; it has one now (Security, below).

### The specification

A reviewer who had seen no code wrote `tests/python/verifier.py` from [protocol.md](../../docs/protocol.md). It accepted every vector
at its first run. These points had been left to guesswork, and the document now settles them:

- The sections said to be enough for a verifier did not give the order of the 15 columns.
- Whether a verifier refuses a key that is insecure, has more inputs than cells, or has the identity in G2. It does not.
- The JSON of public inputs: its encoding, white space, escapes, and numbers in place of strings.
- Which `C_k` come from the key and which from the proof, and the pairing product when `n = 0`.
- Which `n` of a larger setup's secrets a key uses. The text suggested the first, and the code takes the last.

## Security

Done from the documents and the code, without the author's reasoning, as a stranger, a tenant and a worker.
[SECURITY.md](../../SECURITY.md) has the threat model that came of it.

**Nobody read or changed another's data, and no decoder failed. But each of the three could exhaust the leader or hold up everybody's jobs.**
Figures are from one run over loopback, before and after; findings without figures were made by reading, and then given a test.

| # | who | finding | weight | what became of it |
|---|---|---|---|---|
| 1 | stranger, tenant | **4,200 idle sockets locked everybody out of the API**, because the newest connection was the one refused. A tenant could do the same for good with streams of events. | high | The API has the gateway's door: each caller, and strangers together, push out only their own oldest. |
| 2 | worker | **Reports were read as fast as they came.** One can list 30,000 keys for the core's single thread, and 8,192 of a megabyte each could wait for it. | high | Each key pays a toll in time, across its connections (`gateway/toll.rs`). |
| 3 | worker | **A worker could set its own deadline**, by claiming a link of one byte a second or answering a ping late. Where hedging needs a request to be late, it then held the job up. | high | Deadlines allow for no worse a link or round trip than [the operator accepts](../../docs/scheduling.md#the-backstop). |
| 4 | tenant | **Every abandoned upload kept its table of slices for ten minutes.** Opening one batch of 8,192 chunks 1,000 times took 1,051 MiB. | high | 256 tables a tenant: 301 MiB, and no more after that. |
| 5 | tenant | **JSON bodies were outside the tenant's allowance.** 40 unfinished ones took 656 MiB. So was the cut key. | high | They count: 16 MiB. |
| 6 | tenant | Skipping a batch took its uploads out of the queue's limit but left them open, so any number could be kept in the core and the stores. | medium | The newest 32 are kept. |
| 7 | tenant | A granted URL takes a body of any length, even after its slice is confirmed, and the relay and the judge read that whole into memory. | medium | Longer blobs are not fetched. Signing the length was tried, and the S3 library refuses to; the bucket still needs a quota. |
| 8 | tenant | Public inputs are held in memory, and a circuit could have three for each gate. | medium | `--max-public-inputs`, 4,096. |
| 9 | tenant | The driver's queue had no bound, and a caller who hung up left its writes there. | medium | 1,024 calls; a place is given back by the commit, not by the caller. |
| 10 | tenant | Keys were made for a gate that reads an unused cell (Cryptography, 2). | medium | `keygen` and registration refuse it. `cut_keys` alone does not: the prover's tests need such gates. |
| 11 | worker | 16,384 identities that came and went kept new workers out for ten minutes. | low | Those who have gone make room. |
| 12 | local user | Generated tokens and the TLS key were readable by all, if their folder existed already. | low | For their owner only. |
| 13 | tenant | Whoever first registers a file chooses its cut for every tenant. Storage has no quotas. Unread JSON answers are bounded only by connections. | medium | Keys and witnesses now have a quota, and any tenant can register another cut. Unread answers are not fixed; see [SECURITY.md](../../SECURITY.md#what-is-not-defended). |
| 14 | worker | A worker that joins again claiming a job's chunks is preferred for them, so one worker can see a whole witness. | medium | Fixed: only a new leader heeds a claim, and for twice a share at most. Witnesses are still [not secret](../../SECURITY.md#what-is-not-defended) from workers. |

The tests are in `crates/service/cli/tests/api/exhaustion.rs`, `crates/service/coordinator/tests/core/hostile.rs` (all four fail without their fixes),
`crates/service/lab/tests/gateway/hostile.rs`, `crates/service/lab/tests/stores/blobs.rs`, and beside the leader and the credentials.
Three defences had no test, and held when they got one: a ticket's expiry, the time that a stranger is given, and the relay's budget.

Tried without success: reaching another tenant's records (each route was read), copying a blob through a granted URL, markup in the dashboard (it
never writes HTML), tokens in logs, and extreme values in a worker's heartbeat.

The test of a crash at every write had been narrowed to one kind of lie, a false helper. Its checks are sound, but that is only one of the
three ways to a verdict. It now also sweeps a false opening, which is repaired in place, and a malformed answer, which is replayed at once.

### Fuzzing

Each target of `fuzz/` ran for 621 s on one core of a busy machine, from valid seeds, with AddressSanitizer, overflow checks and a limit of
512 MiB an allocation. **None found a failure.** Checksums of block files are put right before each run, so that mutations reach what is behind them.
Inputs were 16 KiB at most, so no file of many blocks was tried, and ten minutes is little for the three slow targets.

| target | reads | also requires | runs |
|---|---|---|---|
| `proof` | proofs | one encoding; only the true one verifies | 6,889,255 |
| `key` | verifying keys, cut keys | one encoding; the proof verifies under no other | 4,948,814 |
| `evidence` | evidence | one encoding; a true answer never convicts | 4,749,653 |
| `session` | messages of both directions | orders survive encoding | 5,712,131 |
| `answer` | requests, answers | one encoding | 6,915,305 |
| `chunk` | a request, shard, slice and basis | a well-formed answer, always | 629,551 |
| `r1cs` | .r1cs | what converts can be read | 9,573,246 |
| `wtns` | .wtns, whole or in part | what is sliced satisfies its chunk | 8,999,965 |
| `circuit` | circuit files, through key generation | its shards can be read | 148,187 |
| `setup` | setup files | | 332,664 |
| `ceremony` | a ceremony's files | | 125,472 |
| `json` | logins, tickets, receipts, public inputs | only the market's ticket admits | 7,488,742 |

Schemathesis 4.32 called 32 of the API's 33 operations (not the endless stream of events) as a tenant and as an operator, against
`shardproof up`: 25,756 cases before the fixes and 12,074 after. There was no server error, no answer outside the document and no
call let through without a token, and the leader kept its term. Random bodies seldom pass the first check of a witness or a slice; those are the decoders' part.

## A new user, and a maintainer

Done from a fresh clone: the README's two commands, the tutorial, and joining a worker, with a newcomer's mistakes. Then the tree was
read, with every link, named path and documented flag checked by script. The machine already had etcd, Garage, Chromium and promtool, so
**their installers were read, and run only as far as their checks**. It was Debian 12; Ubuntu was not tried.

The demo and the tutorial worked at the first try. `crates/service/cli/tests/newcomer.rs` tests findings 3 to 6.

| # | finding | what became of it |
|---|---|---|
| 1 | **The suite was red.** In `failover`, both jobs ended before the benchmark struck. | The benchmark now aims earlier after a miss. The test is unchanged. |
| 2 | The crash test counted a blob for each slice, and failed when small slices shared one. | Replaced by [two](../benchmark.md#two-tests-that-failed-on-their-own-arithmetic), one for each case. |
| 3 | **No document said how to start a coordinator**, so tickets could not be tried. | [operations.md](../../docs/operations.md#a-coordinator) does, and the tests run it. |
| 4 | `--wait` was silent for ever when an earlier batch was missing. | It says what it is waiting for. |
| 5 | A worker with the wrong CA said `BadSignature`, and with the API's port `InvalidContentType`. A file in place of a circuit's id gave `Odd number of digits`. | Each says what to do. |
| 6 | A second `up` on one folder hung. A small cluster suggested a circuit too large for its setup. | The first is refused, and the second fits. |
| 7 | **The library that makes Garage durable was never rebuilt** once any version of it existed. | The library has given way to [a patch](../patched-garage.md), whose hash is in the version that the installer checks. |
| 8 | Any version of Garage, etcd or Node passed. `make`, `openssl` and Python's `venv` were assumed. Without `sudo` there was no advice. | Checked, installed, or explained. |
| 9 | Debian starts etcd and Prometheus as services when it installs them. | Fixed: their packages are only unpacked. |
| 10 | The power cut test misses a race in that library, and cannot see an unsynced block. | The race has a test. [The block has none](../old-disks-and-power-cuts.md#a-power-cut-did-undo-a-put). |
| 11 | `Blobs::get_file` had no caller. Eight dependencies had their version in several places, and some were listed twice. | Removed, and stated once. |
| 12 | The map lacked the lab, `tests/`, `scripts/` and seven modules, and had two crates out of order. The journal had no index. | Added. |
| 13 | **A replaced Garage node could say that it had caught up while it lacked blocks.** A fault test caught it once. | [Reproduced and fixed](../old-disks-and-power-cuts.md#a-node-said-caught-up-without-its-blocks). The test is unchanged. |

No Rust file has 400 lines, and what a search for repeated code found was declarations and attributes, so nothing was split or merged.
The one binary carried the lab, rogues included. It has [since been split](../two-binaries.md).

## The promises, after the last fix

The promises were listed afresh from the requirements and the documents, and compared with the [campaign](../../docs/fault-campaign.md)'s checker.
Then the campaign and the simulator ran once more, and [found nothing](../runs/campaign.md#on-one-machine). The run on separate machines was not repeated.

Three promises had no check, and now have one: a convict forfeits every run that ends after its verdict; a proof with no work comes from
a batch that did the work; and no job fails before its deadline. Each fires on a forged record, and none on seven earlier ones, those of
the separate machines among them. The campaign still does not check that a job fails promptly *at* its deadline, or that an unresponsive worker is taken back.

The documents promised too much in five places, and were corrected:

- `/readyz` can be stale, so two coordinators can be ready at once.
- A leader that no worker has ever reached does not step down. While none reaches the blob store, reads are refused too.
- A leader that dies between a rewind and its repair lets liars spoil that step again.
- A run that needs no work has no receipt.
- `proved: false` is also what the loser gets when two batches with one statement race, so honest work there goes unpaid.

Tests that had been changed were read by somebody who had not changed them:

| change | right? | as strict? |
|---|---|---|
| One paid proof for each statement, not each batch (639647f) | Yes. | Yes, and it also rules out paying twice. |
| One more run, if it is proved with no work (639647f) | Yes. | No: it did not ask that the proof exist elsewhere. Now it does. |
| A convict forfeits the run of its evidence and the proved one (e0fdc92) | Yes: a signed receipt cannot be taken back. | No: it let go of unproved runs *after* the verdict too. These are checked again, in every job. |
| The crash test, in two sizes (723b8f5) | Yes: a job is sure of only one blob when slices are small. | Yes, as a pair. With small slices the floor fell from 23 crashes to 22, and a sweep can miss a write as the count varies. With large ones it is every write. |
| The benchmark strikes earlier after a miss (8502608) | Yes. It changes a fault's timing, but only so that one falls. | Yes, the assertions stand. A blow after a miss falls in a job's first half. |
| Two pinned digests of the prover's answers (3728dd7) | Yes: the queries changed, and the chunk function lost only its probe. | Yes, for every step that remains. That the new values are the first prover's was not recomputed. |

## The changes for operation and speed

An independent review of everything from eb42b6a to a36b26f: forwarding, stepping down, unreadable records, deadlines across leaders,
quotas, evidence that is assembled on download, and the new queue and placement.

**No way was found to a wrong proof, a framed worker or a panic in the core.** Each fix has a test in `crates/service/coordinator/tests/core` that fails without it.

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A worker gained by a false account of its time.** One of four equals that claimed a microsecond and 256 threads was given 618 of 640 paid requests, and barriers took 3.8 times as long (in virtual time). A slow one that claimed nothing doubled its share. | high | Fixed: the leader uses only its own clock, and workers no longer report their time. |
| 2 | **One tenant's 32 tiny jobs kept all others out,** for as long as its turns came first. Turns are counted in rows, so that could be thousands of jobs. | medium | A tenant with nothing running is always let in. |
| 3 | **Renaming the collected folders fails the jobs that an older version acknowledged,** as `witness_lost`, and leaves its folders uncollected. | medium | That version's stores are now [refused](../../docs/operations.md#rolling-upgrade) for their format, and left as they are. |
| 4 | A damaged receipt is archived like any other. Put back after that, it never replaced that copy, and if no later one was in the store, numbering went back to it. | low | Fixed. |
| 5 | A circuit's key was not checked against its digest at recovery, so damage that still decodes was used. | low | Fixed. |
| 6 | A tenant is charged a turn for each upload that it abandons, and a second for one so slow that the queue passes it. That batch then waits behind the tenant's later ones. | low | Not fixed. It delays only that tenant, and only on a busy fleet. |
| 7 | **A job hung beside an idle honest worker,** found by the simulator (seed 290410630 on 0b92904). The leader reckoned that worker busy for eleven more hours, so a silent one kept the requests. A step's first answer can be instant garbage, beside which the honest look endlessly slow, and they were booked at that speed. | high | Nobody is booked for more than the usual time, or thought over 32 times slower than usual (44cb50c). The same 3,000 seeds then passed. |

Half of the [campaign](../../docs/fault-campaign.md)'s aimed calls now ask to be forwarded, so every promise is checked through standbys too. It already
checked each downloaded bundle against its verdict's digest. Its faults are too short to make a leader step down on purpose, and it neither fills a quota nor damages a record.

With fixes 1 to 5, on cca61bf, each checker ran once, from a seed drawn at random, on a busy machine. The campaign (seed 2716028102) had **52 faults, 1,265 jobs,
25,358 calls and 40 verdicts, with no violation**; 6,444 of the answers were to calls that asked to be forwarded.
`shardproof-lab simulate --seeds 3000 --first 376330000` kept every promise, under 52,888 faults.
On 0b92904, which has later changes to placement too, the campaign (seed 1928212601) had 58 faults, 1,408 jobs and no violation, and the simulator found 7.

| changed test | right? | as strict? |
|---|---|---|
| Colluders are convicted (1726c91) | Yes. The failed run logged no lie, and nothing promises a worker work: eight chunks miss three of fifteen workers once in thirteen fleets. | No: under ordinary placement it no longer asked for a conviction. Now it does, if any lie was told. |
| The soak is judged by deciles (162b5ac) | Yes: a line fitted to etcd's sawtooth finds growth that is not there. | **No: it allowed twice the drift,** and four times for uploads. It now compares over half the run, with the first limits. By that rule [the run of that time failed](../soak.md) on the leader's memory. |
| etcd's log may take seven files of 65 MB (bb1d4d4) | Yes: a file is closed after it passes 64 MB. | Yes: an eighth still fails. |
| The simulator assembles evidence (b97de28) | Yes. | Yes: it still judges the whole bundle, and now checks its digest too. |
| Rogues pass on their time; renamed folders and moved helpers in other tests | Yes. | Yes, no assertion changed. No rogue misreports its time, which is how finding 1 went unseen. |

## Checked storage, and the three state machines

An independent review of b28f2c6 to 192cb5d, with [two records on separate machines](../runs/campaign.md#with-damage-on-separate-machines). **It saw no wrong proof, and no honest worker blamed.**

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A new leader could acknowledge a job on a slice that then vanished.** Garage shows an interrupted write, and later takes it back: 13 of 227 adopted blobs in a test. | high | Fixed in 4a5259b. It would explain a job that once failed in the test of rolling upgrades. That failure did not come again on the old code, in 100 runs and in 19 with forty failovers each, at loads of 100 to 160. |
| 2 | **etcd stayed down after all members were killed,** since one could not read its log for a moment and never tried again. | medium | Fixed in 522b9c7. |
| 3 | **A failover repeats work if a worker dials in over 300 ms after the others.** The new leader has stopped waiting, and gives its chunk away. `crash_points.rs` passes with one worker 100 ms late, and fails at 700 ms. | medium | A new leader now [waits up to a second](../../docs/scheduling.md#a-new-leader) for the workers that hold chunks. A later one still costs time, and no answer. |
| 4 | The lab took ports that some kernels give to outgoing connections, so stores failed to restart. | low | Fixed in f86321a. Six of 106 runs of that test of upgrades, fourteen at a time, failed; the five that were read had not got past starting their cluster: two for a port in use, and three for a Garage that did not serve, with no cause established. |
| 5 | A leader that is frozen after it has found a blob absent may overwrite its successor's copy. If that write is interrupted at its last step, both are gone. | low | Found by reading. Closed by [a patch to Garage](../patched-garage.md). |
| 6 | A first start whose only mark was lost (a365460) does not look again for another founder. Two empty metadata stores that are given one bucket at that moment could both lead. | low | Found by reading. Fixed in 947b953: each writes its mark and then lists the others. The test is `two_empty_metadata_stores_never_both_get_one_bucket`. |
| 7 | A slice that is deleted before its job is acknowledged is refused as `bad_request`, with no key. The service cannot tell it from one that was never sent. | low | Fixed. It is `not_found`, and the client sends it again. |

| changed test | as strict? |
|---|---|
| The campaign excuses `witness_lost` | **No:** any key that had ever been damaged would do. Now it must be a slice or key, damaged while the batch was open. |
| The campaign allows more runs under damage | **No:** damage to one copy of a record excused them too. Now only slices and keys do. |
| The campaign allows one more receipt | Yes: only for a run whose own journal was damaged. |
| The simulator drives the real driver | **No:** it no longer crashed between commits of one group, and its tenants called less often. Both are back. Its other checks remain, and its excuses need a damaged key. |
| A deleted journal entry need not be noticed | **No:** the exemption covered any entry. Now it covers only a journal's last. |
| The two replaced checks of the tests of damage | Yes. A run that goes back is still caught, and so is a refusal that lasts and names no key. |
| `crash_points.rs`, `api/damage.rs` | Stricter: they assert that they met their case. |
| `api/access.rs`, `api/damaged_blobs.rs`, `core/recovery.rs` | Yes. What `recovery.rs` dropped, a lost verdict and another version's records, is tested on real processes. |

The coordinator [grew](../three-machines.md#it-did-not-get-shorter) when it was taken apart, and the campaign no longer catches [one planted bug](../../docs/fault-campaign.md#planted-bugs) every time.

## The scheduler

The reviewer attacked real processes with a worker of their own, holding a third of the places and taking new keys freely. Fleets had 9 or 12
workers, the machine was busy, and each figure is from one run. `T` is a clean job in the same run. The last column was measured after the fixes, on a quieter machine.

**No job was seen to hang or fail, nor the coordinator to panic. Three attacks broke the limits on time, and one made the leader do the proving.**

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **Jobs grew from one to the next, to 12 T, with nothing false signed and nobody late.** Only those who are asked vote on a step's cost. With no more chunks than attackers, they won every seat by claiming keys and a fast link, and answered light steps later in each job, up to the ceiling. Light steps do not count towards speed. (2^15 gates, 4 of 12 workers: 0.6 s to 7.4 s. That `T` was already padded by them.) | high | Capped: with few voters the ceiling is ten times the estimate, plus 0.1 s. The same attack reached 1.8 s and was then hedged out. One that stays under the ceiling still holds every job at 1.1 s, where honest workers take 0.11 s. That is within 3 T + 2 s only through the 2 s. |
| 2 | **A throwaway key could bench an honest worker.** Junk sent unasked, for a request that an honest worker had answered, put both on trial, and a worker on trial gets no work. Each key also cost the leader a heavy replay. (2^19 gates, a leader on two cores: 0.7 s to 8.5 s, with 138% of the work repeated.) | high | Fixed: a reply that was not asked for is ignored, and only the challenger rests. 0.75 s to 1.06 s. |
| 3 | **A replica set its own deadline.** It is drawn by lot, but was booked at its own speed and round trip, and one late pong made that 1.5 s. Two lies by proven workers brought in replicas, and two slow colluders then held each barrier for 1.5 to 3 s. (1.1 s to 17.8 s, against a limit of 6 T + 5 s.) | high | Capped: a replica is booked at no more than 1.5 times the usual time. The same attack: 0.15 s to 1.5 s. Replicas that are 3.5 times slow still took a job of 2^21 gates from 1.7 s to 12.0 s. That is 7 T, and within 6 T + 5 s only through the 5 s. |
| 4 | **New keys made the leader prove the job.** Each claimed every chunk and answered one malformed byte. That is replayed at once and costs no attempt, so strangers were never shut out. (55 convictions in a job of 128 requests; the leader used twice the honest workers' CPU; 2 to 2.5 T.) | medium | Fixed: any lie shuts strangers out of its run. 5 convictions a job, the leader under a third of the workers' CPU, and 1.4 T (2^19 gates). |
| 5 | A price is on a key, so it prices nobody out. New keys that claimed every chunk, sat until they were cancelled and left took jobs to 3 to 5 T at 2^17 gates, and to 3.1 T at 2^20. That is within 3 T + 2 s, but above the search's 2.4 T. | low | Fixed: only a new leader heeds a claim to a chunk. 0.22 s to between 0.34 and 0.59 s. |

The argument for the worst case had three gaps. It took a third of the fleet for a third of the voters (1). It took every seat to be won by a promise (3).
And it counted a lie only when a proof fails (2, 4).

After the last fixes all five were run again, within their limits. Slow replicas still took 2^21 gates from 1.7 s to 12.0 s, against 15.1 s, and the cause was not found.

Having read only ARCHITECTURE.md, the reviewer named the main file for a new barrier, quota and placement rule, and missed one or two others for each. The page now lists them. A second reader was right about placement, and missed `localize.rs` and the callers of a quota, which were added too.

### What was tried without success

- **Being paid for nothing, and panicking the leader.** The audits, the receipts' credits, and the scheduler's indexing and arithmetic were read, and nothing was found. Neither was attacked by a program of its own.
- **Not tested:** tickets, a change of leader, overlapping jobs, and fleets of hundreds. By reading, 48 workers that never answer a prefetch order hold every download slot for a minute.

## Relations, several witnesses and the importers

Read at 123535b against [protocol.md](../../docs/protocol.md), by somebody who wrote none of it. **No way was found to forge for a circuit that keeps the rules of section 3. One of those rules is not enforced.**

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A variable in two local cells is two variables to the verifier.** `keygen` accepts such a circuit (`survey`, in `cutter.rs`, which registration uses too), and the honest prover treats it as one. For `x = 1; pub = x` the prover refused `pub = 7`, yet the Rust and the Python verifier accepted a proof of it. It takes `CircuitWriter` or a hand-made file: `Builder` and the importers make none. A variable in both a local and a wired cell only makes proofs impossible. | medium | Fixed: key generation refuses a local cell's variable if it has another cell or is public. |
| 2 | **A halo2-base builder of the prover's stage imports with no gates or copies,** so its public inputs are free, and honest proofs still verify. Such a builder enables no selector and ties nothing. halo2's own key generation has the same trap, but [halo2.md](../../docs/halo2.md) does not warn of it. Found by reading, and not run. | low | Fixed in 2b44a41: such an import is refused. |

What was tried without success, by reading:

- **The transcript.** The whole key, the number of witnesses, every input and every message precede the challenges that test them. The counts precede `β`, and the cells `δ`. Wiring and lookups share `β` and `γ`, but `α` keeps their sums apart.
- **Lookups and witnesses.** Tags, padded tuples, table rows that share a gate's fixed columns, selectors other than 0 or 1 (key generation refuses them), and errors that cancel between witnesses.
- **Rust against Solidity.** The layout from a proof's length, the order of constraints, unreduced words, unchecked sums, the generated code and its comments, both openings, and `verifyAll`'s weights and calldata offsets.
- **The importers.** Products, constants, overflowing sums and unused cells in rows of six; halo2's rotations, blinding rows, constants, instances, merged gates and settled rows; `Builder`'s choice of local cells.

Only finding 1 was run, on a binary built at about that commit. Nothing was built, no contract was executed, and nothing ran under load.
Not read: the prover beyond key generation and shards, the kernels, blame, the service's handling of several witnesses, `.ptau` import, the gadgets and generators, and the tests.
The argument of section 11 was compared with the code, and not derived again. What solc does with calldata offsets is from memory.

## The promises, under the new scheduler

An independent review of a5e22c6 to 8858a62, with [records on separate machines and simulator seeds](../runs/campaign.md#with-the-new-scheduler-under-both-schemes).
**It saw no wrong proof, no lost job, and no honest worker blamed.** The reviewer wrote the fixes of 1 and 2, so those have had no second reader.

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **Two silent workers could hold a job until its deadline,** once the only honest one had handed a request back. The second one's offer was never worth taking, and while there was an offer, the honest one was not asked again. | high | Fixed in 5efc9fd. The test failed before the fix. |
| 2 | **The same, when the honest workers held a chunk's replica seats.** That offer kept the seat from being waived. | high | Fixed in 8858a62. A chunk may now go on with one answer fewer where it used to wait. |
| 3 | If the only mark of a new deployment is deleted, its stores are refused, and no coordinator leads until an operator acts. The simulator reports that in about one seed of 60,000. | low | Fixed: a deployment with no record yet [outlives its marks](../one-owner.md). No job had been acknowledged in those seeds. |
| 4 | Seeds 731131000 to 731134999 gave tallies that differed by three events of 16 million on two machines, with one binary. So some seed does not replay exactly. | low | [Fixed](../bugs/seeds-do-not-replay.md) later. |

| changed test | as strict? |
|---|---|
| A liar's receipt, changed twice after it failed | **No:** it let the fleet repeat the liar's own replayed chunk, and let honest work go `unchecked` with no sample taken. Both are refused now. Honest work could still go unpaid, which was [fixed](../bugs/honest-work-goes-unchecked.md) later. |
| The trials of `coordinator/tests/core` | **No:** time passed in every trial, so a timeout could rescue a run that was stuck. Now it passes only after a silence. |
| The false helper | **No:** it skipped frugal blame, where every job starts. Now it meets both. |
| Verified work is forgotten | **No:** one of three workers was no longer checked. It is again. |
| The campaign's fifteen attempts | Stricter: a job that gives up after twelve is a violation. The service's own limit rose. |
| The campaign's and the simulator's workloads | Yes. They add witnesses, schemes and attackers, and drop no kind of fault. Seeds draw other runs than before. |
| The prover's pinned digests | Two were pinned afresh, so they no longer tie answers to the first prover. That of crafted inputs still does, and the reference prover checks the rest. The generators cover more. |
| `false_evals` and `late_evals` | Yes, by reading: they move other columns, the two errors still cancel under `λ`, and each must still get as far as the opening. |
| Framing, `crash_points.rs`, the rigs, quotas, `zero_helper`, `other_witness` | Yes. They add cases. A list of two slices, once refused, is now a request. |
| The benchmark's rule for who spoiled a job | Unchanged. |

The rogues `garbage` and `two-answers` assume plain gates. With another relation the first is merely malformed, and the second may tell no lie.

## The backstop, and blame without replicas

A review of e843aba, by somebody who had not seen the earlier attacks, with programs of their own against real processes and in the simulator.
**No honest worker was convicted and no false proof was returned. One attack failed a good job.**

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **Colluders who could foresee a challenge hid a lie in a barrier that seemed settled.** The bound on attempts rested on checks at that challenge, so a good job ran out of attempts and failed. | high | Fixed in 86b3402: the leader computes attempt `B + 2` alone. [The bound](../../docs/scheduling.md#the-bound-on-lies) now has both cases. |
| 2 | Two strangers who sat on their requests drifted to the front of the line, and kept every newcomer out. | medium | Fixed: a stranger is at the back while it owes anything. |
| 3 | In a backlog, idle attackers were drawn for queued requests, and made the leader compute them by handing them back or signing junk. | medium | Fixed: the leader steps in only if most proven workers could not read the inputs, and junk takes no request from a worker that is on time. |
| 4 | Both formulas left out terms: honest workers still busy with the barrier before, and the leader's replays. | low | Corrected. |
| 5 | Idle fresh identities can spoil a backlog's attempts through the backstop's copies. | low | Not fixed, and [stated](../../docs/scheduling.md#the-bound-on-waiting). Tickets put a price on identities. |

## The tests of the new core, and the bound on attempts

An independent review of the tests that e843aba and 86b3402 changed, compared with 7abaf52. The reviewer wrote the fixes and the new tests, so those have had no second reader.

**From six attempts to barriers plus two: accepted, now that it is tested.**

- No test ever asserted six. It was a target of the benchmark's `spoilers`. The tests asserted `B + 3` convicts for one script, and that a job fails for too many attempts only after fifteen.
- At full size `B` is 10, so the bound doubles. The old limit stood for time, and time is now asserted in the model: a colluding third with verified work take at most 30 s at full size and 6 T on 24 workers, and the median job of `spoilers` 2.5 T.
  That is tight. The sleepers' first job does take all 12 attempts, and 28.6 s.
- The core's own tests reach the bound exactly, and show that the last attempt asks no worker.
- **The simulator's check of the bound could not fail.** Its seeds had a limit of two to seven attempts, and at most six liars, who never came back. Now a tenth of the seeds have colluders who own placement and keep coming back.
  Some jobs must reach the bound, and a planted bug that removes it is caught. The campaign checks it too.
- The bound is checked with no exception, although [a crash can add one attempt](../../docs/scheduling.md#the-bound-on-lies). That needs a lost reply in attempt `B + 1`, which no test reaches.

| changed test | as strict? |
|---|---|
| `grab` in the model | **No:** 3 T + 2 s in place of 2 T + 1 s, and 3 full-size jobs in place of 10. Both are restored. The full-size fleet has 128 workers, where the old model had 256. |
| A new leader in every job | **No:** it was dropped. It is back, with `mute`. |
| A seed fixes every latency | **No:** one scenario in place of all. Restored. The model still lacks `rotating`, `churn` and `market`, of which only this was tested. |
| Another witness, with crashes | **No:** the crashes were dropped. Restored, for the run and for the coordinator. |
| No barrier before the last is durable; liars who always come back | **No:** the coordinator's tests of these were dropped. Restored. |
| A worker that lets one job down is tried by the next | **No:** it was dropped. The scheduler has a test of a second chance. |
| The backstop's invariant | **Too loose:** placement's copies counted against the cap, and nothing showed that a request was ever overdue. Both are mended, and a planted bug is caught. |
| Replicas, credited speed, habits of stalling, shutting strangers out, the imports | Their mechanisms are gone, or the compiler enforces them. |
| Poisoned records, recovery, the receipts' feed, the cost of a false opening | Yes. |

| # | what the stricter tests found | what became of it |
|---|---|---|
| 1 | **One liar could spoil two attempts.** Garbage wins hedges, so the chunk that was replayed might show only its opening. The liar was then believed at earlier barriers. A full-size job took 3.7 T. | Fixed: 1.84 T. |
| 2 | A repeat gave up each chunk whose signer had been convicted in another run, and the leader then tested them all. | Fixed: it replays one. |
| 3 | **A third of the seeds did not replay,** since a `watch` channel woke those who await a mark in a random order. | Fixed. |
| 4 | The model's convicts stayed away for good if they missed their dismissal, so its attacks faded. | Fixed in the simulator. |
| 5 | One liar among 24 workers costs up to 2.2 T, where the target is 2 T. Those jobs are placed on workers 80 ms away. | Open. That test is ignored, and another holds the case to 2 T + 1 s. |

## Pay, split verifiers and the relay

An independent review of 34ae9ff to 48db87c, above all since 86b3402, from the documents and the code. It took under an hour.
**No proof was forged, no honest worker was framed, and no claim stood against an honest coordinator. But one tenant could read another's circuit.**
The reviewer wrote the fixes of 1, 2 and 7.

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A tenant who knew the id of another's circuit could download its shards,** once it had been recut. A recut's id is the hash of a short text, and a file's id is its hash. So uploading that text counted as holding the file. A successor's id is made in the same way. | high | Fixed: a file must start as a circuit does. The attack is in `cli/tests/api/recutting.rs`. |
| 2 | **A coordinator could pay itself for a worker's answers, unseen.** It sends the worker the notes of another address. `earnings` showed them as accepted and earned, and no claim could follow. | medium | Fixed: such notes are left out, so the owner sees that nothing is accepted. The test is in `cli/tests/operator/earnings.rs`. |
| 3 | A receipt can contradict a payslip and give no claim: with `proved: false`, `redone` for `used`, or fewer `chunk_rows`. Nor does a payslip whose receipt is of another run. | low | [Fixed](../bugs/true-claim-does-not-stand.md), but for `chunk_rows`, which changes no cost. |
| 4 | Notes can name cheaper steps than were answered, since a worker only counts its answers. Found by reading. | low | Fixed: the worker [prices each step itself](../bugs/notes-understate-steps.md), and `earnings` shows the difference. It cannot prove that to a market. |
| 5 | The check of a chunk's sums sees one combination of them. With several helpers, errors that cancel among them are paid. They save no work. | low | [market.md](../../docs/market.md#work-that-no-proof-vouches-for) said that any false sum fails the attempt, and is corrected. |
| 6 | If a circuit lets a batch leave the root as it is, anybody can post that proof again. That stops the relay, as often as they like. | low | Fixed: only accounts that the deployer allows may post. |
| 7 | Since the checkers were merged, a simulated tenant whose proof was refused for a lost key never registered again. Its seed then failed, though the service was right. | low | Fixed in the simulator. |
| 8 | `Rollup.sol` does not compare `inputsPerWitness` with its verifier's key. With a multiple of the true number, it would not check that every witness follows the last. Found by reading. | low | Fixed: it reads the number from the key. |

### What was tried without success

- **Forging.** For 40 relations drawn at random, with lookups and up to three witnesses, under both setups, 320 tables with one cell drawn for a change were proved as well as they can be.
  Rust and both forms of the contract agreed on each, alone and beside a true proof, and refused 164. No table with a broken gate passed. Nor did any of 36 broken gates whose code spans several contracts.
  That is `conformance/tests/evm/drawn.rs`. A gate's name cannot end its comment in the contract, since a name with a line break is refused. The bytecode, the parts' hashes and `post` were also read.
- **Framing, and pay for a lie.** In 3,000 runs, liars changed a sum, a round, a table, a commitment or an opening, in chunks that they shared with honest workers, while the leader crashed and lost bodies.
  Only liars were convicted, no lie was vouched for, and every recorded answer had its line. That is `accountable/tests/run/drawn_lies.rs`. Its first version let all chunks pass their openings round in a circle, which cancels, and is paid as documented.
- **A claim against an honest coordinator.** The simulator does not look at notes. For this review its leaders gave them out every 30 ms, and they were held against the receipts: 148,000 accepted answers, in the 2,000 or so of 3,000 seeds that damage nothing. None lacked its line. That change is not kept.
- **SHA-256.** A prover cheated at 46 of a block's 856 carries and low parts, in five ways each, and computed all else to fit. Each was refused, and so was a change to any one of 305 values. By reading, each hint has one solution.
- **The importers.** Both were read for dropped constraints. Their own random tests were run on new seeds, with 20,000 circuits for halo2. No new attack was written for them.

Each new target of `fuzz/` ran for 601 s on each of two cores, with overflow checks and without AddressSanitizer. **None found a failure.**

| target | reads | also requires | runs |
|---|---|---|---|
| `notes` | a worker's mail and record, and claims | no note is lost after a torn line | 18,637,961 |
| `sym` | .sym files | | 30,973,764 |
| `relay` | published proofs | what is queued follows from root to root | 112,584,101 |
| `receipt` | stored receipts | only the true one verifies | 43,778,936 |

| changed test | as strict? |
|---|---|
| The simulator's checker, replaced by the campaign's | **Not in two checks.** Pay for a worker who signed nothing in an unproved run, or `redone` pay for it, was a violation, and is now passed over. So is a proof that is refused in the very poll that first shows it published. The rest is as strict or stricter. Both checks have since been restored. |
| The backstop alone, in the calibrated model | **No.** It failed with a store of limited speed, at 109 s for 60, and was given an unlimited store. That is the old test again. The failure has since been [fixed](../bugs/strangers-exhaust-the-store.md), and a second test has the limited store. |
| The other timed tests | Their limits are as strict or stricter. One liar among 24 workers still misses 2 T, and that test is ignored. Of `spoilers` only the median is held. |
| The simulator's workload; `grab`'s first garbage | Yes, but for finding 7. |
| The model's tenant calls again after a 503 | **Slightly less.** Any such refusal failed the test, and now none is counted. The API allows them. |
| The relay, in place of the follower; `rollup.rs` | Yes. A second post of one batch now succeeds by design, and the test requires that it changes nothing. |
| Work that a lie wasted; the false helper; the order of strikes in `Bench` | Yes. The first no longer shows that a consistent chunk has no request, which is now untrue by design. |
| The spoiler's rule for replicas; the rolling upgrade; the soak's flags | Yes. The upgrade checks more. |

Not looked at: the openings and the kernels, the scheduler, the stores, the clients, and a node that lies to the relay, whose answers were not fuzzed.
Solving on workers was not attacked, and a recut only by its id. Nothing ran on separate machines.

## The promises, with pay and the new placement

An independent review of 7831083 to 9a609b1, with [records on separate machines and simulator seeds](../runs/campaign.md#with-pay-events-and-a-second-checker).
**It saw no wrong proof, no lost job, and no honest worker blamed. But a liar can go free when it shares a chunk with a convict.** About one seed in 20,000 still fails, for the reasons 2, 4 and 5.
Findings 1 and 5 were each traced in one seed. Finding 2 was inferred from the logs and the code, and the other seeds were matched to a cause by their symptoms.

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A liar escaped, and was paid for its lie.** A convict who had lied only at the opening had answered the earlier steps of the liar's chunk. That chunk's trial was then dropped as needless. | medium | Fixed in d811708: it gets a second look. |
| 2 | A liar still escapes if another chunk takes the [one second look in 32](../../docs/service.md#blame), or if its chunk's key is damaged. Its lie is paid as `redone` if the audit draws a true answer of its. | low | The first is [fixed](../bugs/liar-hides-behind-a-convict.md). The damaged key is a [known issue](../../README.md#known-issues). |
| 3 | **At six jobs a second the archive falls behind,** and receipts wait for every batch. After 13 minutes of load, one deployment had 4,737 receipts in etcd and 172 in the archive. | low | [Fixed](../soak.md#an-archive-that-fell-behind). |
| 4 | A page of receipts ends before one that cannot be read just then. The simulator's market takes that page for the whole feed, and the checker calls it stale. | the test's | Fixed: the simulated market reads on to an empty page, as the real client does. In both seeds a read of the archive had timed out. |
| 5 | A simulated tenant repeats `submit` before the first answer comes, and is told that the upload is gone. If that happens every time, it never hears that its job failed, and sends it for ever. | the test's | Fixed: once the faults are over, it heeds an acknowledgement that comes late. |
| 6 | A call can be refused as `unavailable` with no fault, when a batch changes during it. | low | The leader now repeats such a call itself, up to eight times. [api.md](../../docs/api.md#errors) says that it can still happen. |
| 7 | Repeats add to a slow store's load. Six PUTs on slowed disks took 7 to 12 s when sent once, and up to 29 s through our client, at a higher load. | low | Writes are still repeated, but [fewer witnesses are then under way](../soak.md#a-bucket-that-stayed-overloaded). |

| changed test | as strict? |
|---|---|
| Spoilers no longer hold back | Yes. They lie wherever they did, and in more places. |
| The model's new step times and store | Limits in multiples of `T` are as strict. Those in seconds are a little looser, since steps are 28% shorter. |
| The backstop alone, with `--unlimited-store` | As strict as before: with the old step times and keys its slowest job takes 35 s, and with the new ones 31 s, against 60 s. The case that failed, 109 s on a limited store, has since been [fixed and given a test](../bugs/strangers-exhaust-the-store.md). |
| The grabber's garbage leaves first | Stricter: the attack now lands. |
| The model's tenant calls again | Yes. The job's clock keeps running. It had met finding 6. |
| The scheduler's wishes | The mechanism is gone. |
| A put survives a power cut | The reviewer's own change, which another checked. The test was wrong to take a refusal for a loss. A round with a refusal is still checked, and is then played again with new keys, twice at most. A disk that lags one sync fails it. |

**Placement (880fe85) was read for ways past [the bounds](../../docs/scheduling.md#the-bound-on-waiting), and none was found.** The backstop, its allowances and the idle workers' books are unchanged.
A worker that claims keys avoids the charge for downloads, and one that seems near and fast leaves others fewer keys, but the allowance assumes a worker with none. Keeping juniors in a rerun can cost one attempt, within `B + 2`.

## Stored data, the importers and the dependencies

An internal independent review of 69b0563, by somebody who wrote none of it. The attacks ran against real processes on one machine, with three Garage nodes and one etcd member.
**No honest worker was blamed. But a published result can change or be lost during a documented repair, and one flipped bit got a false statement proved.** Each finding was reproduced once.

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A record that is put back from a snapshot is believed, however old it is.** The inventory covers keys, and not values. With an old `floor/` or `job/`, published batches became unknown or failed, and one was published again with another statement. | high | [Fixed](../one-owner.md#a-record-that-is-sound-but-old): a digest covers the values. |
| 2 | **After etcd is lost, registering again can give a circuit's id another meaning.** Archived proofs of a recut or of a replaced setup could not be served again. Under another scheme, a batch served a new proof that fails under its first key. | high | Fixed: registrations are archived, and `restore` brings them back. [The journal](../registrations.md) has the tests. |
| 3 | **`restore` believes the names in the archive.** With one bit of one name flipped, it moved a tenant from batch 6 to 1,002, and deleted two published jobs and a live one. Nothing moves the tenant back. | high | Fixed: the last record must be sound, or follow on from a sound one in both copies. |
| 4 | **A circuit's file is not checked again after it has waited on the leader's disk.** With one bit of an R1CS flipped there, the true statement failed and a false one was published, under the true file's id. Registering again mends nothing. A witness that is damaged there fails its job, but can be sent again. | high | Fixed in 598302d, and both attacks were run again. |
| 5 | Keys that 86b3402 made cannot be made again. The refusal blames the setup. If the cut key is the damaged one, `register` gives a new id, and the old id's proofs are not served. | medium | A cut key is now stored twice, so published proofs outlast it. Such shards still cannot be made again: the refusal says why, and [how to go on](../../docs/damage.md) under the same verifying key. |
| 6 | `backup` copies damaged blobs and passes over missing ones, and reports success. So does `restore --from`. | low | Fixed for damage to keys, proofs, receipts and the archive, and for missing cut keys and archived records. Both name what is lacking, and exit with 1. Other blobs that are missing from the bucket go unnoticed. |
| 7 | If one copy of a record is sound but older, `restore` gives the record up, although the latest copy is whole. | low | Fixed with finding 1. |
| 8 | A side of an R1CS constraint that names a wire twice was added up, where snarkjs's checker keeps the last term. A file that snarkjs showed as `x·x = y` had a proof of `3·3 = 5`. circom writes no such file. | low | Fixed: it is refused. |

What was tried without success:

- **Caches.** 2,974 flips, cuts and swaps in the files of the leader, the workers and the client, during 22 jobs with a liar. All were proved, and none of the 15 verdicts named an honest worker.
- **The two redb files,** in 22 combinations of old, swapped, missing and partly old. Each was mended or refused.
- **Versions.** Leaders, workers and clients of 86b3402 and 69b0563 were mixed over 24 jobs and 12 killed leaders, and every proof had the bytes of a local one. 7abaf52 and b28f2c6 refused the stores, and changed nothing.
- **R1CS.** Six drawn systems, of awkward shapes, in all three layouts: 2,802 jobs of one to five witnesses, sliced in all three ways. In 2,400 of them, one constraint was broken or one value changed.
  Each of those failed and named the first broken constraint, so no worker repaired a witness. The others were published.
- **halo2.** Fourteen awkward circuits, with 729 assignments each. Our prover, with one witness and with three, accepted exactly what halo2's own prover and verifier did.

Not tried: damage to etcd's or Garage's own files, hand-made slices, and anything on separate machines. [SECURITY.md](../../SECURITY.md#dependencies) has the dependencies.

## Restore, the digest and two lanes

An internal independent review of 69b0563 to e342fde, with [records on separate machines and simulator seeds](../runs/campaign.md#with-backups-and-the-loss-of-etcd) on later commits.
Its attacks ran against real processes, with one etcd member and one Garage node. **It saw no wrong proof, and no honest worker blamed. But damage to records could still cost published proofs, and a rehearsal can stop production.**
The reviewer wrote the fixes of 2, 3 and 8.

| # | finding | weight | what became of it |
|---|---|---|---|
| 1 | **A coordinator that has served a rehearsal stops production when it rejoins, even as a standby.** It remembers the rehearsal's mark, and writes it into production's bucket. `restore` ended that, and lost no proof. | medium | [Fixed](../bugs/rehearsal-stops-production.md). |
| 2 | **An id could get a second key.** While both copies of one tenant's `circuit/` record were damaged, another registered the same file under another scheme. Once the record was put back, the second tenant's proofs were not served, and `restore` took the bucket and could not finish. | medium | Fixed in e2536a8: that registration is refused. |
| 3 | **One old copy was mended only if it was the only one.** With one of each of two records, `restore` gave both up, and a published batch took another statement. | medium | Fixed in 8c85c6a. Beyond twelve such records, the rest must all be old in the same copy. |
| 4 | If both copies of several records are old, nobody leads, but `restore` then believes them and does not say so. Two published batches went back, and failed as `witness_lost`. | low | [Fixed](../bugs/old-records-believed.md). |
| 5 | `restore --from` does not replace a blob that the bucket has, damaged, and exits with 0. | low | [Fixed](../bugs/restore-leaves-damage.md). |
| 6 | A coordinator of 9a609b1 ignores that a restore is provisional, and deleted a witness that going back needed. | low | [Fixed](../bugs/rehearsal-replaces-production.md): no restore is provisional, and earlier versions refuse the stores. |
| 7 | A repeated request that had been given up stayed in the scheduler's books until the next plan. After a frozen leader woke, the simulator called it neglected. No job waited for it. | low | Fixed in b7f45e9. |
| 8 | A rogue did not log an answer that it finished after its run was released. The run was taken up again and used that true answer, and the checker took its pay for the pay of a lie. | the test's | Fixed: it is logged. |
| 9 | One seed does not end within its five minutes, on eb332b5 too. Its best worker takes 10 s a reply, and five others sit on requests for minutes. Nobody is idle, so the backstop makes no copy. Jobs still move. | low | [Fixed](../bugs/sitter-holds-a-job-on-a-busy-fleet.md). |

The attacks of [the review before](#stored-data-the-importers-and-the-dependencies) were made again. Those of its findings 1 to 4, 6 and 8 now fail, and so does that of 7 but for finding 3 above.
For its finding 5, only the upgrade tests were run, from 86b3402. These were also tried without success:

- **Restores.** In eight trials the leader was killed while two tenants' batches were being archived. Etcd was then empty, old or from a backup, and `restore` was killed at a random moment and run again. No archived batch was missing or changed.
- **Going back.** An unconfirmed copy served 20 batches and a registration over four terms. It changed none of production's blobs but the marks, and production lost nothing.
- **Both stores put back** were refused. An older bucket alone freed no batch number.
- **Versions.** Leaders, workers and clients of 9a609b1 and e342fde were mixed in all eight ways, over 48 jobs and 16 killed leaders.
- **Two lanes.** 120 jobs were sent in two bursts, to workers with almost no memory or cache, whose files were damaged meanwhile. None needed a second attempt.

| changed test | as strict? |
|---|---|
| The Challenges rule, in ddf5a92 | **No.** It excused an unconvicted lie whenever any slice or key had been damaged. Since eb332b5 it does so only if a key of that lie's own chunk was, without which there can be no evidence. |
| The two simulated clients; the model's kill in every job; two lanes in the model and the rogues | Yes. The first adds a check. |
| Tests that confirm a restore, delete both copies of a cut key or the digest, or wait for the archive | Yes. No assertion was loosened. |
| Ports, Garage's links, the reading of logs, and `mute` | Yes. No check changed. |
| A worker's false account of its time | The mechanism is gone. |
| One liar in a small job | As at 69b0563: the test of 2 T is ignored, and another holds it to 2 T + 1 s. |

Not looked at: the cryptography, the importers, the relay, and damage to etcd's or Garage's own files. The window on uploads was only read, and run on slowed disks.

## The fixes to 5b42e6e

Eight reviews of 5b42e6e found the proofs sound, and over 80 bugs around them. [The journal](../README.md#bugs) has a page for each.
Other reviewers then attacked the fixes with programs of their own, and read each test that had changed. Most of their attacks ran on code from before the repairs below.
Those repairs were steps on the way to 1d2e3f7, which has them all. The steps are not in the history.

| what | the worst findings | what became of them |
|---|---|---|
| The marks | `restore` took a rehearsal's records over production's, and exited with 0. An upgrade during a provisional restore deleted witnesses. A rollback at another S3 address went unseen. `backup` upgraded old stores in silence. | Fixed. |
| | A record that format 6 had lost stops the upgrade. Each backup names a loss again after it was accepted. | See the [known issues](../../README.md#known-issues). |
| `etcd-member` | A disk of an earlier cluster won an election after a power cut, and committed writes were lost. A damaged database crashed its member at every start. | Fixed. A second review found that a tenant's text in etcd's log could mislead that repair: see [the journal](../bugs/etcd-discards-a-sound-disk.md). |
| Setups, the relay and the client | A doctored PST setup had the true one's id. A relay with a full queue missed a restore. Over HTTP/2 the client never left a silent connection. | Fixed. |
| Tenants' limits | One tenant still held the slicer, and key generation. Lookups took more than the stated memory. A second tenant's ids changed in the upgrade. | Fixed. |
| Errors of the blob store | A store that shed load was taken for damaged, and failed a job. A failing store got 70 times the requests. | Fixed. |
| Blame | A hidden liar was paid if its job ended unproved. After lost replies, one key spoiled two attempts. A new leader waited for banned workers. | Fixed. |
| | One liar can make the audit of an unproved run replay most of it. | See the known issues. |

Five changed tests were found weaker than before, and were tightened. These were tried without success:

- **Stores.** A rolling upgrade under load, and one killed at 14 points; late writes of deposed leaders; two sites; a killed restore; damaged marks; a full disk.
- **etcd.** 69 rounds of kills, with old and empty disks, lost none of 3,552 writes.
- **Liars.** A random coalition ran 160 jobs with 62 crashes. Nobody honest was convicted, and no second challenge came without a verdict.
- **Tenants.** After 416 cancels, all 52 batches had the proofs of an undisturbed run. The circuits in `circuits/` keep their ids, keys and proofs.

Not attacked: the marks on stores of three members or at etcd's quota, etcd under partitions or TLS, and tenants' limits on etcd and S3.

### The last review of those fixes

Only the journal recorded it, so what else it tried is not known. That includes whether the last two findings were its own or an earlier reviewer's.

| finding | what became of it |
|---|---|
| **A committed write was lost.** In a cluster upgraded from 5b42e6e, a name that a tenant had planted in etcd's log still misled `etcd-member`. | [Fixed](../bugs/etcd-discards-a-sound-disk.md). The case was run by hand, before and after. |
| By reading: one damaged entry of a journal could free a liar, although the latest mark held it. | [Fixed](../bugs/damaged-entry-frees-a-liar.md). |
| By reading: a backup that was killed could stop collection for good. | [Fixed](../bugs/killed-backup-stops-collection.md). |

## Testers on the real system

Three independent testers had the programs of b5fd84c, the requirements, the promises and the known bugs. Each find had to repeat on unchanged programs, and to pass with its trigger left out.
Further testers then read each set of fixes and attacked it. Each bug's page in [the journal](../README.md#bugs) says who found it.

| part | finds | the worst |
|---|---|---|
| The core, with [the check of the promises](../runs/promise.md) | 4 | One failed write of evidence stopped blame and receipts for the rest of the term. Evidence was lost with its first copy. |
| Clients, the API and the relay | 12 | `proof(job)` could return another statement's proof after a restore. `register` could return another scheme. A tenant could exhaust the leader's memory in two ways, and force an election. |
| The operator's tools | 13 | `restore --from` dropped proofs that the backup held. One damaged shard kept evidence out of a backup. A fresh coordinator on emptied stores published batch 0 again. |
| The fixes to the clients, setups and pay | 7 | A planted key was still named after the ceremony in two ways. A paid claim cancelled its worker's later pay. |
| The fixes to the stores | 7 | A restore from an old bucket at a new address told no follower, and heard no witness. |
| The fixes to tenants' limits | 5 | A Garage that was only slow failed a job, so that fix was undone. |
| The fixes to blame | 3 | A liar with a damaged key went free if the leader restarted. |
| The fixes to those finds, in two turns | 8 | A restore could publish a cancelled job over a published batch, in two ways. |

What is not fixed is in the [known issues](../../README.md#known-issues). Two changed checks were found looser than before: the soak's rule was put back, and the lab's checker was tightened.

These held:

- **Clients.** About 1,650 proofs through all three clients and three relays, under 8,100 cut connections, 131 reorgs and killed leaders. 220 random R1CS files agreed with the tester's own evaluator, and the contract agreed with `verify` in 339 cases.
- **Stores.** 94 rounds against `etcd-member` lost no write. Nor did killed restores, upgrades in the middle of a job, or 37 losses of the metadata store during a lie, of which three were checked only in part.

Not run: the halo2 importer, S3 behind TLS, `certify` on a live cluster, systemd and Helm.

## Testers of ce36935

Three new testers had the programs of ce36935, on the same terms. Seven more attacked the fixes, and one who wrote none of them read every test that was changed.

| part | finds | the worst |
|---|---|---|
| The core, with [the check of the promises](../runs/promise.md#a-third-testers-runs-on-ce36935) | 6 | One damaged copy of a cut key freed liars for the rest of the term. A leader whose clock was ahead deleted revocations. |
| Clients, the relay and pay | 11 | A late try of `retry` had a cancelled statement published. Three wrong answers about pay after a restore. |
| The operator's tools | 8 | A Garage node that was started once before its founding deleted all its data at its next start. `restore --from` gave up records that the backup held. |
| The fixes to the stores | 6 | Two fixes lost data that ce36935 kept. One of them was undone. |
| The fixes to blame | 4 | Two fixes failed honest jobs, and one paid a liar. A refusal and a rule for claims were undone. |
| The fixes to the clients and the relay | 6 | Python missed a write to a batch's second witness. |
| The fixes to tenants' limits | 3 | A killed `token` command could undo a later revocation. |
| The fixes to those finds, in two turns | 4 | `restore --replace` silenced the witnesses of a bucket that had been put back. A liar with a damaged slice could be paid. |

The reading of the tests found that the simulator had been loosened, and that two tests of the gateway could fail by chance. Both were mended.
It accepted the new test of a straggler's receipt, with a warning: on a busy machine that test plays up to ten scenes, so it may miss a mark that is absent only now and then.
A second reader accepted the simulator's new rule for [a late convict](../bugs/late-convict-is-paid.md) as being as strict on pay. It is looser on unpaid lines: any key that was ever damaged excuses `unchecked` in place of `forfeited`. That excuse has since been removed.

These held:

- **Proofs.** With several true witnesses raced for each statement under faults and restores, each of 949 statements had one proof. 824 random R1CS files gave no false proof.
- **Pay.** `tally`, `earnings`, the export and the evidence agreed on 843 receipts under liars, cancels and kills.
- **Stores.** 36 backups under load ended well, and the nine that were restored were whole. Three upgrades of etcd under writes lost none of 1,256 keys.

Not run: the halo2 importer, S3 behind TLS, systemd and Helm.

## The product in assembly, kept sums and late checks

[A tester](assembly-sums-and-late-checks.md) ran mixed kernels, mixed builds and false witnesses on b7e06f56, and found no wrong answer.

## Takeovers and held uploads

[A tester](takeovers-and-held-uploads.md) killed leaders in a row and sent backlogs to a full one. It found a wrong refusal, which is fixed, and steps that are repeated.

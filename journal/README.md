# The journal

Why things are as they are: each problem, the options with their numbers, and what failed. The entries
are not kept up to date with the code; [`docs/`](../docs) is. One that a later entry has replaced says so in its first line.
Several cite `scripts/figures`, which was last in adb0a20.

## The decisions that matter

| question | answer |
|---|---|
| [Which proof system?](proof-system.md) | A sum-check over rows with multilinear commitments on BN254. Workers' messages are small and add up, and Ethereum verifies the result. |
| [What does a worker compute?](chunk-function.md) | A pure, total function of one request, which carries all its challenges. So anybody can take over, and anybody can judge. |
| [Which setup?](public-setup.md) | The public powers of tau, with an opening that works in chunks. Users hold no ceremony, and pay a third of PST's gas. |
| [How does a batch get large?](stacked-witnesses.md) | Many witnesses of a small circuit share one key and one proof, so nobody compiles a giant circuit. |
| [How are liars bounded?](settle-for-good.md) | Prove optimistically, and blame only when a proof fails. What blame has checked stays settled. Replicas cost more than they saved. |
| [What does blame cost?](frugal-blame.md) | One replay for each liar, however many chunks it had. |
| [How is the coordinator built?](coordinator.md) | As a core with no I/O and one way to recover, which a simulator runs under seeded faults. |
| [How is scheduling made safe?](backstop.md) | Placement may be fooled. A small backstop under it bounds every wait. Two schedulers that were argued safe both fell. |
| [Where is the truth kept?](bugs/etcd-loss-loses-published-proofs.md) | In etcd, and again in the bucket's marks. The bucket alone can rebuild etcd. |
| [What does a barrier wait for?](barrier-waits-for-etcd.md) | One commit in etcd. Only what a client or worker is told waits for the bucket. |
| [How do several machines lead?](cells.md) | Each leads a cell, which is a whole deployment with its own tenants. They share the stores and the fleet. |
| [Who calculates witnesses?](the-tape.md) | Whoever has the inputs, from a tape of circom's WebAssembly that runs in vector lanes. |

[The target](the-target.md) has every run on separate machines, and what each showed to be the bottleneck.

## The proof

| entry | the question |
|---|---|
| [proof-system](proof-system.md) | What is taken from Cirrus and HyperPianist, what differs, and which of their faults are excluded? |
| [relation](relation.md) | How do one prover and three verifiers take any gates, lookups and several witnesses, and what does that cost? |
| [stacked-witnesses](stacked-witnesses.md) | How do thousands of witnesses share one small key and one proof? |
| [width](width.md) | How does a span trade gas for the workers' CPU, with no new kind of key? |
| [verifiers](verifiers.md) | How do we know that three verifiers can say no, and what do they cost in time and gas? |
| [verifier-gas](verifier-gas.md) | Where does the contract's gas go, and what saved some? |
| [ceremony](ceremony.md) | How can strangers make a setup for multilinear KZG, and check it? |
| [public-setup](public-setup.md) | How is a column opened in chunks over public powers of tau, and what does that cost? |
| [trusting-a-setup](trusting-a-setup.md) | How is a leaked setup replaced, a ceremony recognised, and an import that constrains nothing refused? |
| [circom-import](circom-import.md) | How does R1CS become few gates that accept exactly the same witnesses? |
| [r1cs-layouts](r1cs-layouts.md) | How wide should a row of a circom circuit be, what else can it check, and how is gas weighed against CPU? |
| [quintic-rows](quintic-rows.md) | How does a circom circuit get fewer rows, and how is that conversion checked? |
| [large-verifiers](large-verifiers.md) | What does a contract do with a relation that is too large for it: interpret it, or split it? |
| [foretelling-costs](foretelling-costs.md) | How are gas, size, upload and CPU known before there is a key, and how wrong are they? |
| [another-cut](another-cut.md) | How does a circuit's cut follow the fleet, and how is an R1CS's first broken constraint found in rows that are out of order? |
| [halo2-import](halo2-import.md) | How do halo2's rotations, copies and lookups become independent rows, and what does a proof cost then? |
| [noir](noir.md) | How does a Noir program become rows, and when do lookups win? |
| [gnark-challenge](gnark-challenge.md) | How is gnark's challenge removed, and why is that sound? |
| [gnark-rows](gnark-rows.md) | How do gnark's constraints become rows, and what does a proof cost against Groth16? |
| [generators](generators.md) | How is any batch of 2^25 gates made in seconds, without the ones before? |

## The prover

| entry | the question |
|---|---|
| [chunk-function](chunk-function.md) | Why does a query carry all its challenges, and have exactly one answer? |
| [plan](plan.md) | How does a coordinator run barriers, and trace a failed proof, without knowing a step by name? |
| [derivable-values](derivable-values.md) | Which witness values need not travel, how are they solved for, and what does leaving them out cost? |
| [field-kernels](field-kernels.md) | How do AVX-512 IFMA and portable arithmetic give the same bytes, with little written twice? |
| [avx2-kernel](avx2-kernel.md) | What is fastest without AVX-512: MULX and ADX, or floating-point multiplies? |
| [msm](msm.md) | How is a batch-affine MSM made complete, with no slow inputs? |
| [msm-chains](msm-chains.md) | How near the multiplier's limit can an MSM's additions come? |
| [shared-reductions](shared-reductions.md) | What is left to gain on circuits that quintic rows do not help? |
| [fast-chunks](fast-chunks.md) | How did a gate go from 38 to under 4 µs? |
| [workers-cpu](workers-cpu.md) | What is left to gain on a stacked chunk without IFMA, and what do ten barriers cost? |
| [scheduled-products](scheduled-products.md) | What binds the AVX2 product on Zen 3, and what else was tried to make an MSM cheaper there? |
| [lean-workers](lean-workers.md) | What does a worker spend beyond the chunk function? |
| [witnesses-abreast](witnesses-abreast.md) | How are a batch's witnesses sliced together? |
| [interleaved-witnesses](interleaved-witnesses.md) | How do a tape's values reach the slicer, and what does each interface take? |
| [two-cores](two-cores.md) | What must a small tenant do before its workers can begin? |

## The service

| entry | the question |
|---|---|
| [coordinator](coordinator.md) | Why one core with no I/O and one way to recover, and what did the simulator find? |
| [three-machines](three-machines.md) | How was the coordinator taken apart, and why did it not get shorter? |
| [scheduler](scheduler.md) | How is a worker kept from gaining time, and which heuristics were worth keeping? |
| [keys-under-churn](keys-under-churn.md) | Why did churn make the store the bottleneck, and which of twenty changes mended it? |
| [two-lanes](two-lanes.md) | Why was a backlog's first proof late, and may a worker run two steps at once? |
| [backstop](backstop.md) | What bounds a wait when placement is not safe, and how did one rule cause a storm of hedges? |
| [hedging](hedging.md) | When is a request given to a second worker, and how did the first rule feed on noise? |
| [market-tail](market-tail.md) | Why did jobs queue on a half-idle fleet, and who should wait out a burst? |
| [leader-cost](leader-cost.md) | Does a leader of a thousand workers need relays? |
| [guards](guards.md) | When colluders lie one at a time, should steps be replicated or probed? |
| [narrow-links](narrow-links.md) | Why did five batches sent at once all finish last, and which way should a witness go? |
| [several-witnesses](several-witnesses.md) | How does a batch of up to 64 witnesses go through a service that was made for one? |
| [stacked-batches](stacked-batches.md) | What changes in slicing, scheduling and blame when a batch has thousands? |
| [witness-path](witness-path.md) | Who slices a 1 GiB witness, and where does the time before the acknowledgement go? |
| [worker-link](worker-link.md) | How does a worker log in, fetch, and find a new leader within seconds? |
| [blame-at-scale](blame-at-scale.md) | What does blame cost with a thousand chunks, and what bounds its memory? |
| [settle-for-good](settle-for-good.md) | Why did replicas go, what makes a barrier settled, and what must be durable before a challenge? |
| [frugal-blame](frugal-blame.md) | How does a liar with most of the chunks cost the leader one replay, and where is the journal rewound to? |
| [unvouched-work](unvouched-work.md) | How is garbage kept from being paid when no proof vouches for it, and how are copies of a batch proved once? |
| [stores](stores.md) | How are etcd and Garage held to a latency budget, with a member frozen? |
| [old-disks-and-power-cuts](old-disks-and-power-cuts.md) | In which four ways could the stores lose or deny an acknowledged write? |
| [slices-to-workers](slices-to-workers.md) | How do slices get from a tenant to the workers in few objects and few round trips? |
| [gateway-budget](gateway-budget.md) | What can all workers together cost the leader, and how does a newcomer get in during a flood? |
| [damaged-blobs](damaged-blobs.md) | How is a damaged blob or proof caught and mended, and a job that makes leaders panic set aside? |
| [registrations](registrations.md) | How does a circuit's id keep its verifying key when the metadata store, or a blob, is lost? |
| [retiring-circuits](retiring-circuits.md) | What does retiring a circuit free, and what stays? |
| [sealed-records](sealed-records.md) | How is a damaged or deleted record seen and mended, and how is a metadata store tied to its bucket? |
| [allocator](allocator.md) | Why did the leader's memory creep with nothing leaking? |
| [operator](operator.md) | What should the dashboard, the metrics and the receipts show? |
| [workers-pay](workers-pay.md) | What must a coordinator sign so that a worker can show that it was underpaid, and what does each step cost? |
| [receipt-chain](receipt-chain.md) | How does a market miss no payment, and make none twice, after a restore that the service cannot see? |
| [relay](relay.md) | How do proofs reach a chain through drops, reorganizations and crashes, with no state kept? |
| [registry](registry.md) | How does one relay serve any rollup's contract? |
| [spans](spans.md) | Who keeps the witnesses of a span, what does it cost in gas, and why are witnesses not linked? |
| [staking](staking.md) | How does a contract slash a lie that it cannot replay, and pay by receipts? |
| [clients](clients.md) | How much of a client can be generated from the OpenAPI document? |
| [calculators](calculators.md) | How is a witness calculated from a batch's inputs, by code that may be hostile? |
| [calculators-on-the-fleet](calculators-on-the-fleet.md) | How did workers calculate witnesses, when the tenant chose the code that they ran? |
| [one-limiter](one-limiter.md) | Which limiters and back-offs are one, and why are they no library's? |
| [one-owner-of-pay](one-owner-of-pay.md) | Where are the rules of what a worker is owed? |
| [no-lots](no-lots.md) | Why do workers no longer calculate witnesses? |
| [lots-pay](lots-pay.md) | How was a lot paid for, at a price that no tenant can bias? |
| [caged-calculators](caged-calculators.md) | How was a worker's key kept from a tenant's WebAssembly? |
| [short-barriers](short-barriers.md) | What does a barrier wait for, and which writes can go side by side? |
| [garage-transactions](garage-transactions.md) | What limited Garage, and why do runs share no objects? |
| [fewer-barriers](fewer-barriers.md) | Why were eight barriers slower than nine? |
| [idle-cost](idle-cost.md) | What does an idle service ask of S3? |
| [s3-backoff](s3-backoff.md) | What happens when S3 says to slow down? |
| [inputs-from-standbys](inputs-from-standbys.md) | How do keys reach workers from an ordinary S3 without crossing the leader's link? |
| [registration-handover](registration-handover.md) | How does a registration outlast its leader? |
| [around-the-msms](around-the-msms.md) | Which of a worker's terms and field work can be left out, and are eleven barriers better than ten? |
| [worker-memory](worker-memory.md) | Which chunks does a worker keep when they do not all fit? |
| [event-driven-scheduler](event-driven-scheduler.md) | What does a scheduler that is driven by events gain? |
| [rebalancing](rebalancing.md) | Why did one liar more than double a job? |
| [crews](crews.md) | Should a job under load keep to a small crew of workers? |
| [cells](cells.md) | How do several leaders share one fleet? |
| [around-cells](around-cells.md) | How do feeds, backups and checks cover every cell? |
| [lending](lending.md) | How do workers go where the work is? |
| [key-budget](key-budget.md) | How do cold workers get their keys without filling the store? |
| [one-brake-for-keys](one-brake-for-keys.md) | Which brakes on a strained store could go, and what does overload still cost? |
| [spoiled-jobs](spoiled-jobs.md) | Where does a spoiled job's time go, and why is no attempt abandoned early? |
| [faults-at-peak](faults-at-peak.md) | What does losing a coordinator, and then a store's member, cost under load? |
| [four-attacks](four-attacks.md) | How were a review's attacks on the scheduler closed? |
| [reserved-shares](reserved-shares.md) | How is a tenant promised a share and a time, while nobody starves? |
| [following-demand](following-demand.md) | How many cores should the service want, and how is no busy worker stopped? |
| [strict-calls](strict-calls.md) | How are unknown parameters, other versions and mistyped key paths refused? |
| [bare-sources](bare-sources.md) | What does a request cost the leader? |
| [stragglers](stragglers.md) | What makes the tail of a busy cell, and which cut suits it? |
| [early-blame](early-blame.md) | Can a lie be blamed before the proof is whole? |
| [strained-bucket](strained-bucket.md) | What gives way when the bucket is the bottleneck? |
| [fewer-puts](fewer-puts.md) | Which of a job's PUTs can be saved? |
| [judges-share-bundles](judges-share-bundles.md) | How does a judge get evidence that the service has lost? |
| [same-circuit](same-circuit.md) | What do many tenants with one circuit repeat? |
| [crate-split](crate-split.md) | Why is the coordinator four crates? |
| [etcd-releases](etcd-releases.md) | Which releases of etcd do we test, and what is known of 3.6? |
| [older-programs](older-programs.md) | Which code served only to let older programs run? |
| [spans-as-a-state-machine](spans-as-a-state-machine.md) | How do a span and its batches change together? |
| [paid-once](paid-once.md) | How is each piece of work paid once, whatever a restore does? |
| [making-way](making-way.md) | When does a leader hand its cell to a standby? |
| [what-no-store-can-tell](what-no-store-can-tell.md) | Which faults of the stores can the service not detect? |
| [fault-model](fault-model.md) | Which losses can no program repair? |
| [which-service](which-service.md) | How do coordinators, workers and clients know which service they belong to? |
| [price-by-time](price-by-time.md) | What fixes a run's price, whatever a restore does? |
| [reading-receipts](reading-receipts.md) | Why were receipts made faster than they could be read? |
| [durability-types](durability-types.md) | How does a caller say whether its answer must outlast the metadata store? |
| [barrier-waits-for-etcd](barrier-waits-for-etcd.md) | What must be durable before a challenge leaves? |
| [bodies-only-in-doubt](bodies-only-in-doubt.md) | When must a reply itself be stored? |
| [generations](generations.md) | How does a tenant start at any batch, and rewind? |
| [deletion](deletion.md) | How do old jobs and shared proofs leave a bucket in which no delete is fenced? |
| [usage](usage.md) | Where do the sums of a tenant's usage come from? |
| [public-relay](public-relay.md) | How does the relay use several nodes, make few calls, and find its place after a deletion? |
| [one-pack](one-pack.md) | How does a batch become one object, and which requests does a job still make? |
| [uploads-overlap](uploads-overlap.md) | When may a tenant's uploads go together? |
| [statement-filter](statement-filter.md) | How does a leader know that a statement is new, without asking the bucket? |
| [archive-without-pages](archive-without-pages.md) | What asks the bucket for how much, and why is each archived record still a blob? |
| [lighter-stores](lighter-stores.md) | What does a job cost Garage and etcd, and what could be taken off with no new format? |
| [late-leader](late-leader.md) | Why did lateness cost the leader more, and how many jobs does a full leader let in? |
| [queues-at-workers](queues-at-workers.md) | Why do requests queue while workers idle? |
| [earlier-hedges](earlier-hedges.md) | How long does a late request wait for its hedge, on a fleet with idle workers? |
| [one-cell-collapse](one-cell-collapse.md) | Why did one cell fall minutes behind, where three kept up? |
| [takeover-pause](takeover-pause.md) | Where does the pause after a kill or SIGTERM go? |
| [regions](regions.md) | What do three regions cost, and where should etcd's leader be? |
| [cold-fleet](cold-fleet.md) | Why were a new fleet's first jobs late? |
| [full-fleet](full-fleet.md) | Why did a full fleet fetch so many keys, and where should they come from? |
| [queues-after-a-stop](queues-after-a-stop.md) | Where does a batch wait on a busy fleet, and after a change of leader? |
| [default-cut](default-cut.md) | How is a circuit cut when nobody chooses a chunk size? |
| [the-tape](the-tape.md) | How can a calculator be twenty times as fast, when timing must never choose a witness? |
| [routines](routines.md) | How does ECDSA get a tape, and when should a tape rest? |

## Testing and measuring

| entry | the question |
|---|---|
| [property-tests](property-tests.md) | Which laws does each codec obey, and which faults do they catch? |
| [two-binaries](two-binaries.md) | How does the lab run the real server, and never a stale one? |
| [rogues](rogues.md) | How does a misbehaving worker lie, so that exact blame can be checked? |
| [benchmark](benchmark.md) | How are faults made to strike, and how do we know that they did? |
| [imitated-internet](imitated-internet.md) | How does one machine show what a real network would, and how are commits with different formats compared? |
| [against-groth16](against-groth16.md) | How do real circom circuits get into the benchmark, and where do we lose to Groth16? |
| [scale](scale.md) | What limits a job on hundreds of machines, and does one leader suffice? |
| [soak](soak.md) | What grows in half an hour of the market, and what did not level off? |
| [one-owner](one-owner.md) | How does a bucket get one owner, when is a blob believed lost, and why did the inventory stay? |
| [two-files](two-files.md) | Why does the embedded store commit to two redb files? |
| [patched-garage](patched-garage.md) | Why is Garage built with a patch, and what did that replace? |
| [live-backup](live-backup.md) | How is a backup taken with no outage, and why are tokens followed from a file? |
| [damage-test](damage-test.md) | What did damaging every kind of record and blob do, before and after they were checked? |
| [fleet-simulator](fleet-simulator.md) | How is a scheduler tried against 256 workers in seconds, and what is the worst attack that a search finds? |
| [simulator](simulator.md) | How does the real coordinator run in virtual time, and still replay a seed exactly? |
| [market-rig](market-rig.md) | How do thousands of workers and 64 tenants run on one machine? |
| [suite-time](suite-time.md) | Where does the time of the tests and of the edit loop go? |
| [undoing-the-stores-fixes](undoing-the-stores-fixes.md) | Do the tests of the stores' fixes fail without them? |
| [the-target](the-target.md) | What stops 64 rollups from sharing 1,000 workers? |
| [mutants](mutants.md) | Which changes to the core, the ledger and the verifier does no test notice? |
| [fault-campaign](fault-campaign.md) | What did checking every promise against a record of calls find? |
| [results](results.md) | What did each recorded comparison of commits measure? |
| [changes-to-80150ee](changes-to-80150ee.md) | What did each fix up to 80150ee change, and cost? |
| [weakened-promises](weakened-promises.md) | Which promises had become weaker, and which came back? |
| [taped-load](taped-load.md) | How do 32 cores try the traffic of 1,000 workers, with no change to the service? |
| [where-the-time-goes](where-the-time-goes.md) | What does a full-size job wait for under the target's load, and how far is that from the limit? |
| [build-time](build-time.md) | Why did one crate take six minutes to check, and how are old formats tested without building them? |

## Runs

| entry | the question |
|---|---|
| [earlier-figures](runs/earlier-figures.md) | What did earlier commits measure, on one machine and on up to 866? |
| [baseline](runs/baseline.md) | What did the first working service measure? |
| [against-80150ee](runs/against-80150ee.md) | What has the service gained since 80150ee? |
| [against-507f417b](runs/against-507f417b.md) | What has the service gained since 507f417b and the first version, with real workers and faults? |
| [baseline-fleet](runs/baseline-fleet.md) | How long do plain rows, JSON inputs and 2^30 gates take on 256 distant cores? |
| [promise](runs/promise.md) | What did each run of the check of the promises find? |
| [simulator](runs/simulator.md) | Which of 97,100 fresh seeds failed? |
| [campaign](runs/campaign.md) | What did each run of the campaign do, and which planted bugs did it catch? |
| [cost-against-dd873cc](runs/cost-against-dd873cc.md) | What do the fixes since dd873cc cost in speed? |

## Reviews

[reviews/](reviews/README.md) opens with those up to 80150ee. These came later.

| entry | the question |
|---|---|
| [no-lots-and-routines](reviews/no-lots-and-routines.md) | Do stored lots survive the upgrade, did the refactors change anything, and do routines give the WebAssembly's bytes? |
| [tape](reviews/tape.md) | Does a tape give the WebAssembly's bytes, and what can its hints cost a leader? |
| [known-bugs](reviews/known-bugs.md) | What did an independent review find in the fixes since 80150ee, and in the tests that changed? |
| [rows-and-inputs](reviews/rows-and-inputs.md) | What was found in the quintic layout and the calculators? |
| [stacked-and-registry](reviews/stacked-and-registry.md) | What was found in stacked witnesses, the registry and the MSM? |
| [fleet-calculators](reviews/fleet-calculators.md) | What was found in the first design for calculators on the fleet? |
| [cells](reviews/cells.md) | What was found in cells? |
| [market](reviews/market.md) | What was found in the market and its contract? |
| [spans](reviews/spans.md) | What was found in spans? |
| [noir](reviews/noir.md) | What was found in the lowering of Noir? |
| [market-and-manual](reviews/market-and-manual.md) | What was found by running attacks on the market, and by following the manual? |
| [arithmetic](reviews/arithmetic.md) | What was found in the kernels, slicing, the cage and the patch to Garage? |
| [stacked-service](reviews/stacked-service.md) | What was found in the blame and pay of stacked runs? |
| [garage-lots-and-lending](reviews/garage-lots-and-lending.md) | What was found in Garage's patch, lots, lending and the autoscaler? |
| [scheduler-and-tests](reviews/scheduler-and-tests.md) | Which hostile workers beat the event-driven scheduler? |
| [last-bugs](reviews/last-bugs.md) | What was found in five fixes for lost data and wrong answers? |
| [last-changes](reviews/last-changes.md) | What was found in the changes since 9e9e329, and in the tests that they changed? |
| [replaced-tests](reviews/replaced-tests.md) | Is each test that was replaced after dd873cc as strict as before? |
| [pay](reviews/pay.md) | What did an independent test find in prices, early steps and the full replay? |
| [restores](reviews/restores.md) | Did the changes to identity, restores and takeovers hold? |
| [barrier](reviews/barrier.md) | Did the barrier's promises hold on real processes? |
| [generations](reviews/generations.md) | What did an independent review find in starts and rewinds? |
| [deletion](reviews/deletion.md) | What did an independent review find in deletion, and in the check for a restored etcd? |
| [packs](reviews/packs.md) | Did the single pack, the filter of statements and the relay's nodes hold on real processes? |
| [gnark](reviews/gnark.md) | Could an independent search get a false proof from the gnark frontend? |
| [fleet](reviews/fleet.md) | What did an independent test find in making way, the last resort and early blame? |
| [newcomer](reviews/newcomer.md) | Can somebody who has not seen the project follow the tutorial, and find where three changes go? |
| [rows-kernels-and-width](reviews/rows-kernels-and-width.md) | Did gnark's fewer rows, the quicker chunk and width give any false proof or differing answer? |
| [leader-and-stores](reviews/leader-and-stores.md) | What did an independent test find in takeovers, keys from standbys, the archive and a slow store? |
| [asking-ahead](reviews/asking-ahead.md) | Does blame stay exact when it asks for wires during a replay? |
| [assembly-sums-and-late-checks](reviews/assembly-sums-and-late-checks.md) | Do the product in assembly, kept sums and slices before checks change any answer? |
| [promises](reviews/promises.md) | Do the promises hold in every mode of their check, and which have none? |
| [deleted-blocks-and-pay](reviews/deleted-blocks-and-pay.md) | Can Garage delete a needed block while a node is away, and do rebuilt books pay in full? |

## Bugs

[bugs/](bugs/README.md) has a page for each bug: how it showed, its cause, the fix and the test.

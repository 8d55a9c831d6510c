# The journal

Why things are as they are: each problem, the options with their numbers, and what failed. The entries
are not kept up to date with the code; [`docs/`](../docs) is. Several cite `scripts/figures`, which was last in adb0a20.

## The proof

| entry | the question |
|---|---|
| [proof-system](proof-system.md) | What is taken from Cirrus and HyperPianist, what differs, and which of their faults are excluded? |
| [relation](relation.md) | How do one prover and three verifiers take any gates, lookups and several witnesses, and what does that cost? |
| [verifiers](verifiers.md) | How do we know that three verifiers can say no, and what do they cost in time and gas? |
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
| [fast-chunks](fast-chunks.md) | How did a gate go from 38 to under 4 µs? |
| [lean-workers](lean-workers.md) | What does a worker spend beyond the chunk function? |

## The service

| entry | the question |
|---|---|
| [coordinator](coordinator.md) | Why one core with no I/O and one way to recover, and what did the simulator find? |
| [three-machines](three-machines.md) | How was the coordinator taken apart, and why did it not get shorter? |
| [scheduler](scheduler.md) | How is a worker kept from gaining time, and which heuristics were worth keeping? |
| [keys-under-churn](keys-under-churn.md) | Why did churn make the store the bottleneck, and which of twenty changes mended it? |
| [two-lanes](two-lanes.md) | Why was a backlog's first proof late, and may a worker run two steps at once? |
| [earlier-figures](earlier-figures.md) | What did earlier commits measure, on one machine and on up to 866? |
| [backstop](backstop.md) | What bounds a wait when placement is not safe, and how did one rule cause a storm of hedges? |
| [hedging](hedging.md) | When is a request given to a second worker, and how did the first rule feed on noise? |
| [market-tail](market-tail.md) | Why did jobs queue on a half-idle fleet, and who should wait out a burst? |
| [leader-cost](leader-cost.md) | Does a leader of a thousand workers need relays? |
| [guards](guards.md) | When colluders lie one at a time, should steps be replicated or probed? |
| [narrow-links](narrow-links.md) | Why did five batches sent at once all finish last, and which way should a witness go? |
| [several-witnesses](several-witnesses.md) | How does a batch of up to 64 witnesses go through a service that was made for one? |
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
| [sealed-records](sealed-records.md) | How is a damaged or deleted record seen and mended, and how is a metadata store tied to its bucket? |
| [allocator](allocator.md) | Why did the leader's memory creep with nothing leaking? |
| [operator](operator.md) | What should the dashboard, the metrics and the receipts show? |
| [workers-pay](workers-pay.md) | What must a coordinator sign so that a worker can show that it was underpaid, and what does each step cost? |
| [receipt-chain](receipt-chain.md) | How does a market miss no payment, and make none twice, after a restore that the service cannot see? |
| [relay](relay.md) | How do proofs reach a chain through drops, reorganizations and crashes, with no state kept? |
| [clients](clients.md) | How much of a client can be generated from the OpenAPI document? |
| [calculators](calculators.md) | How is a witness calculated from a batch's inputs, by code that may be hostile? |
| [short-barriers](short-barriers.md) | What does a barrier wait for, and which writes can go side by side? |
| [idle-cost](idle-cost.md) | What does an idle service ask of S3? |
| [s3-backoff](s3-backoff.md) | What happens when S3 says to slow down? |
| [inputs-from-standbys](inputs-from-standbys.md) | How do keys reach workers from an ordinary S3 without crossing the leader's link? |
| [registration-handover](registration-handover.md) | How does a registration outlast its leader? |
| [worker-memory](worker-memory.md) | Which chunks does a worker keep when they do not all fit? |
| [event-driven-scheduler](event-driven-scheduler.md) | What does a scheduler that is driven by events gain, and why is it not in use yet? |
| [strict-calls](strict-calls.md) | How are unknown parameters, other versions and mistyped key paths refused? |

## Testing and measuring

| entry | the question |
|---|---|
| [property-tests](property-tests.md) | Which laws does each codec obey, and which faults do they catch? |
| [two-binaries](two-binaries.md) | How does the lab run the real server, and never a stale one? |
| [rogues](rogues.md) | How does a misbehaving worker lie, so that exact blame can be checked? |
| [benchmark](benchmark.md) | How are faults made to strike, and how do we know that they did? |
| [imitated-internet](imitated-internet.md) | How does one machine show what a real network would, and how are commits with different formats compared? |
| [against-groth16](against-groth16.md) | How do real circom circuits get into the benchmark, and where do we lose to Groth16? |
| [baseline](baseline.md) | What did the first working service measure? |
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
| [against-80150ee](against-80150ee.md) | What has the service gained since 80150ee? |
| [promise-runs](promise-runs.md) | What did each run of the check of the promises find? |
| [review-known-bugs](review-known-bugs.md) | What did an independent review find in the fixes since 80150ee, and in the tests that changed? |
| [review-rows-and-inputs](review-rows-and-inputs.md) | What did another find in the quintic layout and the calculators? |
| [mutants](mutants.md) | Which changes to the core, the ledger and the verifier does no test notice? |
| [fault-campaign](fault-campaign.md) | What did checking every promise against a record of calls find? |

## Bugs

Each page says how the bug showed, its cause, the fix and the test. Those that are still open are in the README's [known issues](../README.md#known-issues).

- [A loss that was accepted failed every later backup](bug-accepted-loss-fails-backups.md)
- [Adding a second setup gave a live circuit another id and key](bug-added-setup-changes-an-id.md)
- [Unread answers, and one large slice, took more than a tenant's allowance](bug-answers-and-slices-beyond-the-allowance.md)
- [A damaged first copy of a cut key freed a liar](bug-audit-reads-one-cut-key.md)
- [A restore gave up a damaged record that its backup had](bug-backup-does-not-mend-a-record.md)
- [A restore took a damaged receipt key, or none, in silence](bug-backup-key-unchecked.md)
- [A backup lacked the key that signs receipts](bug-backup-lacks-the-receipt-key.md)
- [A refused backup locked others out of its folder](bug-backup-locks-a-shared-folder.md)
- [A backup could lose its hold on collection](bug-backup-loses-its-hold.md)
- [This version's backup of format 6 was no way back](bug-backup-of-format-6-is-no-way-back.md)
- [A backup of stores that were put back exited with 0](bug-backup-of-stores-that-were-put-back.md)
- [`backup` exited with 0 although blobs or records were damaged or gone](bug-backup-passes-over-losses.md)
- [Storage had no bound while a backup ran](bug-backup-pauses-all-collection.md)
- [A backup's file of records could be cut short in silence](bug-backup-records-cut-short.md)
- [One copy that gave errors held back the sound one](bug-bad-copy-holds-the-sound-one.md)
- [A ban was shown before a mark held its verdict](bug-ban-shown-before-its-mark.md)
- [One banned worker blocked every login](bug-banned-worker-blocks-logins.md)
- [Blame of a run that had ended was lost with its leader](bug-blame-ends-with-its-leader.md)
- [A blob that gave an error was never taken for lost](bug-blob-errors-never-count-as-damage.md)
- [After a change of leader, a call deadlocked on its tenant's allowance](bug-call-deadlocks-on-its-own-allowance.md)
- [The campaign's liars could die out](bug-campaigns-liars-die-out.md)
- [A run that ended in its first blame got no audit behind eight others](bug-cancelled-blame-gets-no-audit.md)
- [A renewed certificate could be unreadable to the coordinator](bug-certificate-loses-its-readers.md)
- [The checker passed eight challenges with one convict](bug-checker-allows-a-challenge-for-each-lie.md)
- [The check of the promises blamed a store's member for a documented limit](bug-checker-blames-a-member-for-a-limit.md)
- [Any damaged key let the checker pass a live batch that was replaced](bug-checker-excuses-replaced-batches.md)
- [The checker passed jobs that outlived their deadlines](bug-checker-ignores-late-deadlines.md)
- [The check of the promises took a destroyed verdict for none](bug-checker-misses-a-destroyed-verdict.md)
- [`Circuit::first_failure` refused a true witness](bug-checker-refuses-a-true-witness.md)
- [A market paid a claim, and then the receipt of the same run](bug-claim-paid-twice.md)
- [A paid claim that is given twice is set off twice](bug-claim-set-off-twice.md)
- [The client sent a call on a connection that the server was closing](bug-client-reuses-a-closing-connection.md)
- [Clients gave up although the leader was sound](bug-clients-give-up.md)
- [A wrong clock made the leader forget revoked tickets](bug-clock-forgets-revocations.md)
- [`configure`, `certify` and `setup` destroyed files in use](bug-commands-overwrite-secrets.md)
- [After a restore, a convict's claim for its garbage stood](bug-convicts-claim-stands.md)
- [Copying old evidence stopped collection and backups](bug-copying-evidence-stops-collection.md)
- [A crash let a liar go free](bug-crash-frees-a-liar.md)
- [No check on real processes reached a lie in a large barrier at a crash](bug-crash-test-stored-no-replies.md)
- [Python returned an empty answer as success](bug-cut-answer.md)
- [Three more cut answers passed for whole](bug-cut-answer-behind-a-proxy.md)
- [Damage could pass for an outage](bug-damage-passes-for-an-outage.md)
- [One damaged entry of a journal could free a liar](bug-damaged-entry-frees-a-liar.md)
- [One damaged key kept sound evidence out of every backup](bug-damaged-key-costs-evidence.md)
- [A liar went free if its chunk's key was damaged](bug-damaged-key-frees-a-liar.md)
- [A liar went free if its chunk's slice was damaged](bug-damaged-slice-frees-a-liar.md)
- [The dashboard's test can fail on an overloaded machine](bug-dashboard-test-needs-a-long-straggle.md)
- [`doctor` passed a damaged setup](bug-doctor-passes-a-damaged-setup.md)
- [`doctor` passes a metadata store on which nobody can lead](bug-doctor-passes-the-wrong-metadata.md)
- [`doctor` passed two settings on which a coordinator exits](bug-doctor-passes-two-settings.md)
- [`doctor` passed options with which a coordinator cannot work](bug-doctor-passes-unusable-options.md)
- [A worker that had drained could still hold its folder](bug-drained-worker-keeps-its-lock.md)
- [Any user of the machine could read the witnesses in the embedded store](bug-embedded-witnesses-readable-by-all.md)
- [Enough keys make the leader compute a whole proof](bug-enough-keys-make-the-leader-prove.md)
- [One lost etcd disk stopped the service for good](bug-etcd-discards-a-sound-disk.md)
- [Losing etcd lost published proofs, although the bucket was whole](bug-etcd-loss-loses-published-proofs.md)
- [An etcd disk of an earlier version and an earlier cluster stopped the others](bug-etcd-nameless-disk.md)
- [etcd listened everywhere, with no credential](bug-etcd-open-to-all.md)
- [Two etcd members waited for each other after a full disk](bug-etcd-waits-after-a-full-disk.md)
- [The event stream could miss `published`](bug-events-miss-published.md)
- [Evidence had one copy](bug-evidence-has-one-copy.md)
- [Evidence could still be lost with one blob](bug-evidence-lost-with-one-blob.md)
- [An export that broke off passed for whole](bug-export-cut-off.md)
- [One failed write of evidence stopped blame for the rest of the term](bug-failed-filing-stops-blame.md)
- [A coordinator founded a deployment on a restore that had failed](bug-failed-restore-is-founded-over.md)
- [A rehearsal's mark raised a false alarm after a move](bug-false-alarm-after-a-move.md)
- [A false slice could stand in for another tenant's input](bug-false-slice-shadows-a-key.md)
- [Any tenant's field work went before every other's MSM](bug-field-work-outranks-other-tenants.md)
- [The first tenant to register a file chose its keys for everybody](bug-first-tenant-chooses-the-keys.md)
- [After a restore, followers missed proofs in silence](bug-followers-after-a-restore.md)
- [A key with a trapdoor was called Hermez's](bug-forged-key-is-named.md)
- [A setup with a trapdoor passed for the Hermez ceremony](bug-forged-setup.md)
- [With many uploads open, granted URLs escaped the quota](bug-forgotten-upload-is-granted-again.md)
- [A store of format 6 that had lost a record was not taken over](bug-format-6-with-a-lost-record.md)
- [A bucket's former owner went on serving stale answers](bug-former-owner-serves-stale.md)
- [A fourth upload for a batch dropped one that had durable slices](bug-fourth-upload-drops-durable-slices.md)
- [A port that had just been found free was taken](bug-free-port-was-taken.md)
- [An S3 bucket that live witnesses had filled stayed full](bug-full-bucket-stays-full.md)
- [Nothing brought a full etcd back](bug-full-etcd-stays-full.md)
- [A Garage whose disks were full could not delete the reserve](bug-full-garage-cannot-delete.md)
- [A full store was never collected while a job was live](bug-full-store-never-collected.md)
- [Garage aborted on SIGTERM](bug-garage-aborts-on-sigterm.md)
- [A start before the founding made Garage's nodes delete the whole bucket](bug-garage-early-start-wipes-the-bucket.md)
- [A Garage node that was killed can lack blocks for good](bug-garage-forgets-to-fetch.md)
- [A Garage node served without a block that a peer had](bug-garage-serves-without-a-block.md)
- [A Garage node was in no quorum for a while after a partition](bug-garage-slow-to-dial-again.md)
- [A granted URL could overwrite the pack of an acknowledged job](bug-granted-url-overwrites-a-pack.md)
- [The halo2 import lost a library's constraints in silence](bug-halo2-drops-constraints.md)
- [One header at a granted URL stopped every tenant](bug-header-at-a-granted-url.md)
- [A restore deleted a later metadata store that had lost one record](bug-headless-store-is-dropped.md)
- [Honest work went unpaid as `unchecked`](bug-honest-work-goes-unchecked.md)
- [A huge deadline wrapped round](bug-huge-deadline-wraps.md)
- [An interrupted `up` never started again, and left its secrets readable](bug-interrupted-up.md)
- [A job with a damaged pack stands still in one seed of the simulator](bug-job-stands-still-in-a-seed.md)
- [Junk filled the leader's memory](bug-junk-fills-the-leader.md)
- [Junk that waited for its replay was lost with its leader](bug-junk-is-lost-with-its-leader.md)
- [One tenant held up all key generation, and slow bodies held all the threads](bug-key-generation-and-threads-held.md)
- [Key generation took the leader's memory](bug-key-generation-takes-the-leaders-memory.md)
- [A liar went free if its chunk's key was mended too late](bug-key-mended-too-late.md)
- [One flipped bit in a key's name stopped every leader](bug-key-not-text.md)
- [`keygen` replaced a folder of keys](bug-keygen-replaces-keys.md)
- [A backup that was killed could stop collection for good](bug-killed-backup-stops-collection.md)
- [A restore that was killed and run again unbanned a convict](bug-killed-restore-forgets-a-ban.md)
- [No new leader could read a large metadata store](bug-large-store-unreadable.md)
- [A liar who was convicted after its receipt could be paid by it](bug-late-convict-is-paid.md)
- [A try that arrived late undid a cancel](bug-late-try-undoes-a-cancel.md)
- [Workers who came back two seconds late had a barrier repeated](bug-late-workers-repeat-a-barrier.md)
- [A key that was convicted after a rewind kept its answers](bug-later-convict-keeps-its-answers.md)
- [An upload was gone although a slice of it was answered for](bug-leftover-upload-pushed-out.md)
- [A liar hid behind a throwaway key](bug-liar-hides-behind-a-convict.md)
- [One liar could leave honest workers unpaid](bug-liar-uses-up-the-audit.md)
- [A fleet that dialled at once never got in](bug-logins-livelock.md)
- [A witness that was too long got another refusal by each way of sending it](bug-long-witness-is-too-large.md)
- [A liar went free if its run's journal was given up](bug-lost-journal-frees-a-liar.md)
- [A liar went free if its stored replies were lost](bug-lost-replies-free-a-liar.md)
- [One damaged blob of a journal dropped a barrier from the receipt](bug-lost-replies-go-unpaid.md)
- [No claim stands for the accepted work of a run that a restore has lost](bug-lost-run-gives-no-claim.md)
- [A liar in a large run went free if its journal's blobs were lost](bug-lost-signatures-free-a-liar.md)
- [A backlog of many chunks dropped every worker, and took the core](bug-many-chunks-drop-every-worker.md)
- [A false opening can cost a full-size job more than a second](bug-marks-slow-blame.md)
- [A mended proof was lost again once it was archived](bug-mended-proof-lost-again.md)
- [A revocation did not reach a container that had the tenants file mounted by itself](bug-mounted-tenants-file.md)
- [A worker whose record was moved away missed payslips](bug-moved-record-loses-payslips.md)
- [A trial that had become needless held up a receipt](bug-needless-trial-holds-a-receipt.md)
- [A new leader let tenants take the room of the bucket's reserve](bug-new-leader-forgets-the-reserve.md)
- [A leader that took over a backlog published nothing for a minute](bug-new-leader-plans-for-each-task.md)
- [Coordinators served a new deployment that had taken the place of theirs](bug-newcomer-founds-over-lost-stores.md)
- [Notes could name cheaper steps than a worker had answered, unseen](bug-notes-understate-steps.md)
- [After a restore, an old backup was refused as another history](bug-old-backup-is-another-history.md)
- [Both copies of an older proof or receipt were one block](bug-old-copies-share-a-block.md)
- [A single coordinator answered from an old disk](bug-old-disk-answers.md)
- [Old records were believed](bug-old-records-believed.md)
- [A restore dropped a backup's live job for an older, damaged store](bug-older-damaged-store-drops-a-job.md)
- [One job killed every leader in turn](bug-one-job-kills-every-leader.md)
- [One valid job killed the workers again and again](bug-one-job-kills-the-workers.md)
- [One key can spoil an attempt of each job in flight](bug-one-key-spoils-every-job-in-flight.md)
- [Three keys spoiled nine attempts](bug-one-key-spoils-many-attempts.md)
- [One job froze the fleet, even once it was cancelled](bug-one-request-freezes-the-fleet.md)
- [One verdict that could not be shown hid all before it](bug-one-verdict-hides-the-earlier.md)
- [An elected coordinator hung for ever, and kept the term](bug-opening-hangs.md)
- [A claim that was paid in full stood again](bug-paid-claim-stands-again.md)
- [A panic in early proving would have ended every term](bug-panic-in-early-proving.md)
- [A worker that was away across a restore missed payslips](bug-payslips-missed-across-a-restore.md)
- [A plain upload did not notice that its witness was rewritten](bug-plain-upload-rewritten.md)
- [`proof(job)` returned the proof of another statement](bug-proof-of-another-statement.md)
- [A proxy's own page passed for the service's answer](bug-proxy-page-passes-for-an-answer.md)
- [Python and TypeScript never finished a write that took over a minute](bug-python-gives-up-on-a-slow-write.md)
- [Reading one's own circuits forced elections](bug-reading-circuits-forces-elections.md)
- [With many tenants, receipts fell behind and first batches were refused](bug-receipts-fall-behind.md)
- [A refused registration stayed refused, and broken uploads kept the first batch out](bug-refusals-outlast-their-cause.md)
- [A restore that ends in an error leaves the backup's receipt key](bug-refused-restore-leaves-its-key.md)
- [A refused `submit` stored 32 MB outside the quota](bug-refused-submit-stores-a-manifest.md)
- [Python and TypeScript registered with other options than were asked for](bug-register-returns-other-options.md)
- [Registrations filled every leader](bug-registrations-fill-every-leader.md)
- [A single coordinator's rehearsal stopped production](bug-rehearsal-in-another-folder.md)
- [A confirmed rehearsal replaced production's results](bug-rehearsal-replaces-production.md)
- [A coordinator that had seen a rehearsal stopped production](bug-rehearsal-stops-production.md)
- [The relay called a batch accepted that was not on the chain](bug-relay-accepts-another-statement.md)
- [The relay paid for failing transactions without end](bug-relay-burns-gas.md)
- [The relay missed a reorganization that swapped a batch](bug-relay-misses-a-swap.md)
- [The relay posted behind another poster's batch](bug-relay-posts-behind-another-batch.md)
- [The relay sometimes posted a batch twice](bug-relay-posts-twice.md)
- [The relay stalled near a block's gas, ended on one 429, and was silent with wrong options](bug-relay-stalls.md)
- [The relay waited for ever at a batch that no transaction can hold](bug-relay-waits-for-a-batch-too-large.md)
- [A repeated call reported failure although it had worked](bug-repeated-calls-report-failure.md)
- [A repeated `retry` said `conflict` although it had worked](bug-repeated-retry-says-conflict.md)
- [`restore --replace` hid the loss of a bucket that was put back](bug-replace-silences-witnesses.md)
- [Stores that a restore had replaced could serve again](bug-replaced-stores-serve-again.md)
- [A restart waited three seconds for a banned worker](bug-restart-waits-for-a-convict.md)
- [After the loss of the bucket, a restore dropped proofs that the backup had](bug-restore-drops-what-the-backup-has.md)
- [A restore kept another receipt key in silence](bug-restore-keeps-another-receipt-key.md)
- [`restore --from` exited with 0 and left damage](bug-restore-leaves-damage.md)
- [A restore that lost nothing told followers of a fork](bug-restore-reports-a-false-fork.md)
- [A restore could publish a cancelled job over a published batch](bug-restore-revives-a-replaced-job.md)
- [A revoked token went on reading and writing](bug-revoked-token-lives-on.md)
- [Stores that came back old at another address went unseen](bug-rollback-at-another-address.md)
- [A second liar in a spoiled attempt was not named, and could be paid](bug-second-liar-goes-free.md)
- [Some seeds of the simulator did not replay](bug-seeds-do-not-replay.md)
- [Reads showed what no mark covered](bug-shown-without-a-mark.md)
- [The client waited for ever on one silent connection](bug-silent-connection.md)
- [On a busy fleet, one worker held a job without bound](bug-sitter-holds-a-job-on-a-busy-fleet.md)
- [A worker kept a witness after its job had ended](bug-slices-outlive-their-job.md)
- [A slow job and a late trial outlast the simulator's limit](bug-slow-job-outlasts-the-simulator.md)
- [On a slow link to S3, `register` and `backup` never ended](bug-slow-link-fails-transfers.md)
- [A damaged page of verdicts left no leader](bug-slow-page-of-verdicts.md)
- [A slow write was sent twice, and brought a deleted blob back](bug-slow-write-sent-twice.md)
- [Small calls made the leader read without bound](bug-small-calls-read-without-bound.md)
- [The soak at 2^18 gates has never passed](bug-soak-takes-load-for-leaks.md)
- [A spool that was cut short killed the leader](bug-spool-cut-short-kills-the-leader.md)
- [Answers about uploads were stale](bug-stale-answers-about-uploads.md)
- [A stale try of a plain upload ended the sound one with `conflict`](bug-stale-call-ends-a-sound-one.md)
- [A long-lived client kept a stale cut key](bug-stale-cut-key.md)
- [A registration was told that a key was lost, just after it was mended](bug-stale-key-lost.md)
- [A trial that waited for a key left its suspect idle](bug-stalled-trial-idles-a-suspect.md)
- [Both stores went back unseen beside a coordinator that remembered](bug-standby-misses-a-rollback.md)
- [A standby's own refusals lacked the version header](bug-standby-refusals-lack-the-version.md)
- [Spools, granted URLs and failed registrations escaped the storage quota](bug-storage-beyond-the-quota.md)
- [Strangers who downloaded their copies exhausted the store](bug-strangers-exhaust-the-store.md)
- [Strangers made the leader compute a first job](bug-strangers-make-the-leader-prove.md)
- [`submit` was refused a witness that an earlier version took](bug-submit-does-not-fall-back.md)
- [`submit` failed while its circuit was mended](bug-submit-while-mending.md)
- [After the key for receipts changed, `tally --paid` never passed again](bug-tally-after-a-new-key.md)
- [`tally` passed a feed without its first receipts](bug-tally-with-empty-paid.md)
- [One tenant could fill etcd, or stall the core](bug-tenant-fills-etcd.md)
- [A test of mending could kill the leader while it archived](bug-test-kills-during-archiving.md)
- [A test of presigned URLs read from a node that could be behind](bug-test-reads-a-node-that-is-behind.md)
- [Two tests could fail on an overloaded machine](bug-tests-assume-a-prompt-rogue.md)
- [Tests were skipped in silence, and the worker's crate did not build alone](bug-tests-skipped-in-silence.md)
- [Tests failed on a busy machine](bug-tests-that-fail-by-chance.md)
- [Three tests had limits that a busy machine could reach](bug-tests-with-hidden-limits.md)
- [A revoked token lived on, since the coordinator could not read the new file](bug-token-file-loses-its-readers.md)
- [A revoked token stayed in the file](bug-token-race.md)
- [A true claim did not stand](bug-true-claim-does-not-stand.md)
- [Two liars made the leader do most of a proof](bug-two-liars-make-the-leader-prove.md)
- [A restore revives a cancelled job if both copies of its record are old](bug-two-old-copies-revive-a-job.md)
- [Two tenants together held everybody's key generation and slicing](bug-two-tenants-hold-keygen-and-slicing.md)
- [Streams of events that nobody read filled the leader](bug-unread-events-fill-the-leader.md)
- [`up` and `demo` led on production's stores](bug-up-joins-production.md)
- [`up` never started again after `token add`](bug-up-loses-its-tokens.md)
- [`up` with another number of coordinators started an empty service](bug-up-starts-empty-stores.md)
- [A run that 5b42e6e began had no signatures apart from its replies](bug-upgraded-run-has-no-signatures.md)
- [A ninth upload for a batch was given an earlier one's deadline and slices](bug-upload-handed-back.md)
- [A tenant could abandon uploads faster than they were collected](bug-uploads-outrun-the-collector.md)
- [A worker could use a presigned URL without end](bug-url-serves-without-end.md)
- [Verdicts were never archived](bug-verdicts-never-archived.md)
- [`submit --wait` succeeded for a statement that was never proved](bug-wait-for-another-statement.md)
- [A run that waited for its cut key seemed to have gone back](bug-waiting-run-shows-no-progress.md)
- [`submit` died when its witness was rewritten](bug-witness-rewritten.md)
- [Small witnesses held the leader's slicer, or took gigabytes in it](bug-witnesses-hold-the-slicer.md)
- [A worker fetched deleted slices again with no pause](bug-worker-refetches-deleted-slices.md)
- [A worker stopped for good, and looked healthy](bug-worker-stops-for-good.md)

# Bugs

Each page says how the bug showed, its cause, the fix and the test. Those that are still open are in the [known issues](../../docs/known-issues.md).

- [A loss that was accepted failed every later backup](accepted-loss-fails-backups.md)
- [Adding a second setup gave a live circuit another id and key](added-setup-changes-an-id.md)
- [Unread answers, and one large slice, took more than a tenant's allowance](answers-and-slices-beyond-the-allowance.md)
- [A damaged first copy of a cut key freed a liar](audit-reads-one-cut-key.md)
- [An audit waited 20 s for each damaged chunk](audit-waits-for-each-chunk.md)
- [A job took over 30 s beside another cell's backlog](backlog-slows-another-cell.md)
- [Two checks of the scheduler could miss its faults](backstop-check-trusts-the-scheduler.md)
- [A restore gave up a damaged record that its backup had](backup-does-not-mend-a-record.md)
- [Whoever read a backup could stop the service](backup-holds-the-key-of-tokens.md)
- [A restore took a damaged receipt key, or none, in silence](backup-key-unchecked.md)
- [A backup lacked the key that signs receipts](backup-lacks-the-receipt-key.md)
- [A backup lacked keys and spares that a trial needed](backup-lacks-what-a-trial-needs.md)
- [A refused backup locked others out of its folder](backup-locks-a-shared-folder.md)
- [A backup could lose its hold on collection](backup-loses-its-hold.md)
- [This version's backup of format 6 was no way back](backup-of-format-6-is-no-way-back.md)
- [A backup of stores that were put back exited with 0](backup-of-stores-that-were-put-back.md)
- [`backup` exited with 0 although blobs or records were damaged or gone](backup-passes-over-losses.md)
- [Storage had no bound while a backup ran](backup-pauses-all-collection.md)
- [A backup's file of records could be cut short in silence](backup-records-cut-short.md)
- [A backup won the election from a standby](backup-takes-the-lead.md)
- [A damaged `--s3-ca` gave only "builder error"](bad-authority-is-a-builder-error.md)
- [One copy that gave errors held back the sound one](bad-copy-holds-the-sound-one.md)
- [A ban was shown before a mark held its verdict](ban-shown-before-its-mark.md)
- [One banned worker blocked every login](banned-worker-blocks-logins.md)
- [Bans and revocations depended on another cell](bans-need-another-cell.md)
- [A batch failed at its deadline while it waited for its span](batch-expires-in-its-span.md)
- [A batch could be replaced under a published span](batch-replaced-under-its-span.md)
- [Batches behind a failed one waited for a span that could not come](batches-behind-a-gap-wait-for-no-span.md)
- [A benched liar failed a true job](benched-liar-fails-a-job.md)
- [A job never ended while its only working machine was benched](benched-worker-holds-a-job.md)
- [Blame of a run that had ended was lost with its leader](blame-ends-with-its-leader.md)
- [A blob that gave an error was never taken for lost](blob-errors-never-count-as-damage.md)
- [Fault tests depended on luck, and a hung test held the whole run](blow-races-a-short-job.md)
- [Four brakes took something from a promise](brakes-that-weaken-promises.md)
- [A drain called a calculating worker idle](calculating-worker-passes-for-idle.md)
- [After a change of leader, a call deadlocked on its tenant's allowance](call-deadlocks-on-its-own-allowance.md)
- [The campaign's liars could die out](campaigns-liars-die-out.md)
- [A run that ended in its first blame got no audit behind eight others](cancelled-blame-gets-no-audit.md)
- [A restore that caught up with the archive checked none of it](catching-up-checks-nothing.md)
- [Soon after a cold start, a small job may go to far workers](cold-start-sends-jobs-far.md)
- [The campaign sometimes deleted both anchors](campaign-deletes-both-anchors.md)
- [A cell was added on another service's bucket](cell-added-on-anothers-bucket.md)
- [A cell went to a coordinator that could not serve it, and stayed there](cell-goes-to-an-unfit-coordinator.md)
- [A renewed certificate could be unreadable to the coordinator](certificate-loses-its-readers.md)
- [A batch waited for cheap gas beyond `--max-wait`](cheap-gas-wait-starts-again.md)
- [The checker passed eight challenges with one convict](checker-allows-a-challenge-for-each-lie.md)
- [The check of the promises blamed a store's member for a documented limit](checker-blames-a-member-for-a-limit.md)
- [Any damaged key let the checker pass a live batch that was replaced](checker-excuses-replaced-batches.md)
- [The checker passed jobs that outlived their deadlines](checker-ignores-late-deadlines.md)
- [The checker blamed a drain that a new leader had forgotten](checker-misses-a-calm-handover.md)
- [The check of the promises took a destroyed verdict for none](checker-misses-a-destroyed-verdict.md)
- [`Circuit::first_failure` refused a true witness](checker-refuses-a-true-witness.md)
- [The checker took an old order to a convict for a new one](checker-takes-an-old-order-for-a-new-one.md)
- [After a restore, a claim stood for work that the contract had paid](claim-for-what-the-contract-paid.md)
- [A market paid a claim, and then the receipt of the same run](claim-paid-twice.md)
- [`claim` paid an unproved receipt again](claim-pays-an-unproved-receipt-again.md)
- [A paid claim that is given twice is set off twice](claim-set-off-twice.md)
- [A client moved to another service in silence](client-moves-to-another-service.md)
- [The client sent a call on a connection that the server was closing](client-reuses-a-closing-connection.md)
- [The clients gave up too soon, spun, or missed a restore](clients-give-up-or-spin.md)
- [Clients gave up although the leader was sound](clients-give-up.md)
- [A wrong clock made the leader forget revoked tickets](clock-forgets-revocations.md)
- [A restored leader's slow clock cost the last answers their claim](closed-note-from-a-slow-clock.md)
- [A cold start answered before the observer was back](cold-start-outruns-an-observer.md)
- [`stake collect` gave up on a market that was rebuilding its books](collect-does-not-wait-for-the-books.md)
- [`stake collect` reported less than it had sent](collect-reports-another-sum.md)
- [`configure`, `certify` and `setup` destroyed files in use](commands-overwrite-secrets.md)
- [The calculators' compiler had no filter](compiler-has-no-filter.md)
- [A key of `--config` made a command refuse its own option](config-excludes-an-option.md)
- [After a restore, a convict's claim for its garbage stood](convicts-claim-stands.md)
- [Copying old evidence stopped collection and backups](copying-evidence-stops-collection.md)
- [A crash just after a stranger's trial repeated a step](crash-after-a-trial.md)
- [A crash let a liar go free](crash-frees-a-liar.md)
- [A new leader had finished steps computed again](crash-repeats-begun-work.md)
- [No check on real processes reached a lie in a large barrier at a crash](crash-test-stored-no-replies.md)
- [Three more cut answers passed for whole](cut-answer-behind-a-proxy.md)
- [Python returned an empty answer as success](cut-answer.md)
- [A transfer that was cut short looked like a damaged input](cut-transfer-looks-like-damage.md)
- [Damage could pass for an outage](damage-passes-for-an-outage.md)
- [One damaged entry of a journal could free a liar](damaged-entry-frees-a-liar.md)
- [One damaged key kept sound evidence out of every backup](damaged-key-costs-evidence.md)
- [A liar went free if its chunk's key was damaged](damaged-key-frees-a-liar.md)
- [A damaged key failed a true job, though workers had it](damaged-key-is-not-recalled.md)
- [A liar went free if its chunk's slice was damaged](damaged-slice-frees-a-liar.md)
- [A click on a span's verdict froze the dashboard](dashboard-freezes-on-a-span.md)
- [An open dashboard kept the verdicts that a restore had lost](dashboard-keeps-lost-verdicts.md)
- [One standby's old tenants file signed the dashboard out](dashboard-signs-out-at-a-standby.md)
- [The dashboard's test could fail on an overloaded machine](dashboard-test-needs-a-long-straggle.md)
- [Two regions published different statements as one batch](declined-session-hides-a-mark.md)
- [A pack that came through a granted URL was not checked](direct-pack-unchecked.md)
- [A leader's disk that gave wrong bytes once went unnoticed](disk-errs-once.md)
- [`doctor` gave away the reserve of a nearly full bucket](doctor-gives-away-the-reserve.md)
- [`doctor` passed a damaged setup](doctor-passes-a-damaged-setup.md)
- [`doctor` passes a metadata store on which nobody can lead](doctor-passes-the-wrong-metadata.md)
- [`doctor` passed two settings on which a coordinator exits](doctor-passes-two-settings.md)
- [`doctor` passed options with which a coordinator cannot work](doctor-passes-unusable-options.md)
- [`doctor` passed settings that could not serve](doctor-passes-what-cannot-serve.md)
- [A worker that had drained could still hold its folder](drained-worker-keeps-its-lock.md)
- [Early blame dropped the answers to one barrier](early-blame-drops-pay.md)
- [Early steps of an upload that is never submitted have no line](early-steps-are-unpaid.md)
- [Any user of the machine could read the witnesses in the embedded store](embedded-witnesses-readable-by-all.md)
- [A bucket that was emptied under its leader passed for a sound one](emptied-bucket-passes-for-sound.md)
- [A run that a new cell had lost gave no claim](empty-cell-gives-no-claim.md)
- [Enough keys made the leader compute a whole proof](enough-keys-make-the-leader-prove.md)
- [The epoch fell after a restore](epoch-falls-after-a-restore.md)
- [A passing store fault failed a true job](errors-pass-for-a-loss.md)
- [One lost etcd disk stopped the service for good](etcd-discards-a-sound-disk.md)
- [Four wrong assumptions about etcd, and two about S3](etcd-is-not-as-we-assumed.md)
- [Losing etcd lost published proofs, although the bucket was whole](etcd-loss-loses-published-proofs.md)
- [An etcd disk of an earlier version and an earlier cluster stopped the others](etcd-nameless-disk.md)
- [etcd listened everywhere, with no credential](etcd-open-to-all.md)
- [Two etcd members waited for each other after a full disk](etcd-waits-after-a-full-disk.md)
- [`/v1/events` ended with no event and no error](events-end-in-silence.md)
- [The event stream could miss `published`](events-miss-published.md)
- [Evidence had one copy](evidence-has-one-copy.md)
- [Evidence could still be lost with one blob](evidence-lost-with-one-blob.md)
- [An export that broke off passed for whole](export-cut-off.md)
- [One failed write of evidence stopped blame for the rest of the term](failed-filing-stops-blame.md)
- [A failed job named a later input than its first bad one](failed-job-names-a-later-input.md)
- [A coordinator founded a deployment on a restore that had failed](failed-restore-is-founded-over.md)
- [A rehearsal's mark raised a false alarm after a move](false-alarm-after-a-move.md)
- [The leader logged a loss when nothing was lost](false-alarm-for-a-spanned-statement.md)
- [A false helper was paid beside a liar at the wires](false-helper-is-paid.md)
- [A recorded false lot convicted nobody](false-lot-goes-free.md)
- [A false slice could stand in for another tenant's input](false-slice-shadows-a-key.md)
- [False steps were paid in runs with no proof](false-steps-are-paid.md)
- [A false vote about a lot convicted no judge](false-vote-about-a-lot.md)
- [A worker that had joined could not fetch from a crowded gateway](fetch-is-a-stranger.md)
- [Any tenant's field work went before every other's MSM](field-work-outranks-other-tenants.md)
- [A tenant's first unpublished batch could be refused](first-batch-refused.md)
- [The first tenant to register a file chose its keys for everybody](first-tenant-chooses-the-keys.md)
- [After a restore, followers missed proofs in silence](followers-after-a-restore.md)
- [A key with a trapdoor was called Hermez's](forged-key-is-named.md)
- [A setup with a trapdoor passed for the Hermez ceremony](forged-setup.md)
- [With many uploads open, granted URLs escaped the quota](forgotten-upload-is-granted-again.md)
- [A store of format 6 that had lost a record was not taken over](format-6-with-a-lost-record.md)
- [A worker never heard that a former cell had lost its receipts](former-cell-loses-a-receipt.md)
- [A bucket's former owner went on serving stale answers](former-owner-serves-stale.md)
- [A forwarded stream stayed with a frozen leader](forwarded-stream-outlives-its-leader.md)
- [Forwarding used up a coordinator's ports](forwarding-runs-out-of-ports.md)
- [A service that was founded again ignored its former clients](found-flag-founds-again.md)
- [A service that was founded again on a new bucket ignored its former clients](founded-again-at-a-new-address.md)
- [A fourth upload for a batch dropped one that had durable slices](fourth-upload-drops-durable-slices.md)
- [An input that was a fraction was rounded, and proved](fraction-is-rounded.md)
- [A port that had just been found free was taken](free-port-was-taken.md)
- [A fresh start counted as a rehearsal, and a paused restore stopped the service](fresh-start-is-a-rehearsal.md)
- [A frozen store or leader was awaited for minutes](frozen-peer-is-awaited.md)
- [A full MinIO stopped every job for good](full-bucket-known-by-its-words.md)
- [An S3 bucket that live witnesses had filled stayed full](full-bucket-stays-full.md)
- [A disk that was briefly full cost a worker its payslips](full-disk-loses-payslips.md)
- [Nothing brought a full etcd back](full-etcd-stays-full.md)
- [A Garage whose disks were full could not delete the reserve](full-garage-cannot-delete.md)
- [A market whose disk was once full never paid again](full-market-never-pays-again.md)
- [A full store was never collected while a job was live](full-store-never-collected.md)
- [A worker with a full disk downloaded keys for ever](full-worker-downloads-for-ever.md)
- [Garage aborted on SIGTERM](garage-aborts-on-sigterm.md)
- [Behind one address, our Garage could deny a stored blob](garage-behind-one-address.md)
- [Garage nodes with empty disks could deny a stored blob](garage-counts-an-empty-disk.md)
- [Garage could delete a block that was put again](garage-deletes-a-block-put-again.md)
- [Garage deleted no block while a node was away](garage-keeps-blocks-while-a-node-is-away.md)
- [A start before the founding made Garage's nodes delete the whole bucket](garage-early-start-wipes-the-bucket.md)
- [A Garage node that was killed can lack blocks for good](garage-forgets-to-fetch.md)
- [A mix of Garage's builds could delete a block that was just put](garage-mixed-builds.md)
- [Garage never answered a large PUT that had failed](garage-never-answers-a-failed-put.md)
- [A Garage that was catching up could outlive its script](garage-outlives-its-script.md)
- [A Garage node served without a block that a peer had](garage-serves-without-a-block.md)
- [After a blackout, Garage took so long to serve that a flood seemed to lower the rate](garage-slow-after-a-blackout.md)
- [A Garage node was in no quorum for a while after a partition](garage-slow-to-dial-again.md)
- [The gas of a verifier in parts can be misjudged by a fifth](gas-of-parts-is-misjudged.md)
- [The gateway served a damaged file in place of a slice in memory](gateway-prefers-a-damaged-file.md)
- [A batch that was given up cut a restored span short](given-up-batch-cuts-a-span-short.md)
- [Readers waited for blobs that a restore had given up](given-up-blobs-are-awaited.md)
- [What a restore had given up failed each backup, and held followers for good](given-up-data-is-still-awaited.md)
- [Giving up a page of verdicts ended its bans](given-up-page-ends-bans.md)
- [A receipt that a restore gave up ended the feed for good](given-up-receipt-stops-the-feed.md)
- [A granted URL could overwrite the pack of an acknowledged job](granted-url-overwrites-a-pack.md)
- [Half an opening stopped an audit](half-an-opening-stops-an-audit.md)
- [The halo2 import lost a library's constraints in silence](halo2-drops-constraints.md)
- [One header at a granted URL stopped every tenant](header-at-a-granted-url.md)
- [A restore deleted a later metadata store that had lost one record](headless-store-is-dropped.md)
- [The autoscaler stopped busy workers after a partition](healed-partition-stops-busy-workers.md)
- [An upload that nobody was told of outlived its call, or died during it](hidden-uploads.md)
- [A tape's hints went on after their caller had left](hints-outlive-their-call.md)
- [Honest work went unpaid as `unchecked`](honest-work-goes-unchecked.md)
- [A huge deadline wrapped round](huge-deadline-wraps.md)
- [Workers who fetched nothing kept a job from starting](idle-downloads-hold-a-job.md)
- [JSON inputs overflowed a coordinator's stack](inputs-overflow-the-stack.md)
- [An interrupted `up` never started again, and left its secrets readable](interrupted-up.md)
- [A certificate that nobody could accept replaced a valid one](invalid-certificate-replaces-a-valid-one.md)
- [A job with a damaged pack stood still beside a worker that sat on its request](job-stands-still-in-a-seed.md)
- [One cell that was away, or a long feed, stopped every judge](judges-read-all-or-nothing.md)
- [Junk filled the leader's memory](junk-fills-the-leader.md)
- [Junk that waited for its replay was lost with its leader](junk-is-lost-with-its-leader.md)
- [Archived proofs and evidence can fill the bucket](kept-data-has-no-bound.md)
- [Kept witnesses filled the bucket for good](kept-witnesses-fill-the-bucket.md)
- [The key cache filled a coordinator's disk for good](key-cache-fills-the-disk.md)
- [One tenant held up all key generation, and slow bodies held all the threads](key-generation-and-threads-held.md)
- [Key generation took the leader's memory](key-generation-takes-the-leaders-memory.md)
- [A liar went free if its chunk's key was mended too late](key-mended-too-late.md)
- [One flipped bit in a key's name stopped every leader](key-not-text.md)
- [`keygen` replaced a folder of keys](keygen-replaces-keys.md)
- [A backup that was killed could stop collection for good](killed-backup-stops-collection.md)
- [A killed `configure` or `up` refused its folder afterwards](killed-configure.md)
- [A restore that was killed and run again unbanned a convict](killed-restore-forgets-a-ban.md)
- [A node that was behind made the market revoke honest workers](lagging-node-revokes-the-fleet.md)
- [A repeated call with large inputs never rejoined its calculation](large-inputs-never-rejoin.md)
- [No new leader could read a large metadata store](large-store-unreadable.md)
- [A busy fleet of over 400 keys had its last keys left out of every post](last-keys-are-never-posted.md)
- [A late copy of a call undid a later one](late-call-undoes-a-setting.md)
- [A liar who was convicted after its receipt could be paid by it](late-convict-is-paid.md)
- [A late delete took a registered shard](late-delete-takes-a-shard.md)
- [Seeds with several cells end late](late-seeds.md)
- [A try that arrived late undid a cancel](late-try-undoes-a-cancel.md)
- [Workers who came back two seconds late had a barrier repeated](late-workers-repeat-a-barrier.md)
- [A key that was convicted after a rewind kept its answers](later-convict-keeps-its-answers.md)
- [Any later rewind made the relay forget one that a restore had lost](later-rewind-hides-a-lost-one.md)
- [A leader counted its own delay against workers](leader-blames-workers-for-its-delay.md)
- [The leader kept witnesses that it had deleted](leader-keeps-collected-witnesses.md)
- [A leader that could not write kept its cell](leader-that-cannot-write-keeps-its-cell.md)
- [An upload was gone although a slice of it was answered for](leftover-upload-pushed-out.md)
- [A leader that had lent its workers stepped down](lending-leader-steps-down.md)
- [A worker that was lent to another cell never got a payslip](lent-worker-misses-a-payslip.md)
- [A liar hid behind a throwaway key](liar-hides-behind-a-convict.md)
- [One liar could leave honest workers unpaid](liar-uses-up-the-audit.md)
- [Listings slowed down as Garage gathered deleted rows](listings-read-deleted-rows.md)
- [A fleet that dialled at once never got in](logins-livelock.md)
- [A worker that was long away missed payslips](long-absence-loses-payslips.md)
- [A witness that was too long got another refusal by each way of sending it](long-witness-is-too-large.md)
- [An honest answer was unpaid if a crash lost it and a rewind followed](lost-answer-cannot-be-sampled.md)
- [After a lost bucket, a rollup's relay of spans stops](lost-batches-stop-a-relay-of-spans.md)
- [After a lost bucket the relay never posted again](lost-bucket-stops-the-relay.md)
- [A liar escaped if every copy of its journal entry was destroyed](lost-entry-frees-a-liar.md)
- [Pay came out of later pay if its whole history was lost](lost-history-is-another-services.md)
- [A liar went free if its run's journal was given up](lost-journal-frees-a-liar.md)
- [A lost cut key came back with another verifying key](lost-key-changes-the-layout.md)
- [Pay whose receipt was lost twice came out of later pay](lost-receipts-swallow-later-pay.md)
- [A liar went free if its stored replies were lost](lost-replies-free-a-liar.md)
- [One damaged blob of a journal dropped a barrier from the receipt](lost-replies-go-unpaid.md)
- [A restarted relay left a withdrawn post waiting](restarted-relay-leaves-a-withdrawn-post.md)
- [A run that etcd had lost began again under its id](lost-run-begins-again.md)
- [No claim stood for the accepted work of a run that a restore had lost](lost-run-gives-no-claim.md)
- [A lost run gave no claim if its payslip had come](lost-run-with-a-payslip.md)
- [A second receipt that a restore had lost was paid twice](lost-second-receipt-is-paid-twice.md)
- [A liar in a large run went free if its journal's blobs were lost](lost-signatures-free-a-liar.md)
- [Lots could go unpaid, and nothing slowed their tenant](lots-go-unpaid.md)
- [Lots were paid twice after a restore](lots-paid-twice.md)
- [Lots were paid at the price of the batch before](lots-priced-by-another-batch.md)
- [A lying size in a ceremony's header overflowed a shift](lying-size-overflows-a-shift.md)
- [Machine code was loaded from a folder that others could write](machine-code-from-a-shared-folder.md)
- [A backlog of many chunks dropped every worker, and took the core](many-chunks-drop-every-worker.md)
- [Many tenants together could kill the leader](many-tenants-fill-the-leader.md)
- [A market that was killed at its first start never started again](market-killed-at-its-first-start.md)
- [Marks filled a small Garage](marks-fill-garage.md)
- [A false opening could cost a full-size job more than a second](marks-slow-blame.md)
- [A mended proof was lost again once it was archived](mended-proof-lost-again.md)
- [`proof --proof /dev/stdout` gave a corrupt proof](message-in-the-proof.md)
- [Three wrong files still got messages that hid the cause](messages-hide-a-wrong-file.md)
- [Messages repeated keys and tokens](messages-repeat-secrets.md)
- [A revocation did not reach a container that had the tenants file mounted by itself](mounted-tenants-file.md)
- [A worker whose record was moved away missed payslips](moved-record-loses-payslips.md)
- [A trial that had become needless held up a receipt](needless-trial-holds-a-receipt.md)
- [A new job waited ten seconds for workers who had gone](new-job-waits-for-former-workers.md)
- [After a change of leader, tenants that send JSON waited for most of a minute](new-leader-compiles-again.md)
- [A new leader let tenants take the room of the bucket's reserve](new-leader-forgets-the-reserve.md)
- [A leader that took over a backlog published nothing for a minute](new-leader-plans-for-each-task.md)
- [Another service's backup was served after a restore on a new machine](new-machine-takes-any-backup.md)
- [Coordinators served a new deployment that had taken the place of theirs](newcomer-founds-over-lost-stores.md)
- [Notes could name cheaper steps than a worker had answered, unseen](notes-understate-steps.md)
- [An honest judge's objection could free a liar who was leaving](objection-frees-a-leaving-liar.md)
- [An observer of a rollback stopped counting](observers-stop-counting.md)
- [After a restore, an old backup was refused as another history](old-backup-is-another-history.md)
- [Old books gave paid work a new price](old-books-reprice-paid-work.md)
- [A restore from an old bucket told followers of no fork](old-bucket-passes-for-lossless.md)
- [Rebuilt books paid again what a claim of dd873cc had paid](old-claim-is-paid-again.md)
- [Both copies of an older proof or receipt were one block](old-copies-share-a-block.md)
- [A single coordinator answered from an old disk](old-disk-answers.md)
- [The note of an accepted loss hid the next one](old-note-hides-a-new-loss.md)
- [Old records were believed](old-records-believed.md)
- [A restore dropped a backup's live job for an older, damaged store](older-damaged-store-drops-a-job.md)
- [One cell with no leader froze the autoscaler](one-cell-away-freezes-the-autoscaler.md)
- [One cell's outage stopped the whole dashboard](one-cell-blanks-the-dashboard.md)
- [One cell's outage hid every cell's workers and verdicts](one-cell-hides-all-lists.md)
- [One job killed every leader in turn](one-job-kills-every-leader.md)
- [One valid job killed the workers again and again](one-job-kills-the-workers.md)
- [One key can spoil an attempt of each job in flight](one-key-spoils-every-job-in-flight.md)
- [Three keys spoiled nine attempts](one-key-spoils-many-attempts.md)
- [One liar's false lots made many bundles at once](one-liar-many-bundles.md)
- [One lie could cost a key its stake in two contracts](one-lie-costs-two-stakes.md)
- [One request that S3 never answered held a tenant for 17 s](one-lost-request-holds-a-tenant.md)
- [One job froze the fleet, even once it was cancelled](one-request-freezes-the-fleet.md)
- [One tag named two chunk functions](one-tag-two-functions.md)
- [One verdict that could not be shown hid all before it](one-verdict-hides-the-earlier.md)
- [One wrong read of a sound blob counted as its loss](one-wrong-read.md)
- [The answers at the barrier where a run ended had no line](open-barrier-is-unpaid.md)
- [An elected coordinator hung for ever, and kept the term](opening-hangs.md)
- [Ordinary files were refused, or got a message that hid the cause](ordinary-files-refused.md)
- [A worker's slices let a repeated call restart a cancelled job](other-slices-restart-a-job.md)
- [A damaged copy of a pack was not mended](pack-never-mended.md)
- [A paid claim stood again once old files were dropped](paid-claim-stands-again.md)
- [`market --paid` was ignored for receipts that it had read](paid-is-ignored.md)
- [A panic in early proving would have ended every term](panic-in-early-proving.md)
- [A passing store fault hid a circuit's proofs](passing-fault-loses-a-cut-key.md)
- [A passing store fault voided 512 bans](passing-fault-voids-bans.md)
- [The payer could take pay that had not been collected](payer-takes-uncollected-pay.md)
- [A worker that was away across a restore missed payslips](payslips-missed-across-a-restore.md)
- [Tokens and witnesses travelled in the clear by default](plain-http-by-default.md)
- [A plain upload did not notice that its witness was rewritten](plain-upload-rewritten.md)
- [A judge with no funds did not get the warning that was meant for it](poor-judge-gets-no-warning.md)
- [The history of prices outgrew a post](prices-outgrow-a-post.md)
- [`proof(job)` returned the proof of another statement](proof-of-another-statement.md)
- [A proxy's own page passed for the service's answer](proxy-page-passes-for-an-answer.md)
- [A node without old states froze the market](pruned-node-freezes-the-market.md)
- [Python and TypeScript never finished a write that took over a minute](python-gives-up-on-a-slow-write.md)
- [Python rounded a fraction in an input file](python-rounds-a-fraction.md)
- [A node's rate limit stopped all pay, and stalled a restarted relay](rate-limit-stops-pay-and-relay.md)
- [A tenant that had only read changed its cell](reader-changes-its-cell.md)
- [Reading one's own circuits forced elections](reading-circuits-forces-elections.md)
- [After a restore, rebuilt books can pay new work at an old price](rebuilt-books-misprice-new-work.md)
- [Three ways in which rebuilt books paid wrongly](rebuilt-books-pay-wrongly.md)
- [With many tenants, receipts fell behind and first batches were refused](receipts-fall-behind.md)
- [Four ways in which a receipt or a trial was put off without end](receipts-wait-without-end.md)
- [A refused registration stayed refused, and broken uploads kept the first batch out](refusals-outlast-their-cause.md)
- [A refused restore's archive was published over the right backup's jobs](refused-restore-leaves-its-archive.md)
- [A restore that ends in an error leaves the backup's receipt key](refused-restore-leaves-its-key.md)
- [A refused `submit` stored 32 MB outside the quota](refused-submit-stores-a-manifest.md)
- [A batch or circuit was refused though room was about to come](refused-though-room-will-come.md)
- [A worker that lost its ticket kept its slices](refused-worker-keeps-the-witness.md)
- [The same `register` gave another verifying key](register-gives-another-key.md)
- [Python and TypeScript registered with other options than were asked for](register-returns-other-options.md)
- [A registration could wait for room without end](registration-waits-for-ever.md)
- [Registrations filled every leader](registrations-fill-every-leader.md)
- [Any registration put off deleting a retired circuit's keys](registrations-keep-retired-keys.md)
- [A single coordinator's rehearsal stopped production](rehearsal-in-another-folder.md)
- [Production's market owed a rehearsal's payslips](rehearsal-payslip-gives-a-claim.md)
- [A confirmed rehearsal replaced production's results](rehearsal-replaces-production.md)
- [A coordinator that had seen a rehearsal stopped production](rehearsal-stops-production.md)
- [One call to a rehearsal made the commands refuse production](rehearsal-takes-a-list-of-urls.md)
- [The relay called a batch accepted that was not on the chain](relay-accepts-another-statement.md)
- [The relay paid for failing transactions without end](relay-burns-gas.md)
- [The relay called a span a batch](relay-calls-a-span-a-batch.md)
- [The relay missed a reorganization that swapped a batch](relay-misses-a-swap.md)
- [After a stall the relay offered more than its account had, for good](relay-outbids-its-balance.md)
- [The relay posted behind another poster's batch](relay-posts-behind-another-batch.md)
- [The relay sometimes posted a batch twice](relay-posts-twice.md)
- [The relay repeated a post that its node would never take](relay-repeats-a-refused-post.md)
- [The relay stalled near a block's gas, ended on one 429, and was silent with wrong options](relay-stalls.md)
- [Two more ways in which a restore stopped the relay](relay-stops-after-a-restore.md)
- [The relay waited for ever at a batch that no transaction can hold](relay-waits-for-a-batch-too-large.md)
- [A reorganization undid a change of price](reorganization-undoes-a-price.md)
- [A repeated statement inside a span stopped the relay](repeat-inside-a-span.md)
- [A repeated statement stopped a relay of spans](repeat-stops-a-relay-of-spans.md)
- [A repeated call reported failure although it had worked](repeated-calls-report-failure.md)
- [A repeated `retry` said `conflict` although it had worked](repeated-retry-says-conflict.md)
- [A repeated `stake` command waited behind its own transaction](repeated-stake-waits-behind-itself.md)
- [A step that a second worker had to repeat had no line](repeated-step-is-unpaid.md)
- [`restore --replace` hid the loss of a bucket that was put back](replace-silences-witnesses.md)
- [Stores that a restore had replaced could serve again](replaced-stores-serve-again.md)
- [A witness that was sent again after a restore was acknowledged and dropped](resent-witness-is-dropped.md)
- [A restart waited three seconds for a banned worker](restart-waits-for-a-convict.md)
- [A restarted autoscaler forgot a rented machine](restarted-autoscaler-forgets-a-machine.md)
- [A liaison that started again could strand lent workers](restarted-liaison-strands-workers.md)
- [A store's member that restarts while another is gone waits](restarted-member-waits.md)
- [After the loss of the bucket, a restore dropped proofs that the backup had](restore-drops-what-the-backup-has.md)
- [A restore forgot a statement's proof, so it was proved and paid for again](restore-forgets-a-proof.md)
- [`restore` did not list the witnesses that it lost](restore-hides-lost-witnesses.md)
- [`restore --cell` took a wrong folder for no backup](restore-ignores-a-wrong-folder.md)
- [A restore kept another receipt key in silence](restore-keeps-another-receipt-key.md)
- [`restore --from` exited with 0 and left damage](restore-leaves-damage.md)
- [`restore` called a blob lost though a copy of it was sound](restore-overlooks-a-second-copy.md)
- [A restore cut spans anew, and the relay exited for good](restore-recuts-spans.md)
- [A restore that lost nothing told followers of a fork](restore-reports-a-false-fork.md)
- [A restore could publish a cancelled job over a published batch](restore-revives-a-replaced-job.md)
- [A restore from the archive revived a retired circuit](restore-revives-a-retired-circuit.md)
- [`restore` took another service's backup](restore-takes-another-service.md)
- [A cell that was restored at a new address stayed down](restored-cell-stays-down.md)
- [A restored span could prove a batch that had since been replaced or skipped](restored-span-proves-a-replaced-batch.md)
- [Enough lying keys made a job rest until its deadline](rests-grow-with-the-liars.md)
- [`resume` let two empty Garage nodes serve](resume-counts-an-empty-disk.md)
- [`receipts --resume` skipped receipts behind stand-ins](resume-skips-receipts.md)
- [A later leader registered a retired circuit again](retired-circuit-comes-back.md)
- [`token revoke` said "revoked", and the token worked on](revoked-token-lives-on.md)
- [Stores that came back old at another address went unseen](rollback-at-another-address.md)
- [A second liar in a spoiled attempt was not named, and could be paid](second-liar-goes-free.md)
- [A second start cleared the folder under a store's member](second-start-clears-a-store.md)
- [Some seeds of the simulator did not replay](seeds-do-not-replay.md)
- [Whoever settled between two changes of circuit chose the verifier](settler-chooses-the-circuit.md)
- [A deadline that was too short stuck to its batch](short-deadline-sticks.md)
- [A relay with a shortened start did less than one that read everything](shortened-relay-forgets.md)
- [Reads showed what no mark covered](shown-without-a-mark.md)
- [A remote signer that reads only `data` signed an empty call](signer-reads-only-data.md)
- [The client waited for ever on one silent connection](silent-connection.md)
- [A leader made way for one that was no better](silent-fleet-causes-elections.md)
- [Simulated workers could not get slices from the leader's memory](simulated-workers-miss-held-slices.md)
- [On a busy fleet, one worker held a job without bound](sitter-holds-a-job-on-a-busy-fleet.md)
- [A worker kept a witness after its job had ended](slices-outlive-their-job.md)
- [One cell that was away delayed all pay](slow-cell-delays-all-pay.md)
- [A slow job and a late trial outlast the simulator's limit](slow-job-outlasts-the-simulator.md)
- [On a slow link to S3, `register` and `backup` never ended](slow-link-fails-transfers.md)
- [A damaged page of verdicts left no leader](slow-page-of-verdicts.md)
- [A slow worker kept a run's roll shut](slow-worker-keeps-the-roll-shut.md)
- [A slow write was sent twice, and brought a deleted blob back](slow-write-sent-twice.md)
- [The rate is lower after a backlog than before it](slower-after-a-backlog.md)
- [Small calls made the leader read without bound](small-calls-read-without-bound.md)
- [The soak test fails on a busy machine](soak-sees-two-counts-grow.md)
- [The soak at 2^18 gates has never passed](soak-takes-load-for-leaks.md)
- [`span` exited if a batch was replaced during its call](span-exits-on-a-replaced-batch.md)
- [How far spans had come was shown before a mark held it](span-shown-before-its-mark.md)
- [A span stacked the bad witness of a twin](span-stacks-a-twins-witness.md)
- [A span could be too large for a transaction](span-too-large-to-post.md)
- [After a restore, spans covered batches twice, or stopped](spans-after-a-restore.md)
- [With `span --only`, batches fell behind while other tenants flooded the queue](spans-fall-behind-in-a-flood.md)
- [A tenant's spans had a quota and a share of their own](spans-have-a-second-quota.md)
- [Spans left batches out, and `span` exited with 0](spans-leave-batches-out.md)
- [After `--off` during a span, or a failed span, no span followed](spans-stop-after-off.md)
- [A spare hid a lost slice from the check of inputs](spare-hides-a-lost-slice.md)
- [A spool that was cut short killed the leader](spool-cut-short-kills-the-leader.md)
- [A stacked job waits long for slow workers](stacked-job-waits-for-slow-workers.md)
- [Answers about uploads were stale](stale-answers-about-uploads.md)
- [A dead coordinator's last bid won it a cell again](stale-bid-wins-a-cell.md)
- [A stale try of a plain upload ended the sound one with `conflict`](stale-call-ends-a-sound-one.md)
- [A long-lived client kept a stale cut key](stale-cut-key.md)
- [A registration was told that a key was lost, just after it was mended](stale-key-lost.md)
- [A trial that waited for a key left its suspect idle](stalled-trial-idles-a-suspect.md)
- [Both stores went back unseen beside a coordinator that remembered](standby-misses-a-rollback.md)
- [A standby's own refusals lacked the version header](standby-refusals-lack-the-version.md)
- [Standbys never followed a cell to its new bucket](standbys-never-follow-a-moved-cell.md)
- [A cell whose leader lacked CPU lent and borrowed workers](starved-cell-lends.md)
- [A leader that was short of CPU kept its cell](starved-leader-keeps-its-cell.md)
- [Stated inputs were `too_large` after a change of leader](stated-batch-too-large.md)
- [`stake status` failed while the market was down](status-needs-the-market.md)
- [A service could be founded on a stock Garage](stock-garage-is-accepted.md)
- [A coordinator that stopped saved only cell 0's last mark](stop-forgets-other-cells.md)
- [A stopped standby gave up its last look at the bucket after a second](stopped-standby-gives-up-its-last-look.md)
- [A stopped worker left the witness on its disk](stopped-worker-keeps-the-witness.md)
- [Spools, granted URLs and failed registrations escaped the storage quota](storage-beyond-the-quota.md)
- [Workers who fetched nothing put off the backstop's copies](strain-puts-off-copies-to-holders.md)
- [A stranger could choose the example rollup's verifier](stranger-chooses-the-verifier.md)
- [Strangers who downloaded their copies exhausted the store](strangers-exhaust-the-store.md)
- [Strangers made the leader compute a first job](strangers-make-the-leader-prove.md)
- [With nobody proven, a crowd could take every place of a request](strangers-take-every-place.md)
- [A run saw the end of a stretch too late](stretch-ends-unseen.md)
- [`submit` was refused a witness that an earlier version took](submit-does-not-fall-back.md)
- [`submit` failed while its circuit was mended](submit-while-mending.md)
- [A new leader deleted old marks before it led](takeover-deletes-old-marks.md)
- [After the key for receipts changed, `tally --paid` never passed again](tally-after-a-new-key.md)
- [`tally` passed a feed without its first receipts](tally-with-empty-paid.md)
- [One tenant could fill etcd, or stall the core](tenant-fills-etcd.md)
- [Tenants could take the last reserve of a full bucket](tenants-take-the-last-reserve.md)
- [A test of mending could kill the leader while it archived](test-kills-during-archiving.md)
- [A test of presigned URLs read from a node that could be behind](test-reads-a-node-that-is-behind.md)
- [Two tests could fail on an overloaded machine](tests-assume-a-prompt-rogue.md)
- [Tests were skipped in silence, and the worker's crate did not build alone](tests-skipped-in-silence.md)
- [Tests failed on a busy machine](tests-that-fail-by-chance.md)
- [Three tests had limits that a busy machine could reach](tests-with-hidden-limits.md)
- [`restore` passed over the slices that a trial needed](three-lists-of-needs.md)
- [A revoked token lived on, since the coordinator could not read the new file](token-file-loses-its-readers.md)
- [A revoked token stayed in the file](token-race.md)
- [A tracer keeps the descriptors that its command inherited](tracer-holds-descriptors.md)
- [A true claim did not stand](true-claim-does-not-stand.md)
- [Two liars made the leader do most of a proof](two-liars-make-the-leader-prove.md)
- [The manual's steps for two lost etcd disks failed](two-lost-etcd-disks.md)
- [A restore revived a cancelled job if both copies of its record were old](two-old-copies-revive-a-job.md)
- [Two slow runs that nobody had explained](two-slow-runs.md)
- [Two tenants could hold all the memory for calculators](two-tenants-hold-calculator-memory.md)
- [Two tenants together held everybody's key generation and slicing](two-tenants-hold-keygen-and-slicing.md)
- [Work that a receipt left unchecked was never paid](unchecked-work-is-never-paid.md)
- [A reorganization gave a withdrawn proof a second chance](undone-post-is-mined-again.md)
- [A key that nobody mended held up pay, and the archive of verdicts](unmended-key-holds-up-pay.md)
- [A leader that no worker reached kept its cell](unreached-leader-keeps-its-cell.md)
- [Streams of events that nobody read filled the leader](unread-events-fill-the-leader.md)
- [One unreadable copy stopped `backup` and `restore`](unreadable-copy-stops-a-restore.md)
- [One unreadable key or pack stalled all of a tenant's audits](unreadable-input-stalls-audits.md)
- [A witness that gives errors holds up its twins](unreadable-witness-holds-its-twins.md)
- [One unreadable pack stopped a tenant's spans](unreadable-witness-stops-spans.md)
- [An answer to a lot was forgotten if its leader died before recording it](unrecorded-lot-is-forgotten.md)
- [`up` and `demo` led on production's stores](up-joins-production.md)
- [`up` never started again after `token add`](up-loses-its-tokens.md)
- [`up` with another number of coordinators started an empty service](up-starts-empty-stores.md)
- [Upgraded books posted the wrong price for their old receipts](upgraded-books-forget-their-prices.md)
- [A run that 5b42e6e began had no signatures apart from its replies](upgraded-run-has-no-signatures.md)
- [A ninth upload for a batch was given an earlier one's deadline and slices](upload-handed-back.md)
- [A tenant could abandon uploads faster than they were collected](uploads-outrun-the-collector.md)
- [A worker could use a presigned URL without end](url-serves-without-end.md)
- [A variable overrode `--s3`, and a rehearsal took over production's bucket](variable-overrides-an-option.md)
- [Verdicts were never archived](verdicts-never-archived.md)
- [A verifier that was named twice stopped the relay](verifier-named-twice.md)
- [Some verifiers cannot be deployed under `viaIR`](verifier-via-ir.md)
- [A repeated PUT could leave a blob on one node](version-is-deleted.md)
- [A voucher outlived its worker's ban](voucher-outlives-a-ban.md)
- [`submit --wait` succeeded for a statement that was never proved](wait-for-another-statement.md)
- [A batch that waited for its span kept tenants out of a bucket with room](waiting-batch-keeps-the-bucket-shut.md)
- [A run that waited for its cut key seemed to have gone back](waiting-run-shows-no-progress.md)
- [Trials that wait for damaged data pause their circuit](waiting-trials-pause-a-circuit.md)
- [One bad file lost an acknowledged witness](witness-has-one-copy.md)
- [`submit` died when its witness was rewritten](witness-rewritten.md)
- [Small witnesses held the leader's slicer, or took gigabytes in it](witnesses-hold-the-slicer.md)
- [A worker's record did not list its lots](worker-does-not-list-its-lots.md)
- [A worker fetched any URL that a coordinator named](worker-fetches-any-url.md)
- [A worker fetched deleted slices again with no pause](worker-refetches-deleted-slices.md)
- [A worker stopped for good, and looked healthy](worker-stops-for-good.md)
- [Wrong inputs were published with an earlier proof](wrong-inputs-take-a-proof.md)

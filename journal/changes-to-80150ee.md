# Changes up to 80150ee, and what each cost

This is the changelog as it stood at 80150ee. [Today's](../CHANGELOG.md) has the upgrade steps that still apply.

## Upgrading from an earlier commit

- For stores older than format 6, let the jobs end, fetch the proofs and receipts that you need, and start on empty stores.
- `deploy/garage-node` runs `shardproof-garage`, which is Garage built with `deploy/garage.patch`. The preloaded libraries are gone. Do not use a stock Garage: it can lose a blob.
- The embedded metadata store is two files, `metadata.redb` and `metadata.copy.redb`. Copy both, or use `shardproof backup`.
- The API and the worker protocol are version 4, so upgrade clients and workers. `POST .../grants` and `.../stored` take a pack of slices, in place of a list.
- Receipts have `costs`, and an earlier `receipts` or `tally` calls them badly signed. Upgrade markets first.
- Shards list their steps in another order. Old ones still work, but registering again cannot mend them: see [damage](../docs/damage.md).
- Before that upgrade, see that the bucket takes writes. This version serves no recent proof until it has written a mark.
- A restore is no longer provisional, and `restore --confirm` only confirms one of format 6. The metric `shardproof_restore_provisional` and its alert are gone.
- `--max-workers` is 2,048 by default. Beyond it a newcomer replaces an idle worker.
- The coordinator no longer has `--min-workers` or `--rounds`.
- `Rollup.sol` reads the number of inputs from its verifier, and its constructor no longer takes it.
- A folder from an earlier `configure` has no `ca.key`, so `certify` cannot renew its certificate.

## Fixed: transfers and errors of the blob store

- A transfer to S3 ends when it stops making progress, and is not sent again to an endpoint that is still working on it. With one endpoint, a request that gets no answer now costs 15 s and not one, and a large write to a frozen store from 75 s to five minutes.
- A blob that [keeps giving an error](../docs/damage.md#a-blob-that-gives-an-error) counts as damaged after 20 s. A new leader waits at most 10 s for cut keys. The jobs of one that it has not read by then wait for it, and its tenant's list of circuits is `unavailable`.
- A blob that fails with every other large one counts as damaged after two minutes or more, if the store promptly serves a new blob. Finding that out writes `canary`, of 4 KiB, to the bucket.
- On S3, second copies are stored inverted, so they take room of their own on Garage. Earlier commits cannot read such a copy. Each leader lists the proofs and receipts once, and rewrites the old copies of those and of cut keys.

## Tenants' limits

- Work is [priced](../docs/chunks.md#the-price) before it is accepted. `--chunk-size` is now an upper limit, and an earlier client reports a smaller cut as a conflict. `max_witnesses` can be lower: about 10 in place of 16 for rows of six in chunks of 2^17, and 1 in place of 2 for plain rows in chunks of 2^20. Plain rows are now cut into at most 2^19.
- Registered circuits keep their keys and proofs. One whose chunks are too dear even for one witness takes no new batch until `register --recut`, which keeps its verifying key.
- What an earlier version accepted is kept whatever it costs: its acknowledged jobs still run, and all its cut keys are loaded.
- A worker's `--memory-size` now covers the requests in hand, and is 1.5 GiB by default. If you set it, add about 0.5 GiB to keep as much cached.
- Each tenant's circuit ids are its own. Tenants generate keys side by side, in up to 6 GiB each and 14 in all. While others fill that, a small step of over 10 s may be stopped and begun again.
- Each tenant has a slicing thread and room for slices of its own, which adds up to 650 MiB while it sends plain witnesses.
- A witness that carries over 512 MiB from chunk to chunk must be sliced in the client. `submit` and the Rust client then do so by themselves.
- Revoking a token closes its open calls. A call that stores or lists slices waits for one more round trip to the metadata store.
- A tenant's calls read four proofs and 32 archived records at a time, whichever calls they are.
- A witness counts against its tenant until it is deleted. One that has stored twice its quota gets `queue_full` for further slices. What a backup keeps does not count, and that is only what was stored when it began.
- An upload with durable slices stays open when its batch becomes final, and counts against the quota until it is submitted or expires. A tenant may have 1,024 uploads open, and half as many again for its first unpublished batch.
- A granted URL no longer writes where a job reads: `stored` makes the leader read the pack and write it again, and needs the token that got the URL. So `--slicing direct` no longer spares the leader's link, and `auto` sends all slices through the leader. That is 2 GB for a batch of 2^25 gates that are wired at random.
- A granted URL takes only its pack's length, so a PUT to it needs `Content-Length`.
- A tenant's files take no more of the leader's disk than they leave free, and a circuit's file counts against `--storage-quota-mib`.
- A new leader lists a pack that was put at a granted URL, and never confirmed by `stored`, only if the token that got the URL asks first. `submit` still finds it.
- `doctor` reads the metadata store, and fails stores on which a coordinator would refuse to lead.
- A leader on S3 writes the empty blob `_reserve/made`, and lists that folder once when it is elected, to learn whether the bucket's reserve was given up.
- `token add` and `token revoke` keep the tenants file's inode, so they reach its hard links and a container's mount of it. The file system must have hard links.
- Workers get URLs only of an S3 endpoint that limits their uses, which only our Garage does. With any other S3 all their inputs cross the leader's link: 2 GB a batch, and up to 8.5 GiB of keys for a cold fleet, for a random circuit of 2^25 gates. A coordinator that reaches no endpoint when it starts lets workers in up to 5 s later.
- While others wait for memory, a circuit's keys are made in turns. Each turn reads the circuit again, which can add half to the time.
- A plain witness that is too long gets `bad_request`, and no longer `too_large`.
- The latest 4,096 revocations of tickets are kept for good. Dropping an older one refuses every ticket that expires no later, which a coordinator of an earlier commit does not know.
- The embedded folder of blobs is set to mode 0700.

## Clients, the relay, setups and the stores' scripts: upgrading, and what the fixes cost

- `etcd-member` listens only on its own address, and beyond loopback needs TLS. For a cluster that runs without, set `SHARDPROOF_ETCD_PLAIN=1` first: it gets TLS only by a backup and a restore. A member whose own name resolves to loopback needs `SHARDPROOF_ETCD_LISTEN`. At its first start a member takes a name such as `member0-1767…`. A returning member keeps its disk, and moves etcd's leadership once.
- The Helm chart reads `etcd-ca.pem`, `etcd.pem` and `etcd.key` from `configSecret` if etcd's addresses are `https://`.
- `deploy/garage.patch` has changed, so run `scripts/install/garage` again. Each node then serves a presigned URL four times, and `doctor` refuses one that does not.
- The relay needs `statementOf` in the rollup contract, and `Rollup.sol` takes posts only from accounts that its deployer allows. That costs 25,000 gas a batch. Keep the earlier relay for an earlier contract.
- Key generation checks the setup's points, which takes two more MSMs of the circuit's size. If you made keys from somebody else's setup file, run `keygen` again and compare. A coordinator reads each shape's bases once, at its first use.
- The id that commands and the API show for a PST setup covers all the secrets of a key, so it has changed, and depends on the size. Circuits keep their ids.
- `setup` and `configure` replace no file, `keygen` replaces no other keys, and `doctor` reads the whole setup.
- The halo2 import refuses a column that is filled and left unconstrained. `Imported::allowing_unconstrained` overrides that.
- `submit --wait` exits with 1 if its batch is skipped or gets another statement. The Rust client makes one more call for each batch, and repeats a call that is silent for 45 s.
- `verify` and `contract` print the key's digest as `key`, and no longer `setup` or `ceremony`. A coordinator checks a known ceremony's whole file at each start, and calls that describe its circuits wait for that. A circuit that is larger than the service's setup takes no batch, and nor does one whose part of that file the leader has never been able to read.
- A market keeps each claim that it pays, as `claim --json` printed it, with its paid receipts. Earlier commands cannot read such a file. `tally` has the new field `settled`, and a claim has `paid_before`.
- All three clients refuse a witness or a circuit that changes, or is only touched, while it is sent.
- Waiting for a job's proof takes one more call. Python and TypeScript send a circuit twice if it is cut smaller than they asked.
- Pages of proofs have `history`. After a restore that may have lost something, ids of events name it too, and an earlier id is refused.
- The clients take an answer without `Shardproof-Version` for a proxy's own, and try again. So a proxy must pass that header on, and a wrong address is reported only when their patience ends.
- A client reads and hashes a witness or a circuit before its first call, and hashes it again as it sends it, so it notices a write through a mapping.
- The Rust client [compares each block of a witness as it slices it](bugs/plain-upload-rewritten.md#changed-and-changed-back). That takes a 32nd of the witnesses' length in memory, and a hash of each block that a chunk reads. With the other hashing, `submit` of a random circuit of 2^20 gates takes 1.04 s of the client's CPU in place of 0.81, and 0.38 s in place of 0.31 (medians of six runs).
- `restore --from` puts the receipt key back only once it has accepted the backup. Until then `receipts.key.awaited` is in `--dir`, and a coordinator with no key does not start there.
- `Rollup.sol` refuses a post whose new batches would follow others than its own. A contract that is deployed already lacks that check, and the relay still works with it.
- At an upgrade from `etcd-member` of before the names, one member discards its log and fetches the records from the others. It keeps its ID. The script needs `grep -P`.
- A Garage node looks at each start for blocks that it lacks, which is one `stat` for each block. That is in `deploy/garage.patch`, so run `scripts/install/garage` again.
- If a Garage node that serves has the file `unsynced` in its folder, upgrade `garage-node` before its next start: the earlier script would delete its data.
- Before they cancel, retry or skip a job, the clients call the new route `/v1/batches/N/seen`, and send its answer as the header `Shardproof-Seen`. If the job changes between the two calls, the second may be a `conflict`.
- A cancelled batch that is submitted again needs its witness, even if that statement is proved in another batch.

## Fixed: losing the metadata store loses nothing

- The marks in the bucket hold the records, and nothing is shown that no mark holds. Each mark is now a PUT of kilobytes, and a bucket that takes no writes serves nothing newer than its latest mark.
- `restore` exits with 1 if anything would be lost, unless it is given `--accept-loss`. It takes three seconds longer. `backup` checks all that it copies, and includes a `receipts.key` that is in `--dir`.
- Workers and clients remember the latest mark, and stop a service whose stores have both gone back. After a cold start the leader holds its answers for up to three seconds. The worker protocol has the optional field `mark`, and the API the header `Shardproof-Mark`.
- A leader that cannot list its bucket answers no read after three seconds. A coordinator does not start if it cannot write its `--seen-marks`.
- Proofs, manifests and receipts of over 8 KiB are stored as blobs, where the limit was 96 KiB. That adds a PUT to such a job. A tenant gets `queue_full` while its archive lags by more than its window allows.
- Evidence is stored twice. A single coordinator keeps 16 MiB of its disk in reserve. Coordinators compact and defragment an etcd that has reached its quota.
- A challenge waits until a mark holds the replies that caused it, so a run goes on after the loss of the metadata store. Each barrier takes one commit, one PUT and one LIST longer, which is 0.6 s a job in the simulator's model, and no job passes one while the bucket takes no writes. Entries of journals take twice the room in the metadata store.
- A witness of a rollback counts at any address of the bucket. So the workers and clients of a rehearsal on copied disks, with no `restore`, now stop production, as its coordinators did. So can those of a rehearsal in the last term before the bucket's address changes.
- Verdicts are archived in pages of 512. A new leader reads every page before it leads, which is two GETs for each.
- The leader keeps 16 MiB in reserve in an S3 bucket, and gives it up when the bucket is full. Tenants' uploads then wait for the live jobs.
- A new deployment on etcd gives its first answer three seconds later. A coordinator refuses one that has taken the place of the deployment that it remembers.
- It does so at a new address too, if its receipt key is the same. To move a machine to a newer deployment with that key, delete its `--seen-marks`. Workers and clients of an earlier deployment with that key stop a new one that has no circuit or batch yet, so start afresh with a new key or `restore --accept-loss`. Their token has 176 digits in place of 96. Earlier workers and clients keep it, and an earlier leader passes over it.
- Give a real restore onto other stores `restore --replace`. Their witnesses then stop the former stores at any address, once those are led by this version. Followers are told of a fork, unless the restore is lossless. The record `terms` is then 16 bytes longer, which ce36935 overlooks.
- The record `lost-values`, which only a store of format 6 with a lost record gets, is eight bytes longer.
- `backup` reads `--seen-marks`, and exits with 1 if both stores were put back. Its report has `behind`.
- A backup that has the receipt key also has `receipts.signer`, by which `restore` checks it.
- `garage-node` keeps 32 MiB of each disk for Garage's tables.

## Fixed: blame and scheduling

- A barrier's signed replies are stored before the next challenge leaves. Each barrier whose replies pass 96 KiB now waits for a write to the blob store, and no job moves past one while that store is down.
- Evidence has a second form, `shardproof/3/evidence`, for an answer that was lost or was long junk. Earlier commits cannot verify it, so upgrade markets first. Earlier bundles still verify.
- A journal's entry may have the signatures of its replies at its end, and in pieces before it. They take 150 bytes of the metadata store for each chunk and barrier, until the receipt. Entries of earlier commits are still read.
- All that a convict answered is done again, also if it is convicted after the rewind. A false opening by a worker with many chunks now costs those chunks every barrier, and not only the last.
- The leader replays only a few chunks for each liar. So liars with many chunks each can now spoil the same barrier again, for a new key each time.
- The audit names a liar that shared a chunk with a convict, and pays the honest workers in such chunks. For that it may compute the convict's steps of those chunks, outside the tenant's allowance. Receipts wait for it, and no job does.
- If a liar cannot be tried because a key of its chunk is damaged, the run's receipt waits up to a day for that key to be mended. Its journal and witness then stay until it is. At most 32 witnesses of a tenant's circuit are kept so.
- A receipt that stops waiting for such a key, or for a damaged slice, pays nothing on the strength of a sample, if a proof of its run failed. Honest workers lose that pay too. The signer of an untried reply loses it in any run.
- A suspect whose trial waits for a damaged key gets no work of that circuit until it is mended, and works for the others.
- If a liar cannot be tried because a slice is damaged, the run's receipt waits up to a day for the batch's next run.
- A reply that waits for its replay has a record, which takes two small commits. Earlier commits do not know the keys `doubt/` and `unsolved/`, so they neither lead nor back up while one exists: finish a rolling upgrade promptly.
- The second copy of a verdict's evidence has the chunk's keys in it, so it outlives their loss. That takes their size again for each verdict: about 24 MB in place of 7 for a chunk of 2^16 rows.
- After a failover, a run waits up to ten seconds for the workers who hold its chunks, where it waited one. The full wait needs half of them to be missing. A run at its first barrier waits for all proven workers, so that can follow heavy churn.
- Overdue requests are copied to busy workers too, and copies to strangers are rationed. A worker is sent 128 requests of a turn at a time.
- While 256 replays of junk wait, further junk is dropped and convicts nobody. None of it goes into a proof.
- The leader computes a request only if every connected worker says that it cannot get the inputs.
- A worker keeps its place in the feed of receipts in `earnings-place`, with the feed's `history`, which is an optional field of the worker protocol. Either side works without that.
- A worker names the run when it fetches a slice through the coordinator. Either side works without that.

## Added

- `backup`, which needs no outage, and `restore --from`.
- `relay`, which posts proofs to a rollup contract, in place of `examples/rollup/follow.mjs`. `Rollup.sol` has one `post`, for any number of batches, and takes circuits with more public inputs than the two roots.
- Packages for Python and TypeScript, in place of `examples/python/client.py`.
- `up` writes `tenant.env` in its folder.
- `doctor`, which checks the stores, the setup, the files and the clock.
- `token` and `certify`. Coordinators follow their tenants file and certificate with no restart, and accept hashed tokens.
- `inspect` says what a circuit will cost, before any setup or key. `keygen`, `register` and `contract` say what a proof takes in gas.
- A verifier that is too large for one contract is deployed in parts. The builder has a SHA-256 gadget.
- `register --recut` follows the fleet, and `--chunk-size` may differ from the first registration's. `--layout` and `--witnesses` choose an R1CS's layout.
- Failures name circom's signals (`--sym`), and halo2's region, gate and row (`Imported::check`).
- `earnings` and `claim`. A worker keeps signed notes of its accepted work and its pay, and a market checks them against its receipts.
- `tally` weighs each line by the cost of its step.
- `revoke`, with which a market takes a ticket back.
- `submit --wait` says when an earlier batch has failed or is missing, and what to do.
- A worker runs field work beside an MSM. A client keeps a circuit's cut key on disk, and an upload's status says whether it is `held`.
- Releases, the image and the bundle carry the dependencies' licences.
- `completions`, a container recipe, a Compose file, a Helm chart, systemd units, a Grafana board and `scripts/release`.

## Fixed

- After a restore without the registrations, archived proofs could not be served, and an id could get another verifying key. Registrations are now archived, and `restore` brings them back.
- One damaged blob, a circuit's cut key, could keep all its proofs from being served for good. It is now stored twice.
- A circuit's file that was damaged on the leader's disk, while it waited for key generation, got keys for another circuit under its own id. A damaged witness was called the tenant's fault.
- An R1CS that named a wire twice in one side of a constraint could mean less to us than snarkjs showed. It is now refused.
- A tenant who knew the id of another's circuit could read that circuit, once it had been recut or its setup replaced.
- `earnings` counted notes about other workers as the worker's own.
- For an R1CS of over 4,096 constraints, the service could name a broken constraint that was not the first.
- A circuit whose cut key was lost and whose setup was replaced could not be registered again.
- A copy of the metadata store could lead on the same bucket as the original.
- A copy that was restored on a stopped deployment's bucket deleted that deployment's witnesses, and archived under its numbers.
- A record that was put back from a snapshot was believed, so that published batches could be published again with other statements.
- `restore` deleted jobs on the word of one damaged name in the archive.
- `backup` and `restore --from` said nothing of blobs that were damaged or missing.
- The archive fell behind at a few jobs a second, and receipts waited for every batch.
- A stall of the bucket could leave it overloaded with repeated uploads.
- Both stores could be put back together unseen. Coordinators now remember the latest mark (`--seen-marks`).
- A rollback of the metadata store's last second went unseen, and a write that landed after a restore could replace an archived record.
- A slice that the bucket lacked before the acknowledgement gave `bad_request`. It gives `not_found`, and the client sends it again.
- One flipped bit in the embedded store could lose an acknowledged job in silence.
- A slow bucket left no leader, and a passing 404 could fail a job.
- `restore` could not repair a deployment whose marks or bucket were lost.
- A tenant could fail other tenants' jobs by racing `retry` against another statement.
- Workers that only sent reports or took new identities could stop the leader, and slow downloads could hold up other workers.
- `doctor`, run as root before the first start, left a folder that the coordinator could not write.
- A worker whose helper sums were false was paid, and a false helper in a failed attempt could never be sampled.
- SIGHUP killed a coordinator.

# Did the changes to identity, restores and takeovers hold?

Somebody who wrote none of them tried them on real processes, with circuits of a few dozen gates, on an overloaded machine. So nothing here judges speed. The build was of about 6837156b. Where a row says so, it was f0475630 with the two fixes below.

## What did not hold

- [A worker never heard that a former cell had lost its receipts](../bugs/former-cell-loses-a-receipt.md), so it had no claim. That code is older. Fixed.
- [One call to a rehearsal made the commands refuse production](../bugs/rehearsal-takes-a-list-of-urls.md). Fixed.
- `one_backup_brings_back_every_cell_or_else_none` failed, since a restore now gives a live job a fresh run. It now expects that run to be due, and still that the former is not due twice. Nobody else has checked that change.

## What held

| trial | result |
|---|---|
| 507f417b's first start, with `--found` and with `found`, and then the upgrade | Old workers and old commands went on. |
| A rolling upgrade of three coordinators and two cells, and then three killed leaders (with the fixes) | Five clients got 218 proofs with the right public inputs, and no error: Python and TypeScript, old and new. Old and new commands were served after each step, and one worker stayed old. |
| Cell 0's bucket away, and all coordinators restarted | Cell 1 served a command that knew the service. |
| 507f417b's backup on a new machine | Restored, and served. |
| A new receipt key, a restart, and then an earlier backup on a new machine | The restart served. `restore` refused if it had the key, and the coordinator if not. A wrong `--deployment` was refused, and the logged one let it serve. |
| A new certificate, with the receipt key in `--dir` (with the fixes) | A restart served, and so did the earlier backup on the same machine and the later on a new one. The earlier on a new one was refused, as the manual says. |
| The former region restarted after `restore --replace` in another (with the fixes) | A worker stopped it, and it acknowledged nothing. |
| `up` after 507f417b's, restarted, and restarted without its folder, with one cache | All four proved. |
| Two services in one list | Python and TypeScript got `wrong_service`, and went on once theirs was back. The commands stayed with theirs. |
| Two cells with spans, both stores lost, and three refused restores in mixed order | None wrote an archived record. After the earlier backup, each of 164 batches had its proof or none, as it should, and new statements were proved. |
| Four restores killed: among the blobs, at the fence, and twice in the archive | Nobody led on half a restore. Another backup was refused twice. The same one finished, and all 160 proofs were right. |
| Old marks after a takeover | 128 of the former term's 164 were deleted within ten seconds. |
| Standbys and calculators | A standby compiled one of 2 MB, and peaked at 53 MB. Junk was refused. One with 20,000 nested loops held only its own registration, and no standby took it up. A retired circuit stayed retired. |
| `doctor` | It named etcd 3.4.16, and passed 3.5.16. |
| 15 requests to S3 hung for 8 s, in 20 jobs (with the fixes) | Each job was published within 1.3 s. A build without the repeats lost its term in the second job. |
| A full etcd (with the fixes) | It raised its alarm, and the next batch was proved a second after the leader woke. All 71 batches had the right public inputs. |
| A key that the leader had mended was lost again (with the fixes) | `backup` exited with 0 before that, and with 1 after. |

A standby compiles its list in order. So a tenant's calculators, at up to 600 s each, can keep it from others' for as long. We saw that only in the code. It costs time after a takeover, and no answer.

## The fault model

The nine arguments stand, and each row's test asserts what the page promises. With three remarks:

- The page said that the first observer stops a second founding. It does not if that has new keys, and the page now says so.
- Two rows are choices, and not limits of knowledge. A leader could replay each answer before its note, and a worker could hand in an answer that its leader died with, as it does a lot. "No program can do better" holds for them only with today's messages.
- `nobody_is_convicted_while_no_worker_hands_the_destroyed_slice_back` and `nobody_is_convicted_if_the_replies_were_lost_before_that` do not check that the liar is unpaid. The test of a member's memory covers etcd, and not Garage.

## Replaced tests

We read each beside the one that it replaced.

| test | verdict |
|---|---|
| The fault model's nine | As strict as they can be. Each keeps its set-up, and those of a rollback, a member's memory, a ban and a revocation now also require the remedy. |
| `founding.rs`: the two expected failures | Stricter. The backup is refused with no memory, twice, and by `restore` too. |
| `so_does_a_worker_or_a_client…`, `no_worker_of_one_service…`, and the two that were deleted | They give up two services with one key, as the design does. The first now also tries every truncation of a token. |
| `it_takes_one_that_may_have_its_keys…` | As strict. The service that was founded by mistake is still in `observers.rs`. |
| `observers.rs`: three tests | Stricter: no observer is needed, and a rehearsal that goes live is refused. |
| `or_empty`, `a_client_follows_a_circuit…`, `a_rehearsal_gives_no_claim…` | The same assertions. The second keeps its client, which is its point. |
| `old_marks_are_deleted` | The same bounds. The lower is read when the upper is first met, so it would miss a later deletion of too many. |
| `backup/refused.rs`: four tests | As strict. All three refusals are kept, and the right backup must now be proved. |
| `the_attempt_that_was_only_slow…` | Stricter for a request that is late by 4 s. One that lands after its deadline could do harm before too. |
| `a_tenants_calls_read_only_so_much_at_once` | The same limits, but no longer for reads that get no answer, which may now be doubled. |
| `no_batch_waits_for_a_compiler`, and the rig of lots | Weaker by the one second that the design adds, and it checks that this is waited only once. |

## Not tried

Three members of each store, a standby with 1.5 GiB of calculators, liars during a restore, and the cost of the workers' rounds in a large fleet.

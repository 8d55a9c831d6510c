# A review of the single pack, the filter of statements and the relay's nodes

A model that wrote none of the code tried 0db82e59 on real processes: etcd, Garage behind a proxy, anvil, and circuits of 900 and 7,000 constraints. Each script ran once or a few times, and no time was judged.

## What did not hold

- **[A damaged copy of a pack was not mended](../bugs/pack-never-mended.md).** It is older than these changes, and is fixed.

## What is documented, and has a cost

- **One false listing now lasts for a term.** A proxy left the statements out of a new leader's first listing. Later, an archived statement was taken for new, although the bucket told the truth again. 85404b6c found it. Such a bucket is outside the fault model, and `doctor` tests for it.
- **A liar goes unnamed if the leader dies before its upload's pack is stored.** It was not paid, and the job took one attempt. The fault model has this case, but a pack now stays open for up to 3 s.
- **A post at `--max-fee-gwei` cannot be outbid,** so a withdrawn proof was mined 8 s after a rewind, with the relay running. 85404b6c does the same. The default cap is reached only at a base fee of about 100 gwei, or as follows.
- **One node that refuses everything raises the empty transaction from 4 gwei to the cap.** On anvil that was its block's only tip, so the next post was at the cap too, and a second rewind could not stop it.

## What held

| tried | result |
|---|---|
| Four overlapping uploads and a fifth, a slow bucket, no workers, and a killed leader, three times. Then a backup, the loss of both stores and a restore. | All 15 proofs verify. All packs were collected, and so was an abandoned upload. |
| The embedded stores: four kills, a cancel and a retry, damaged first copies, a backup and a restore | 4 of 4 |
| A stream that breaks, ends within a slice, or meets a deletion, a skip, a killed leader or a bucket that refuses its pack | No slice was listed that was not stored. Each batch was proved, or stayed skipped. |
| A liar that was served from a pack that was refused, or whose upload was deleted | Both were convicted, and their lines forfeited. |
| Swapped and flipped packs, of two open uploads and two jobs | The uploads listed nothing, and the jobs failed as `witness_lost`. All four were proved once sent again, and no honest worker was convicted. |
| 148 repeats among 208 batches in two cells: takeovers, folders of 1,100 to 2,100 names, one copy of each record deleted, listings that fail, rewinds, a deletion and a restore | None needed a witness, and each got the same bytes. At the restore, 58 statements had 58 receipts. |
| Three Garage nodes, of which each missed some statements, and one was frozen or empty | 15 of 15 repeats were known. |
| Spans over 72 batches with 18 repeats, and four takeovers | Each repeat was a span by itself. |
| A proof that nobody had read, after a rewind or a deletion | 404 and 410 |
| A rolling upgrade from 507f417b, with both clients, open uploads, and standbys of both versions that forward | 36 of 36 proofs verify. The batches had up to 24 witnesses, and some went straight to the bucket. |
| A relay whose first node lags, or changes its chain; a wrong chain at the start | It went on after 29 s and 2 s. It exits with 2. |
| A relay that restarts across a rewind, beside a lagging node | The post was outbid, also when the sound node came up later. |
| A rollup's change of circuit, which the deployer makes late | The relay names the number, waits and goes on. |

Not tried: full-size batches, receipts that lag on real processes, pools of memory that are full, and a registry's change of circuit.

## Replaced tests

| test | verdict |
|---|---|
| `slices_share_a_pack_until_it_is_full_complete_awaited_or_old` | As strict. It counts packs exactly, and the last slice still may not wait. That workers get slices promptly is now shown by `a_chunk_is_answered_while_its_call_goes_on_and_nothing_is_stored`. It never tries dense slices, whose packs end at 4 MiB. |
| `receipts_that_lag_refuse_no_batch_and_hold_back_all_but_the_first_until_they_come` | Stricter. It adds the boundary at 255, and the release. |
| `no_batch_waits_for_the_audits_of_earlier_ones` | Stricter. Being let in is no longer enough. |
| `it_waits_with_no_run_while_too_many_runs_lack_receipts_and_is_then_proved` | As strict. It checks the bound on journals, which the refusal stood for. |
| `what_all_tenants_calls_may_hold_fits_the_machine` | Stricter, at 6 GiB of 8. Like the old one, it counts only six pools. With half-sent bodies, carried values, cut keys and the names of slices, the documented shares add up to 109% of a machine, before calculators. |
| The relay's `each_circuit_goes_to_its_own_verifier…` | As strict, for the new advice. |
| The relay's `so_is_one_that_was_sent_before_the_relay_restarted` | Stricter. The next batch must be posted too. |
| The relay's `Anvil::accepted` | As strict for batches. It no longer counts other events. |

# A relay with a shortened start did less than one that read everything

**Found by.** An independent test of the relay.

| how it showed | cause | fix |
|---|---|---|
| After a restore, a registry's relay with `--spans --from 3` never posted the new spans 1 and 2, and said nothing. | It read again from span 3, which now had later batches. A registry has no root that would show that. | It remembers the span before `--from`. If a restore loses or changes that one, it reads all spans. |
| A rollup's relay with `--from 2 --at 2` exited at a batch that repeated batch 0. | It knew only the statements that it had read. | Before it refuses a batch for its root, it reads the earlier ones, once. |
| A registry's relay exited at its start, with "no verifier is at", beside a node that was catching up. | Only a rollup's check excused an old block. | Both do. |

A second independent test found that our first reading back held up the sound batches before the refused one, and waited for ever at a damaged proof. It now comes last, and passes over what cannot be read.

We could not start again at the span with the same first batch, since the API gives the batches of the latest span alone.

**Cost.** Such a refusal takes as long as a full start. After such a restore, a relay also posts the spans that `--from` had left out, or stops at one that it had passed over.
A relay that is started after the restore takes `--from` at its word, since it keeps nothing on disk.

**Tests.** `a_registry_gets_the_spans_that_were_cut_anew_before_a_shortened_start`, `so_is_one_that_repeats_a_batch_from_before_a_shortened_start` with the next, and `so_it_does_for_one_that_has_the_registry_and_not_yet_the_verifier`.

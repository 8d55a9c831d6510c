# Two more ways in which a restore stopped the relay

**Found by.** An independent test of the relay.

| how it showed | cause | fix |
|---|---|---|
| A relay of spans that had been started with `--from 3 --at 3` posted nothing after a restore had cut the spans anew. | Span 3 now had other batches. | If the two numbers are equal and the first span does not fit, it reads all spans. |
| A rollup lacked batches that a restore had given up. Their statements were proved again, and the relay still waited. | They had new numbers, and it looked only at the old ones. | It looks for a later batch that starts at the rollup's root, and posts that in the gap. |

**Cost.** The search reads the later proofs once for each lost batch. The first relay still waits until the service has a span with its number.

**Tests.** `a_start_that_was_shortened_goes_on_after_a_restore_has_cut_the_spans_anew` and `those_that_it_lacks_are_posted_once_they_are_proved_as_later_batches`.

# Spans as one state machine

## The problem

Independent tests found a dozen bugs in [spans](spans.md), and most took only plain use. The rules stood in three places. The command chose where a span starts and ends, intake decided what was a repeat, and the ledger brought a span and its batches into line at its next tick.

## Options

Only the chosen ones were built.

| question | options | |
|---|---|---|
| When do a span's batches change? | In the commit that proves it | A span has up to 256 batches, and a commit has 62 writes. |
| | **In the same step, and again before a new leader takes a call** | The span's own commit decides. No call can come between the others. |
| Who says where a span starts and ends? | The command, from several calls | Those see different moments, and the API has to check it all again. |
| | **The ledger** | The command keeps only `--size`, `--max-wait` and `--until`. |
| Two rival calls | Each makes a copy, and the later plan wins | That needed its own quota, and a dropped copy held it. |
| | **One copy at a time, which outlives its caller** | The rival gets `conflict`. |
| Spans that only the archive knows | `restore` mends the record | It does not help a store that is restored already. |
| | Archive each span's range | That is a new kind of record for backups, and old spans lack it. |
| | **The leader matches their public inputs with the batches' statements** | It needs nothing stored, and also serves a record that cannot be read. |

## The test of every order

`both_laws_hold_in_every_order` searches all states of three batches, with 26 events and a crash after every commit. It stops after two skipped spans. That is about 97,000 states.
In each it checks the feed, and then plays the tenant and the command to the end.

It failed with each of five rules of dd873cc put back: batches settle at the next tick; only a kept batch cannot be left out; `--off` forgets where spans stopped; a skipped span counts as proved, or as under way.
It passes if a failed span is not made again, since halving gets past that. `spans/going_on.rs` fails then.

A second search adds archiving. It then restores each of its 11,000 states beside each archive that can follow it, and goes on through 61,000 more. There only the middle batch is cancelled or skipped, and spans stay on.
Its stand-in for the leader's search of the archive knows each span's batches, so `spans/going_on.rs` tests the real one. Neither search has a clock.

Each takes under two minutes of CPU, spread over all cores.

## Rules that a tenant need not know

- To know a repeat, each leader reads a tenant's first archived job, and all that [format 8](../CHANGELOG.md#formats) or an earlier one archived. While it cannot read one of those, each batch is a span by itself, and its log names the job. That ends once [the job is mended, or given up](../docs/damage.md).
- While the store says that it is full, the tenant that keeps the most loses the older half every 10 s. If it only fails every write, that takes five minutes.
- With only spans, a batch whose span has not begun by half its deadline gets its own proof, so keep `--max-wait` below that. One with under half the others' deadline gets it even during its span, and at once if the span looks too slow for it.

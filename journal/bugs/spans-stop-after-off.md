# After `--off` during a span, or a failed span, no span followed

**Found by.** An independent test that played a rollup team. The second case came from a check of a record of calls.

**How it showed.** `span` waited for the skipped span for ever, and said nothing. And `PUT /v1/spans/N` acknowledged a failed span's range, but made no job.

**Cause.** The command, intake and the ledger each decided whether a span was under way, and differed.

**Fix.** Only [the state machine](../spans-as-a-state-machine.md) decides. The command reads `next`, and intake asks whether a call is a repeat.

**Cost.** `GET /v1/spans` has a new field, which this version's `span` needs.

**Tests.** `both_laws_hold_in_every_order`, and `a_failed_span_is_made_again_and_a_call_that_is_out_of_date_is_a_conflict`.

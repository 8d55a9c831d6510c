# `span` exited if a batch was replaced during its call

**Found by.** An independent check of a record of clients' calls.

**How it showed.** A waiting batch was sent again for another circuit while the call was on its way. `span` exited with 2.

**Cause.** Intake called a span of two circuits a `bad_request`, though that depends on the moment.

**Fix.** The ledger checks it, and answers `conflict`. The command then reads the state again.

**Cost.** That refusal has another code.

**Tests.** `a_failed_span_is_made_again_and_a_call_that_is_out_of_date_is_a_conflict`.

# Kept witnesses filled the bucket for good

**Found by.** An independent test of the new spans. dd873cc has it too.

**How it showed.** The bucket was smaller than the tenant's quota, and `span` was down for a while. After it came back, no span and no batch could be stored.

**Cause.** Only a span frees kept witnesses, and it copies them first. A copy that found no room was no failed job, so the span was never halved.

**Fix.** It counts as failed. Halving ends with a span of one batch, which needs no copy. The call is answered with `conflict`: at first it stayed `unavailable`, and the client repeated each size for a minute.

**Still open.** The original case has not passed. In its one run with this fix, the full bucket took no mark, and `GET /v1/spans` was refused.

**Cost.** Spans are short until there is room.

**Test.** `a_span_whose_copy_finds_no_room_is_halved`.

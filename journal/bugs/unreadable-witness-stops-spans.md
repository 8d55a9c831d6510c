# One unreadable pack stopped a tenant's spans

**Found by.** An independent check of clients' records against the promises.

**How it showed.** A pack gave status 500 until it was written again. If it was of a kept witness, no later span was made. If it was of a span's own copy, that span stayed `proving`. Submitting the witnesses again did nothing.

**Cause.** Errors prove no loss, so both waited. But only a live batch's own witness could be mended.

**Fix.** A kept witness that is unreadable is let go. Its batch has a proof, and is a span by itself. A span's unreadable packs are copied again from its batches whenever `/v1/spans` is read, which `span` does all the time. The span fails only if its manifest is unreadable too, or a batch's witness is unreadable or no longer kept. It is then made again.

**Cost.** A fault of one blob that passes after 20 s can cost a span of one batch. The read that mends waits for its copy.

**Tests.** `a_batch_whose_kept_witness_keeps_giving_errors_is_a_span_by_itself` and the next two.

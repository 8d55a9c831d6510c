# A repeated call with large inputs never rejoined its calculation

**Found by.** An independent test of intake.

**How it showed.** With a body of over 8 MiB, or a chunked one, 46 s of repeats got no acknowledgement.

**Cause.** The calculation kept the first call's share of the memory for bodies, and the repeat waited for that.

**Fix.** Parsed inputs count in a pool of their own.

**Cost.** A tenant may take 128 MiB more.

**Tests.** `a_long_calculation_keeps_its_upload_holds_up_no_call_and_leaves_nothing_behind`.

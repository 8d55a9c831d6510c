# A false slice could stand in for another tenant's input

**How it showed.** By reading. A worker that fetched through the coordinator got the wrong blob, and handed the request back.

**Found by.** An independent review of 5b42e6e.

**Cause.** The gateway picked a grant by its digest alone, and a tenant can give its slice any digest.

**Fix.** The worker names the run of a slice. With no run, the key comes first.

**Tests.** `a_false_slice_does_not_stand_in_for_another_tenants_inputs` in the lab's `gateway/honest.rs`.

**Cost.** An optional field in the worker protocol.

# The target, on separate machines

The target is 64 tenants on 1,000 workers, with 15 batches of 2^25 gates a second, and 99% within 10 s under faults.

## The first question

On one machine such a batch, as 16 stacked witnesses, takes the workers 14 core-seconds, its tenant about 5, and the leader 1.4. So 32 cores carry about one batch a second, and cannot show what gives way at four or more.

**With a quarter of the fleet, at real distances, what limits the rate first: the leader's thread, its link, etcd, the bucket or the tenants' machines? And where does a batch's time go?**
The answer says how many cells and stores the whole target needs.

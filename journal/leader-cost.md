*Its conclusion is replaced by [cells](cells.md), which do divide the tenants among leaders.*

# A thousand workers on one thread

**Problem.** At 1,000 workers the leader's core was busy for 28% of a job ([scale](scale.md)). Beyond a fifth we had said that
we would spread the load over relays, or divide the tenants among leaders.

## Relays would have moved the wrong work

A relay adds up replies and checks their signatures. But signatures were already checked on other threads, and sums made there. We
profiled the leader with 1,000 worker processes on one machine (2^20 gates in 1,024 chunks, `--spread`: the requests of
a 2^25-gate job, with little computing). The core's time went to **planning**, which a relay does not take away:

| what | why | now |
|---|---|---|
| a whole plan for nearly every slice that arrived | each asked for one within a millisecond | plans rest 20 µs for each worker and request, unless a barrier opens |
| every plan priced all workers for every job | in case a hedge might pay | only if a request is unplaced, late, or more than a step from its end |
| seven offers for each request | | none beyond the chunk's holder, if that is on time |
| `memcmp`, in every lookup by address or digest | | the first word is compared inline |
| every grid and table decoded, and dropped | to find malformed ones early | compared with the modulus, and not converted |
| all keys counted ten times a second | to keep three copies | once a second, unless the fleet has changed |
| workers who had left were walked over for ten minutes | they are still listed | kept apart |

The last did not show in this profile. We found it by reading: under churn the departed outnumber the rest many times.

**Wrong guess:** that decoding replies was the large part. It was about 50 ms a job.

## What it gave

On that one machine the core's busy time fell from 1.55 to 0.75 s a job. That says little: it is wall time among forty processes
for each core, the later run gave the leader cores of its own, and readings of one binary differed by half. The figures that count are from 1,000 workers on 256 separate machines, with the old planner run there as a control
([performance.md](runs/earlier-figures.md#where-a-jobs-time-goes)):

| 2^25 gates in 1,024 chunks, forced over all | old | new |
|---|---:|---:|
| the core's time a job | 1.17 s | 0.60 s |
| as a share of that job | 30% | 16% |
| idle load | 6.3% | 2.9% |
| the job | 3.95 s | 3.66 s |

With the default cut the share is 10%. Workers that share machines make a job longer, but the control's 30% is close to the 28% of 866 machines.

The price is that on 1,000 workers a slice or a late request may wait 20 to 50 ms for the next plan, where it was 1 to 30 ms.

## Not built

Relays would make a second kind of node that sees replies before the journal does, and can lose or delay them. Dividing tenants
among leaders would split the fleet, or have leaders compete for workers unseen by each other. Either is the next step towards 10,000 workers.

# The target, on separate machines

The target is 64 tenants on 1,000 workers, with 15 batches of 2^25 gates a second, and 99% within 10 s under faults.

## The first question

On one machine such a batch, as 16 stacked witnesses, takes the workers 14 core-seconds, its tenant about 5, and the leader 1.4. So 32 cores carry about one batch a second, and cannot show what gives way at four or more.

**With a quarter of the fleet, at real distances, what limits the rate first: the leader's thread, its link, etcd, the bucket or the tenants' machines? And where does a batch's time go?**
The answer says how many cells and stores the whole target needs.

**The run.** 44d0086, with one cell. 256 workers of one core on 32 machines: half 20 ms away, ten machines at 80 ms, and six at 180 ms. Three coordinators of eight cores, each beside etcd and Garage.
64 tenants on eight machines sent 3.75 batches a second for 107 s, by Zipf's law with exponent 0.8. Six machines sent `payments`, one `poseidon` and one `sha256`. The faults were those of the target, but no coordinator or store was killed.

| | |
|---|---|
| A lone batch | 3.6 to 5.8 s, of which 1.0 to 2.4 s is slicing and upload |
| The median under load | about 12 s, and the queue kept growing |
| Of that: between barriers, in barriers, upload | 6.0 s, 3.5 s, 2.3 s |
| The workers' CPU | 20% busy |
| The leader | 2.6 cores; its core thread 49% busy; 60 MB/s in and 80 out |
| PUTs for each job | 10.2 of replies, 10.6 of slices, 2.7 for the archive, 2 of the proof, 1.1 marks |

**The bucket gives way first,** at about 97 PUTs a second. A job of only 39 chunks has replies that are too long for their record at nearly every barrier, so each barrier had a PUT of its own. We had expected marks to dominate, and they were one PUT in 24.
The busiest tenants' machine ran out of room for its witnesses near the end, so the run has no percentile. It took 83 core-hours, a third of them while waiting for a start time that was set too late.

## The second question

The cause was [Garage's own transactions](garage-transactions.md), and cells now [lend workers](lending.md). Both were measured only on one machine or in the simulator.

**Do six cells on two stores carry a quarter of the target, and then all of it, through the loss of a coordinator and of a store's member? If not, what is the highest rate at which 99% are within 10 s?**

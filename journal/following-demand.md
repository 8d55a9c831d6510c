# Following demand

Held all day, Tollgate's 256 cores were 0.6% used, and nothing said how many were wanted. The aims, with machines that take 45 s to start:

1. Under a load that rises and falls fivefold, 65% of the billed core-seconds go into proofs, and no batch takes over 90 s.
2. When half of the workers die, and the leader ten seconds later, no job fails, nobody is convicted, and tenants with a target of 10 s stay within 30 s.

## How many cores

`shardproof-lab simulate-autoscale`, and `--shape steps`, run real coordinators and the real scaler in virtual time: one period of 900 s, about 560 jobs of 2^23 gates, mixed machines. A machine is billed from its order. Hedges and rebuilding count as waste. `L` is a tenant's load, and `Q` its queue divided by 60 s. Each row is one run of seed 0.

| a tenant needs | sine: used, slowest | steps: used, slowest |
|---|---|---|
| `max(1.2 L, Q)` (5ab18be4) | 71.7%, 84 s | 67.8%, 123 s |
| `max(1.1 L + Q/2, Q)` | 68.2%, 69 s | 65.1%, 112 s |
| the same, with the queue that there will be after 45 s ("Try wanting cores for the queue that there will be once they arrive") | 68.4%, 66 s | 61.2%, 111 s |
| `L + 0.7 Q`, with that queue | 68.7%, 60 s | 53.1%, 129 s |
| the second, keeping a surplus of a sixteenth (with a newer scheduler too) | 69.6%, 73 s | 64.9%, 108 s |
| **the same, with the model's present tenants,** who send a witness in one piece | **68.4%, 78 s** | **64.8%, 105 s** |

So the first aim is met for a sine, and missed for a step.

- The fluid model in the crate's tests gave every rule 65 s or less, and misled us. It serves jobs in order, and fetches no keys.
- After a step, the tenant with half of the jobs took 110 s and the others at most 75 s, since fair turns leave the backlog to it.
- More machines made a step worse. With 95 ordered, some waited 50 s for a first request. We suspect keys and the limit on strangers, and have not separated them. In the last row, a new machine had its first request after a median of 1.7 s on the sine, and 8.1 s at most. After a step it was 3.8 s and 11 s. The aim was 5 s.
- The second rule alone made a steady load start and stop one machine in turn. The sixteenth ended that.

## Targets and an outage

`simulate-autoscale --rise 1 --gap-ms 2000 --seconds 200 --log-chunk 17 --target 10 --backlog 60`, and with `--outage-at 30`. Each run has 87 jobs with a target. None failed, and nobody was convicted.

| cores kept for each of their load | slowest beside the backlog | in the outage | billed in the outage |
|---|---:|---:|---:|
| 1.5 | 19.5 s | 39.6 s | 8,753 |
| **2** | 12.0 s | **26.6 s** | 10,095 |

The first outage runs never ended. The model's tenants did not repeat a call that the dead leader had swallowed, so they got a client that does.

## Real processes

The first runs of `scripts/time-autoscale` gave no figure. That of the sine had an unoptimized coordinator, and shared 32 cores with a load of 100 to 500. The fleet went from 7 machines to its ceiling of 16, and back to none. Jobs took up to 190 s, and one batch was never accepted, so the later ones were never published. We think that it gave up at a full queue, and made the script's tenant more patient.

`--outage --seconds 120 --gap 2 --gates 2^19` ran on that machine too, and was ended by hand with batches still unpublished. No job failed and no lie was found, but jobs with a target took 57 to 143 s, and were slow before the outage too. In both runs, often half of the machines or fewer were shown as ready.

## On a machine of their own

Each ran once, on 16 or 18 of a Zen 3's 32 cores, while other measurements had the rest. Our copy of the script also printed each job's time.

**The sine,** at 522e1c54, with `--gates 2^18`. Without IFMA the default of 2^20 would need about 28 cores at the peak, and the ceiling is 16, so we chose the smaller job beforehand.
588 jobs had a median of 25.0 s, and the slowest took 44.3 s. The workers' CPU was 94.0% of 2,808 billed core-seconds. Eleven machines were ordered, and there was no verdict. So the first aim is met.
The share is an upper bound, and not comparable with the simulator's 68%: it counts hedges, and the threads beside the proving one, which no machine's single core held back.

| begun from second | warm-up | 0 | 60 | 120 | 180 | 240 | 300 | 360 | 420 | 480 | 540 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| jobs | 45 | 25 | 42 | 48 | 85 | 87 | 103 | 88 | 53 | 32 | 25 |
| slowest, s | 54.1 | 12.4 | 42.6 | 44.3 | 33.7 | 31.7 | 30.1 | 23.2 | 2.7 | 9.5 | 11.9 |

**The outage,** with `--outage --seconds 120 --gap 2 --gates 2^19`. At 522e1c54 it failed before its first job, with "send a valid token". The script adds a tenant and uses the token at once, but coordinators take up to a second to reread the file.
Our copy then waited 3 s there. **The script itself still has that race.**

At 04d9da7b, 68 jobs with a target had a median of 5.0 s, and the slowest took 22.8 s. The backlog's slowest took 115.3 s. No job failed, 21 machines were ordered, and there was no verdict. So the second aim is met.

| begun from second | 0 | 15 | 30 | 45 | 60 | 75 | 90 | 105 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| jobs | 9 | 9 | 7 | 5 | 6 | 13 | 11 | 8 |
| slowest, s | 8.3 | 3.7 | 22.8 | 9.6 | 4.9 | 6.6 | 7.3 | 4.4 |

The workers die at 30 s, and the leader at 40 s. The seven jobs of that quarter minute missed the target, and the other 61 kept it. That is too few to show 99% beside a backlog.
The warm-up starts with no machine. Its jobs took up to 58.3 s, and still up to 12.2 s in its last 15 s.

## Choices that were not measured against each other

- **A drain is a lease at the leaders,** and no order to the worker. A hostile worker cannot ignore it, it can be taken back, and it ends if the autoscaler dies.
- **The autoscaler's only state is a folder for each machine.** It makes the worker's key itself, so a machine has its name before it exists.
- **Cores follow paid work.** A tenant that floods and cancels made the operator rent at most 6.7 core-seconds for each that it used, beyond its first 8 cores, in seven rhythms of the fluid model. A tenant's own deadline keeps no cores waiting, or one second would buy a fleet.
- **Other people's workers** displace ours only after a steady minute, so one that flaps costs no more than its absence.

## The rules in full

Set the coordinators' `--worker-start` to the time that a machine needs, by default 45 s. Load is averaged over that time, and a peak is held for as long. Each tenant needs the larger of:

- enough to clear its queue within `--queue-time` (60 s), or before its target or deadline, but never in less than one start;
- half of that, and 1.1 times its load.

For tenants with a target, the service also keeps twice their load, and enough to compute the largest of their latest jobs in half its target. That lasts for twelve starts after a tenant's last job.

**The bill is bounded.** A tenant is granted 8 cores, and 6 more for each that its jobs have lately kept busy, so flooding and cancelling rents little. Only a target goes beyond that, and nothing beyond `--tenant-cores` (256). Hedges and reruns are not load, and slow workers cannot raise a job's cost beyond `--slowest-worker`.

The autoscaler's ceiling counts machines from before their start until their stop has succeeded. A failed command is tried again after up to a minute. A worker that is not ready is drained from 30 s. After a restart the autoscaler waits for a command that still runs, and kills it at `--timeout`.

# The target's traffic on one machine

**Problem.** [The target](the-target.md) was missed with the workers a third busy, and one run of it took 311 core-hours. The limit was in coordinators and stores, which fit on 32 cores. The workers' 400 core-seconds a second do not.
Small batches do not stand in for large ones, since slices, replies and the leader's MSMs grow with the batch.

An answer is a pure function of a request's inputs and challenges. So a batch is proved once, and workers sign its recorded answers for any job. [The manual](../docs/benchmark.md#the-taped-load) has the command, and [where the time goes](where-the-time-goes.md) the first results.

## How can a statement be proved again?

The transcript depends on the statement, so a new statement needs new answers. And the service proves a statement once.

| option | what is wrong with it |
|---|---|
| A switch that salts each statement with its batch number | A prototype did that, with three statements. It puts a way to break a promise into the deployed program, and no earlier build has it. |
| Hundreds of tenant names over a few statements | No tenant would have a queue. Yet uploads take turns within a tenant, and proofs are published in order. Those two make the tail, as the first results show. |
| Each tenant has statements of its own | 900 batches to record, at about 65 core-seconds each with AVX2. |
| **All tenants share one list** | Chosen. The service knows a statement only within a tenant, so each sends statement N as its batch N. |

The tape is then as long as the busiest tenant's run: about 50 batches for 40 s. With its setup that is 1.2 GB. A fresh checkout was built and recorded in 6.5 minutes on 32 cores.

**What that costs in realism.** All tenants have one circuit, so keys are nearly always at hand. Two tenants send equal slices, and Garage keeps equal blocks once, so each tenant sends its chunks in a random order. The bodies of replies may still be equal, which would flatter Garage. If the service ever shares proofs between tenants, the load fails with "its statement had been proved before".

## Liars

A lie changes every later challenge, so the rest of that attempt is not on the tape.

- **Honest workers compute it.** That is always right, and it is the fallback. But it is a burst of 39 busy threads on the machine that is being measured.
- **Lie only at the last step, or in ways that are seen at once.** That costs nothing, but leaves out the spoiled attempt, which is what a lie costs in time.
- **Tape the spoiled attempt too.** Messages add up, so a fixed error in one commitment gives the same sum whichever chunk has it. One statement in eight is recorded with that lie.

Half of the liars tell that lie, and the others lie in the second way. In five full-size runs with 33 liars, no honest answer was missing from the tape, and blame was exact.

## Time

Each answer takes the median CPU that its chunk and barrier took in the recording. A worker that is new to a chunk takes the time that was measured from an empty workbench. All are scaled to the 26 core-seconds that a batch took on the target's machines, so runs on any processor have the same fleet. No thread sleeps: the rogue's model of a slow machine holds the reply.

The table comes from the workers' traces. A leader keeps timelines for 64 runs, and an overloaded one has hundreds.

## What went wrong

- **The true answer to a lie was not on the tape.** The leader's replay mends the attempt, so no worker was ever asked for it. The test's count of missing answers showed that.
- **The rig took the disk from the stores.** Each worker syncs its notes of pay, and a thousand did so beside etcd and Garage. Three cells made 7.2 to 8.4 proofs a second, with 99% of the waits between barriers within 7 to 8 s. With the workers' folders in memory they make 10.3, and that wait is 0.8 s. The report's line on the rig is what showed it.
- **The rig is still near its limit on eight cores.** A job costs the hives about 400 ms and the tenants 55, so 15 a second need seven cores. The median timer was 1.3 to 1.7 ms late, but 1% were 24 to 47 ms late, and every run was marked short. That is little beside waits of 400 ms. It will matter once those are 15 ms, and the rig should then get twelve cores.

## What differs from a real fleet

Tenants and stores are next to the coordinators, no link is full, and the stores share one disk. Workers keep their folders in `/dev/shm`. `--recent-batches` is 1, so that a short run archives as a long one does.

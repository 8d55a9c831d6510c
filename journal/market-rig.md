# A rig that shows the leader's limits

**The problem.** A leader with 1,000 workers was five times slower than with 64, and nothing in the repository showed it. The benchmark had a process for each worker, one circuit and eight tenants, and planning was free in the simulator.

## Many workers

| option | |
|---|---|
| A process for each | It reaches about 1,000, and stays the default, since attacks and kills need it. |
| Imitations that send canned replies | Not built. The leader combines and verifies replies, so no job would end. |
| Whole workers that share one proving thread, as in a first trial | One worker's MSM then makes all its neighbours late, and a cancelled step cannot be stopped. That would distort the hedges that we wanted to count. |
| Whole workers with two threads each, as deployed | 10,000 would need 20,000 threads, of the 32,768 that our machine allows. |
| **Whole workers that borrow threads while they compute** | Chosen. An idle worker holds none, and 10,000 took 1.7 GiB in 20 processes. A deployed worker runs the same code, alone on its `Machine`. |

A rogue's part in a job used to be held by its process's number, so a whole hive would have lied at once. It is now held by one of its workers.

## A market

Each machine draws the whole schedule from the seed, and sends its own tenants' jobs. So the machines need only a common time to start, and nothing directs them.
A witness used to wait for room on the disk, which only a finished job frees. Under overload, that would have slowed the arrivals to the service's pace. At a set rate it is now made when it is due.

As a check, two parts played 64 tenants and five circuits against a hive of 40 with stragglers, liars and churn. All 100 proofs verified, and the 13 spoilers were convicted.

## A connected circuit

A connected circuit of 13.5 million constraints takes ten minutes and 20 GB to compile, and over 20 s for each witness. So the large circuit is still copies.
Chaining the copies' roots would need a pool of witnesses as long as the circuit, and would suit only `payments`. A chain of extra constraints suits any circuit and any pool, and adds 0.2% to the constraints.
It does not hide that the copies have one shape. A gain that rests on that must be checked on a real circuit, with `--circuit`.

## Charging the simulated leader

This is not turned on yet. The driver asks `Instruments::cost_of_step` how long to wait after each step. A trial charged 6 µs for each call, which is what a heartbeat costs, and 150 ns for each item that a draft of the new scheduler looked at.
That gave 43 ms for a clean full-size job on 128 workers. Two of the 25 timed tests then changed: a job with one liar took 8.0 s against its limit of 7.87, and the known issue of a false opening no longer showed.
We have not separated the charge's effect from the scheduler's, nor fitted the charge to a real leader.

## What the target's run showed

[That run](the-target.md) lost a start, its reports and seven machines to the benchmark itself.

| fault | now |
|---|---|
| Each part waited for a quiet fleet, which the others kept busy. | A part does not wait. CPU is divided by the gates proved at the last reading, and errs high. |
| The start had to be guessed beforehand. | It can be written to a file once all parts are ready. |
| Witnesses were sized by rows, kept until their proofs, and made whenever they were due. | They are sized by their files, and deleted once acknowledged. A batch waits for room, and is charged for that. |
| Reports were written at the end, and then merged. | Each part appends to a record, which lists its planned batches first. So a stopped run counts those that it never sent. |
| All 32 parts listed every worker twice a second, and would have replayed every verdict. | Part 0 meters, and each part replays its own tenants' verdicts. |

As a check, three parts played six tenants in three cells, while a coordinator and then a member of etcd were killed. All 120 proofs verified, and all five verdicts replayed.

The benchmark cannot send inputs in place of witnesses, since its linked copies of a circuit have no calculator.

## Hives

With `--hive 250`, each process is a *hive* of up to 250 real workers. Each has its own key, folder and connections, so a coordinator cannot tell them from separate machines. They share one network thread, one speed and one distance, and each reports an equal share of the process's CPU and memory. Attacks that need seats or a frozen process do not run in hives.

The imitated internet takes four threads for each connection, so use `--network loopback` beyond about 2,000 connections.

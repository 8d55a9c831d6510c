# Many tenants together could kill the leader

**Found by** an independent reading of the limits.

**How it showed.** A coordinator ran under `prlimit --data` of 4 GiB. 99 tenants each sent 100 MiB of a calculator, which is within their limits. It aborted for lack of memory. With the fix it peaked at 0.8 GiB, and proved another tenant's batch meanwhile.

**Cause.** Each bound was for one tenant, and none knew the machine. Keys could take 18 GiB, and calculators 8.

**Fix.**

| memory | for all tenants |
|---|---|
| Each of six kinds that calls hold | A quarter of the machine for the three whose pace a caller sets, a sixteenth for the rest, and at least three tenants' worth. Each tenant keeps 4 MiB of its own. |
| Tenants' own slicing threads | Eight at once. |
| Their own rooms for small calculations | Half of `--calculator-memory-mib`, whose default is now at most half of the machine. |
| Making keys | A third of the machine, and a sixth for the side lane. A larger step runs alone. One that exceeds the whole machine is refused. |

One pool for all kinds [deadlocks](#the-sum-of-the-bounds).

**Cost.** Tenants who fill a pool with unread downloads or slow calculators make others' large calls wait, or their large answers get `queue_full`. With 8 GiB that takes 16 tenants, or eight to hold up calculators.
At first a body took its room before it came. An independent test then stopped an honest batch with 16 trickling connections. JSON and slices now count in the pool only once they are whole.

## Half-sent bodies and cut keys

Neither can wait for room, so each was still bounded only for its tenant. Cut keys were the worse, since every later leader loads them too. Each now has a quarter of the machine, and each tenant 4 MiB beside that.

- A body is charged for each piece as that comes, so a trickling connection takes nothing. One that finds no room gets `queue_full`. Waiting could deadlock, with the pool full of halves.
- A registration that finds no room gets `forbidden`. A circuit of 2^25 gates in 256 chunks fits a tenant's own part. Circuits that are registered already stay.

With 8 GiB it takes 16 tenants at their own limits to reach either.

## The names of slices

Each tenant could name 2^20 slices, which take about 500 MiB. All tenants' now share a quarter of the machine, and each has 16,384 beside that: a full queue of batches of 256 chunks.
Past that, a later batch gets `queue_full`. The first unpublished batch is let in, as it is beyond the tenant's own limit.

**Cost.** With 8 GiB, four tenants at their own limits hold the others to that reserve, and failed jobs keep their slices until they are skipped. A tenant beyond its reserve makes the leader walk over all unpublished jobs for each upload that it opens.

## The sum of the bounds

The values that slicing carries between chunks were bounded only for each tenant. And the pools and reserves together exceeded the machine: with 8 GiB, the calls of 100 tenants could hold 9.6.
We tried two bounds in unit tests, and kept neither.

| tried | result |
|---|---|
| One pool of 8 GiB for two kinds | Each call took 128 MiB of one kind, and then 64 of the other. All of 63 calls ended, and none of 64. With a pool for each kind, all of 100 did. |
| One room of three tenants' worth for carried values | A witness keeps those while its upload is open. Three tenants that each left one half sent kept a fourth's out, and that may be its first unpublished batch. With a room each, 40 did not. |

The pools are now half as large or less. Those 100 tenants may hold 5.7 GiB of 8, or 13.3 of 32. Half-sent bodies have an eighth of the machine beside that.
Carried values now have an eighth too, and at least 1 GiB. Each tenant has 4 MiB beside that, as for half-sent bodies. Past it a whole file gets `queue_full`, and `shardproof submit` slices the witness itself. That is the second row above, and we now prefer it to a dead leader.

**Cost.** With 8 GiB, eight tenants at their limits make others' large calls wait, four refuse their large answers, and two keep out whole files that carry over 4 MiB. With 32 GiB it takes four times as many.
Each tenant still adds up to 32 MiB of reserves, since no other may keep its small calls out. So no total holds for any number of tenants, and 8 GiB leaves 100 hostile ones no slack.

**Tests.** `what_all_tenants_calls_may_hold_fits_the_machine` in `api`, and `shares_together_carry_no_more_…` in `slicing`; `so_are_those_of_all_tenants_…`, `the_slices_that_all_tenants_…` and `tenants_who_fill_that_room_…` in the coordinator's `core/quota.rs`; `half_sent_bodies_of_many_tenants_…`, `a_thousand_tenants_fill_only_the_pool_…`, `a_hundred_tenants_take_half_as_much_again_…` and `a_small_machine_takes_one_large_step_at_a_time_…` in `api`, and `a_hundred_shares_add_only_a_few_threads` in `slicing`.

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

We did not build one pool for all kinds. A call can hold one kind while it waits for another, so that could deadlock.

**Cost.** Tenants who fill a pool with unread downloads or slow calculators make others' large calls wait, or their large answers get `queue_full`. With 8 GiB that takes 16 tenants, or eight to hold up calculators.
At first a body took its room before it came. An independent test then stopped an honest batch with 16 trickling connections. JSON and slices now count in the pool only once they are whole.

## Half-sent bodies and cut keys

Neither can wait for room, so each was still bounded only for its tenant. Cut keys were the worse, since every later leader loads them too. Each now has a quarter of the machine, and each tenant 4 MiB beside that.

- A body is charged for each piece as that comes, so a trickling connection takes nothing. One that finds no room gets `queue_full`. Waiting could deadlock, with the pool full of halves.
- A registration that finds no room gets `forbidden`. A circuit of 2^25 gates in 256 chunks fits a tenant's own part. Circuits that are registered already stay.

With 8 GiB it takes 16 tenants at their own limits to reach either.

## Still open

The names of slices and carried values are bounded only for each tenant, and the pools together exceed the machine.
No total can hold for any number of tenants: each is promised its first unpublished batch whatever the others do, and that takes memory. A total for later batches would only make each tenant's part smaller, and is not built.
`the_slices_that_all_tenants_may_name_fit_the_leaders_memory` is expected to fail.

**Tests.** `so_are_those_of_all_tenants_…` in the coordinator's `core/quota.rs`; `half_sent_bodies_of_many_tenants_…`, `a_thousand_tenants_fill_only_the_pool_…`, `a_hundred_tenants_take_half_as_much_again_…` and `a_small_machine_takes_one_large_step_at_a_time_…` in `api`, and `a_hundred_shares_add_only_a_few_threads` in `slicing`.

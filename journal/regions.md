# Three regions

**The problem.** With a coordinator and a member of each store in each of three sites, 30, 45 and 60 ms apart, a tiny batch took 2.7 to 4.0 s. It takes 0.1 s in one place. And a leader whose links slowed by 250 ms kept its cell, with batches at 45 s and rising.

**The causes.** Requests went to the members in turn, so two in three crossed to another region first. etcd's leader was wherever it had been elected, which added a second crossing to most commits.

## What we chose

- **The nearest member is asked first.** Members take turns only if they answer within twice the quickest's time and 5 ms. So one data centre is served as before.
- **Cell 0's leader draws etcd's leadership to that member.** The same test moves it off a slow member. No setting names a region, so none can be wrong.
- **The trap:** a leader whose own region has slow links would draw etcd there, and make every standby look as far as itself. So it draws only while two members answer within 100 ms. Any other coordinator moves the leadership off a member that takes 110 ms more than twice the median. By the triangle inequality those two rules cannot undo each other.

## Figures

Tiny batches at 10 a second, with the sites as network namespaces. Each column is one run of lightly optimized binaries, on a machine with a load average of 40 to 110. The first is of an optimized 507f417b, on another day. The changes were not timed apart, and no full-size batch was.

| | 507f417b | etcd's members judged by their probes' mean | by a timed call at each look (**kept**) |
|---|---|---|---|
| The median batch, with sound links | 2.7 to 4.0 s | 1.2 s | 2.0 s |
| The leader's links slow by 250 ms: etcd's leadership leaves after | | 9 s | 3 s |
| The leader has an offer after | never | 12 s | 6 s |
| Another leads after | never | 17 s | 10 s |
| The slowest batch | 47 s | 24 s | 11.8 s |

The mean was slow to rise, since a probe that takes 300 ms also delays the next. Until etcd's leadership has left, no standby is nearer.

A far leader then read offers only between two pleas, and named its heir before it stored its bodies. Each of those takes it up to a second, so they now go side by side. These are three runs each at 5 batches a second, mostly in turn, at load averages of 120 to 200.

| seconds after its links slowed by 250 ms | in turn | side by side |
|---|---|---|
| It has an offer | 7.9; 6.5; 5.5 | 5.8; 5.7; 7.3 |
| It has resigned | 9.9; 8.6; 7.3 | 7.3; 7.1; 8.6 |
| Another leads | 11.6; 10.8; 8.6 | 9.2; 8.9; 10.3 |
| The slowest batch | 12.9; 12.6; 11.2 | 10.8; 10.6; 11.0 |

Resigning takes 1.4 s for 1.9, and the rest is within the noise. **The aim of 6 s is missed.** etcd's leadership leaves after 3 s, the standby then needs 2.5 s to be sure, and opening a term with one far member takes 1.8.
We did not build two quicker ways. A standby that seized the cell would lose the bodies in every handover. One that trusted two pleas would be misled by a leader's own burst of uploads.

A standby was no nearer until etcd's leadership had left, since its probe went through that member. Both sides now time how soon most members answer by themselves, and the leader [stores no bodies](takeover-pause.md#all-lost-replies-at-once). One run each, side by side, at 3 batches a second and a load average of 240. The new build was not optimized.

| seconds after its links slowed by 250 ms | before | after |
|---|---:|---:|
| It has an offer | 6.5 | 5.8 |
| It has resigned | 7.7 | 6.9 |
| Another leads | 8.7 | 8.3 |
| The slowest batch | 9.2 | 10.2 |

That is within the noise of the earlier runs, and **the aim is still missed.** Each plea, the offer and the heir's name take two calls to etcd, and each of those crosses the slow links once or twice.

`bench --regions-ms 45` has one round trip for all pairs, since a proxy in front of a member cannot tell which other member calls. There a lone tiny batch took 1.5 s, against 0.27 s in one region. When the leader's region froze, no proof came for 6.1 s, and the slowest batch took 8.5 s.

## With a region lost

Each of `deploy/bench-target`'s machines was a network namespace, with the regions 30, 45 and 60 ms apart and the workers and tenants 20 ms from each. One region's packets were dropped for 40 s. Batches were tiny, at two a second on 16 real workers.
Each column is one run, at load averages of 120 to 200, so only large differences count. The first is of 97384387.

| seconds for a batch | before | after | after, with a standby's region lost |
|---|---|---|---|
| In one region | 0.7 | 1.2 | 1.9 |
| In three | 1.9 | 3.4 | 2.5 to 2.8 |
| With one lost, once that has settled | **4.3 to 4.7** | **2.1** | 2.1 to 2.8 |
| The slowest | 7.8 | 8.5 | 4.5 |
| The longest time with no proof | 5.3 | 5.4 | 2.3 |

**etcd's leadership was never drawn while a member was silent,** since each look waited for all three. So for the whole loss a commit crossed twice, and a mere read took 250 ms. Silent members are now passed over. The move comes 7.5 s after the new leader's start, since each look waits 2 s for the silent one.
We do not know why the second column's three regions were so slow. The machine was at its busiest then.

**A read waits for the commit in flight, and then for its own.** A batch had five such calls outside its barriers, one after another, and one more inside the opening of its upload. The client now asks for the cut key beside the opening, and gets its proof in one call, and the opening waits once.
So the benchmark's times no longer include a second call for the proof, which took 30 ms in one region.

**Nothing hung on the silent region,** except a new worker's first key. It waits about 3 s for the silent standby, and then leaves that alone. When we replaced all 16 workers at once, two batches took 5 s.

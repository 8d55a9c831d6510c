# After a change of leader, tenants that send JSON waited for most of a minute

**Found by.** A trial with coordinators of one or two busy cores. Such tenants waited 16 to 46 s, and others did not. The guess was that calculators are compiled again.

**Reproduced** with two coordinators on etcd and Garage, each held to two cores of a busy machine. The circuit is `circuits/make.mjs payments --size 4`. The leader gets SIGTERM, and each tenant sends a batch at once. Calculators compile and run in child processes, so the CPU of the new leader's children shows the cause.

| one run each | until acknowledged, s | the children's CPU, s |
|---|---|---|
| **8 tenants, one input each:** no takeover | 0.5 to 2.8 | 2.1 to 3.4 |
| after a takeover | **19.0 to 22.5** | 39.0 |
| the same, fixed | **0.8 to 2.1** | 2.7 |
| **1 tenant, 16 stated inputs, 6 workers:** no takeover | 1.6 to 2.7 | 0.2 to 0.4 |
| after a takeover | **6.6** | 9.9 |
| the same, fixed | **2.0** | 0.5 |

The guess was right, and only half of it.

## Each calculator was compiled again

That takes 4.4 core-seconds here, for each tenant, and all tenants come at once. Two tenants waited 4.7 s, and eight 22.

| option | why not, or why |
|---|---|
| The leader stores the machine code in the bucket | Whoever can write the bucket could then run code on every coordinator, behind only the second wall. It also fits one version and one processor, so it fails in an upgrade. |
| A cache on each coordinator's disk | It helps only a coordinator that has led before, and not after an upgrade. |
| Standbys read the records | That is megabytes for a few lines, again and again, beside a leader that compacts them away. |
| **The leader lists the calculators in a notice, and each standby compiles them** | Chosen. It costs a standby one read every two seconds. |

A standby compiles one at a time, at the calculators' low priority, within the same memory as a call would, and stops once it leads. One file is compiled once for all tenants that have registered it: the eight above cost it 3.9 s. A tenant's call still never gets another's code, since its speed would tell who else has that file.

A coordinator may lead one cell and stand by in others. So what it compiles ahead counts as unused for ten minutes, and pushes out nothing that is in use. Each is compiled once while it is listed, or too long a list would be compiled for ever.

## The leader calculated each first batch alone

Of the 9.9 core-seconds above, 5.5 were not compiling. A new leader does not know which workers have a calculator. It asked them, and in the same step gave up all the batch's lots, since none had answered yet. For a full-size batch that is [27 core-seconds](../calculators-on-the-fleet.md).

Lots now wait up to a second after such a question. A worker that has the calculator answers in one round trip. A calculator's very first batch pays that second for nothing. The exact way is for workers to list their calculators as they log in, which would change the protocol for that one second.

## Left

- A standby that has just started needs that compiling time too, and elections do not prefer a warm one. The manual's rolling upgrade waits for it. A single coordinator compiles again after each restart.
- A new leader still calculates one more witness of each circuit, and reads its shards from its own disk, to size the lots.

**Tests.** `a_standby_has_compiled_each_tenants_calculator_before_it_leads` deletes the files before the takeover. `a_terms_first_lots_go_to_workers_that_still_have_the_calculator` is in `state`.

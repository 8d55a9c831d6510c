# When a leader makes way

**The problem.** A leader kept its cell though it was [starved of CPU](bugs/starved-leader-keeps-its-cell.md), [reached by no worker](bugs/unreached-leader-keeps-its-cell.md), or cut off from another cell's bans.
Each also has a cause that an election cannot mend: a saturated machine, an empty fleet, or a cell that is down. The leader cannot tell which it has.

The first rule, below, acted only under a third of a core. Two leaders with half of their CPU then [lost the target](the-target.md#the-eighth-question). One whose links slowed by 250 ms proved 6 of 10 batches a second, and stayed. Its wait also doubled with each handover, and reached 46 s.

**The rule.** A leader in trouble posts a plea twice a second, with its condition. A standby measures its own in the same way, and a pure function compares them. If the standby has been better at every plea for 1.4 s, or 8 s for trouble other than lateness, it makes an offer. The leader names it as heir, and resigns.

| also weighed, and not built | why not |
|---|---|
| Step down unasked, with a patience that doubles | Leadership would go round on a saturated machine, and each election adds load. A full disk and an unreached leader had such a rule, and now ask too. |
| Standbys post their fitness all the time | A healthy service would pay for it in writes and CPU. |
| Count the proven workers on record | A fleet that has really gone would cause elections, and a first fleet would be missed. |
| Compare lateness itself | An idle standby is never late, so an overloaded cell would go round for ever. |
| One sum of the wait and the distance | A leader's own queue delays its probes of the stores too. So distance counts only beyond that wait, and is the lesser of two probes. |

## Lateness, and what a standby would make of it

A leader with jobs calls its core every 37 ms, and times a read of etcd and of the bucket twice a second. It leaves the bucket out [during a registration](reviews/leader-and-stores.md#finds). From a mean wait of 3 ms on it also measures its machine:

- **Withheld:** the share of 300 ms in which four napping threads all overslept by over 4 ms, or the host's steal. That shows a freeze, a quota and a crowded host, even in an idle process.
- **Room:** the idle cores among those it may use, plus what the cell uses, up to the quota. That shows neighbours and other cells. Processes of low priority count as idle.

A machine's *speed* is (1 − withheld) × room / twice the cell's cores, and at most 1. The standby's is computed for the leader's load, and must be 1.5 times the leader's and 0.25 more. A leader that fills eight cores has a speed of 0.5, and so has an idle standby with eight. Spreading refuses a bidder by the same test.

| a leader that is frozen 20 ms in every 40, on a machine with a load average of 90 to 190 | made way after |
|---|---|
| Each measurement by itself, and a margin of 0.3 | not within 14 s, twice; and 14 s |
| Each the mean of itself and the last, and a margin of 0.25 | 3.8 s; and not within 10 s |

The quick run had the lowest of those loads, so the table does not show what the change gave. We think that the standbys stalled too in the others, when staying is right, but did not log their side. The leader measured 0.50 and 0.55 withheld. The thresholds come from the cases in `rule.rs`, and were not tuned on separate machines.

At a load average of 50, where the rig's timers were on time, such a leader made way after 3.5 s. Another led 0.1 s later, and no batch took over 3.1 s.
A leader that shared one core with six busy processes, with two tiny jobs in flight, took 30 s. We did not trace that. A moment with no job ends its plea, which may be the cause.

**The cost.** With a hosted bucket or three regions, a busy leader may be over 80 ms from its stores at all times. It then pleads all the time, and each standby probes the stores twice a second.

## Why it failed on real machines

In [the ninth question](the-target.md#the-ninth-question) a leader with half of its CPU stayed for a minute, and three sound ones made way on readings of 43 to 50% withheld. The rule's inputs were not logged, so these causes come from the code and that run's averages. **They were not confirmed on those machines.** Both sides now log their inputs every 5 s.

| cause | why it fits | change |
|---|---|---|
| Steal was divided by the busy time, plus a third of a core. | Those hosts withheld 0.3 to 0.5 cores on average. Beside one busy core, 0.5 reads as 27%, and a spell of 1.1 as 45%. So a sound leader looked starved. And a standby must read at most 25% at four pleas in a row to relieve a leader with half of its CPU. | It is a share of at least eight cores, or of all. In [the eighth question](the-target.md#the-eighth-question), cells kept up with 1.1 of eight withheld, and fell behind with 3.9. |
| A standby that had made way within two minutes had to be three times as quick. | A leader that uses half a core never has a speed under 0.5, so that was impossible. Each false handover thus took a standby away. | The usual margin is enough after 15 s. |
| A standby's distance was one probe, and a leader's the lesser of two. | A probe that waited 80 ms at a busy bucket began the count again. | Both take the lesser of two. |
| One napping thread also overslept when its own core was busy or taken. | We first suspected the leader's own bursts. But beside 32 busy threads on eight cores, one thread read at most 10%. Four threads read at most 1%. | Four threads. |

On the taped load, a leader that was frozen half of the time now read 0.42 to 0.47, and otherwise at most 0.07, at a load average of 90.
Its standbys shared its cores, and do not count what it would leave them. So on one crowded machine it stayed.

## Two more faults of the rule

**A standby took its leader for a neighbour.** That is why [one cell's starved leader stayed](one-cell-collapse.md#on-a-quiet-machine), where the three coordinators share fourteen cores. If it uses six of them, it leaves a standby about seven. For that load its speed is 0.58, against the leader's 0.5. With three cells each uses less, which hid it.
A standby whose advertised host is the leader's now counts the leader's cores as its own, up to what it may use. A wrong match adds only what the leader uses, so it moves no cell to a standby with nothing to spare. We did not put the kernel's boot id in the plea, since that changes a notice, and cloned machines may share one.

| 250 taped workers, four shared cores, a load average of 190, one run each | before | after |
|---|---:|---:|
| A standby's room at the first plea, in cores | 0.8 | 1.1 |
| The first plea at which it is the better, s after the starving began | 8.5 | 3.7 |
| The leader has an offer | 12.8 | 5.8 |

The two ran at once, on different cores with other neighbours, and the leaders found room for 1.6 and 2.1.

**An overloaded leader passed for a far one.** At twice the load that two cores could prove, each of two runs changed its leader twice, and three of those four changes were by an offer. The pleas had distances of 125 to 650 ms, while the standbys on the same cores measured 5 to 27. A probe waits for the leader's threads at each of its several turns, and a call to the core only once. So the distance was up to six times the wait, of which the rule forgave one. It now forgives eight.

## The first rule

Lateness cannot be compared: Linux wakes an idle process quickly even on a full machine, so a standby would always look better. So each side ran one thread flat out for 200 ms, and noted its share of a core.
The leader is starved below a third. The standby must not be, and must get three times the leader's share.

That alone would unseat a leader whose own work fills its machine or its quota. So the standby's share, times its cores, must also be 1.5 times what the leader's whole process uses. That cost up to a fifth of a core.

### What its first version got wrong

An independent test of this rule found three faults.

| how it showed | cause | fix |
|---|---|---|
| Two equal coordinators had five elections in 130 s, with no fault. | The leader's own calculators are child processes, and passed for a neighbour. | Children's time counts as its own. A standby's five pleas also double each time that it has made way within an hour. |
| A starved leader kept handing over to a standby that no tenant reached. It proved 35 batches, against 129 before the rule. | That handicap shows only while a coordinator leads. | One that has stepped down for it offers no CPU for an hour. The first handover still happens. |
| The same, with a full disk. | Only a leader checked its disk. | A standby does too, while it hears pleas. |

Two older rules asked no standby, and [are gone](bugs/silent-fleet-causes-elections.md).

## The thresholds

| the leader | the standby | after about |
|---|---|---|
| has jobs, and is late for want of CPU: a neighbour, a quota, its host or another cell takes it | would be 1.5 times as quick with that load | 4 s |
| has jobs, and its round trips to most of etcd and to the bucket add up to over 80 ms, beyond eight times its calls' wait | takes two thirds of that, less 80 ms | 8 s |
| has jobs, and no worker that answers | hears over twice as many workers | 9 s |
| cannot write to the bucket, or read another cell's bans | can | 9 s |
| has less than 64 MiB of disk, not counting what uploads take | has more | 9 s |
| gets no tenant's call, and a standby cannot [forward](../docs/api.md#errors) calls to it | any | 9 s |

For two minutes, one that has made way takes a cell only if it is three times as quick, or after 15 s. A leader that is full of its own work stays: [add a cell](../docs/cells.md). A late leader and its standbys log their measurements every 5 s.

The leader of cell 0 also moves etcd's own leadership to the member that answers it soonest, if the present one takes twice as long and 10 ms more.

# When a leader makes way

**The problem.** A leader kept its cell though it was [starved of CPU](bugs/starved-leader-keeps-its-cell.md), [reached by no worker](bugs/unreached-leader-keeps-its-cell.md), or cut off from another cell's bans.
Each also has a cause that an election cannot mend: a saturated machine, an empty fleet, or a cell that is down. The leader cannot tell which it has.

**The rule.** A leader that cannot serve posts a plea each second, with the cells that it cannot read, its count of workers and its CPU. A standby that is better in one, and no worse in the first two, at five pleas in a row, posts an offer. The leader takes it after eight seconds of trouble. Standbys that are no better stand back in the election.

| also weighed, and not built | why not |
|---|---|
| Step down unasked, with a patience that doubles | Leadership would go round on a saturated machine, and each election adds load. |
| Standbys post their fitness all the time | A healthy service would pay for it in writes and CPU. |
| Count the proven workers on record | A fleet that has really gone would cause elections, and a first fleet would be missed. |

## Measuring CPU

Lateness cannot be compared: Linux wakes an idle process quickly even on a full machine, so a standby would always look better. So each side runs one thread flat out for 200 ms, and notes its share of a core.
The leader is starved below a third. The standby must not be, and must get three times the leader's share.

That alone would unseat a leader whose own work fills its machine or its quota. So the standby's share, times its cores, must also be 1.5 times what the leader's whole process uses. These thresholds come from the cases in `relief/tests.rs`, and were not tuned on a real fleet.

## What the first version got wrong

An independent test of this rule found three faults.

| how it showed | cause | fix |
|---|---|---|
| Two equal coordinators had five elections in 130 s, with no fault. | The leader's own calculators are child processes, and passed for a neighbour. | Children's time counts as its own. A standby's five pleas also double each time that it has made way within an hour. |
| A starved leader kept handing over to a standby that no tenant reached. It proved 35 batches, against 129 before the rule. | That handicap shows only while a coordinator leads. | One that has stepped down for it offers no CPU for an hour. The first handover still happens. |
| The same, with a full disk. | Only a leader checked its disk. | A standby does too, while it hears pleas. |

## Cost

- Each standby reads one notice a second for each cell. The notices `plea` and `offer` are no records, so the format is unchanged.
- A leader that lags but is not starved spends up to 5% of a core on measuring. While it pleads, each coordinator spends up to 20%.
- An earlier version makes no offer, so the rule begins once two coordinators are upgraded.

Two older rules asked no standby, and [are gone](bugs/silent-fleet-causes-elections.md).

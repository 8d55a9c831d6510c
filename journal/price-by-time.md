# A run's price follows from its time

**Problem.** The market priced a receipt when it read it, and each post recorded those prices by the receipts' numbers. So pay depended on when the market happened to run, and a restore uses numbers again.
Independent tests found [new work at a lost receipt's price](bugs/rebuilt-books-misprice-new-work.md), and [lost work at its neighbour's](bugs/lost-receipts-swallow-later-pay.md). Two earlier fixes had each added a guess.

Now a price is a function of two things that no lost book can change: the run's signed time, and the list of prices in the contract's last post.

## The run's time

| option | why not, or why |
|---|---|
| When the receipt is signed | A run that a restore revives ends twice, and would have two prices. |
| When the run is recorded | Its lots are recorded before its job, and a restore can bring back either. |
| In the run's id, as in a version 7 UUID | No record, receipt or note would change. But 48 bits must tell such an id from an old random one, which leaves about 38 random bits in a millisecond. We estimated a collision in 10^5 years of the target load, where there is none today. |
| **When its id was drawn,** as a field | An upload's record has it, so the lots and the job agree. |

A worker stores only the fields of a note that it knows, so a new field in payslips would break their signatures in every worker of 507f417b. Raising the workers' protocol would stall all jobs of a rolling upgrade until the rented fleet had followed.
So a payslip has the time in `terms.first_receipt`, which was always zero there.

## When a new price begins

| option | why not, or why |
|---|---|
| At the block of its post, once that is confirmed | No run could be counted until the chain's confirmed time had passed its start. That is 13 minutes under `finalized`, and for ever on a chain that makes blocks only on demand. |
| **At the market's start,** which the post states | Nothing waits. It is also what the operator expects of a restart. |

No confirmation is needed, because each post takes the nonce of the block that it was worked out from. Its sums and its list stand or fall together, and the next post extends the list that is really there, [with the changes that the books have made since](bugs/reorganization-undoes-a-price.md).
The books keep the list for each root, and price every entry again when the contract shows another. That is one pass over the entries for each change of price.
A change never begins before a run that was posted, so a market with a slow clock takes no pay back.

## Which post the books have

Books used to know a post by the root of its sums, and otherwise by the time up to which they agreed. A post that only changes the price leaves the sums as they are. So old books would miss a price that came and went, and pay the work in between wrongly.

| option | why not, or why |
|---|---|
| Read the last post's transaction at each start | A market with sound books would need a node that has that block. |
| Note the time of each own post | Several blocks can have one time, and a kill loses the note. |
| **Let the root name the list** | The list's hash is the last sibling of every path. The first contract checks such a path as it is, and today's only keeps the root. |

While there has been one price, there is no list and the root is as before.

## What went, and what stays

Gone are the table of unposted receipts, the time of agreement, the clock rows with their allowance of 3 s, and the refusal to start lost books at a new price.

We had hoped to delete prices by number altogether. They stay, frozen at the upgrade, since old receipts have no time and lost books must still price them. Books also keep the prices that they have posted themselves, because a post of dd873cc has none.

**Cost.** 22 bytes in a receipt, about 10 in each post for each change, and one post for each change.

**Tests.** `staking/prices.rs`, under both contracts, and the books' own.

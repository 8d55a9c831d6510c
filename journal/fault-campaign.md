# The fault campaign

[docs/fault-campaign.md](../docs/fault-campaign.md) has the promises and the results. This is why
the checker has its shape, and where it was wrong.

## Rules, not a search

A general linearizability checker would have to guess what happened inside the service (proving,
deadlines, shared proofs) and when each unanswered call took effect. More than half of all calls get
no answer, mostly because they are aimed at followers. It was not tried. A batch's status shows its
number of tries, so its history has a version that must only grow, and every step of it needs a
cause among the calls. Those rules run in seconds on 88,000 calls, and name the two lines that clash.

## Seeing a challenge leave too early, from outside

Comparing the challenges that workers saw cannot show it. Honest answers are unique, so a leader that
dies before its write is followed by one that derives the same challenge. It would take a liar and a
crash within the same few milliseconds. So the campaign holds the orders back, freezes two etcd
members, and lets the orders go: answers made in that outage cannot be durable, and no worker may see
the next barrier. With the bug planted, this rule fired 36 times.

## Checks that were wrong

Each replacement was run on the first record, and still finds the two real bugs in it.

1. *Every published batch that cost an attempt has a receipt that says "proved".* Batches with one
   statement race, and the losers take the winner's proof. Now each such batch has some receipt, and
   each statement has exactly one that says "proved", which also rules out paying for it twice (639647f).
2. *A submission sent again never starts a try.* The documents promised both the same failure again
   and, for a proved statement, the same bytes under any batch number. They now say that the proof
   wins, and the check allows one more try only if it is proved with no work (639647f).
3. *A convict earns nothing in any try of that job in which it logged a lie.* On a busy machine, jobs
   with a deadline of one second were tried dozens of times, and 255 lines in two records credited lies
   in tries that had ended before any check and before the verdict. A signed receipt cannot be taken
   back, and these say `proved: false`. Now the check takes the try from the evidence, and adds the
   job's proved try whether or not the convict lied in it. "A liar earns nothing for that job" thus
   holds only for a market that does not pay for unproved tries. On its first run the added half
   found a third real bug, the work on a rival upload.

An [independent review](reviews.md#the-promises-after-the-last-fix) found that 2 and 3 had given up more than they had to, and
added a rule to each.

## A wrong guess

With fencing removed, the expected sign was a stale answer. The loudest was that a deposed leader's
late write left a journal that no successor could read. The campaign at first took a service that
never came back for its own failure, and stopped without a verdict. That is now a broken promise.

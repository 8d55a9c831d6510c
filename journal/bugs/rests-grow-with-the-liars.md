# Enough lying keys made a job rest until its deadline

**Found by.** An independent test of [the roll](enough-keys-make-the-leader-prove.md), which had caused it. There 45 lying keys held a job for 77 s, against 10 s before.

**How it showed.** Each attempt after the 32nd began with a rest, which doubled every four attempts. So 60 keys cost eight minutes, and about 82 cost the default deadline of six hours, though an honest worker was there all along.

**Cause.** The rests were meant for liars who come without end. But they counted every failed attempt, also those of a roll that stays shut, whose liars run out by themselves. They also had to grow without limit, or the job would have failed at 128 attempts.

**Fix.** A run rests only once for each opening of its roll, and for at most 32 s. `--max-attempts` has no limit by default. After 128 attempts the job goes on in a fresh run, so the old journal is audited, paid and dropped.

| option | why not |
|---|---|
| Only cap the rest | Each colluder on the roll would still cost 32 s, and 128 of them would fail the job. |
| Count only the keys that joined after the roll closed | Twenty liars who join together with the first honest worker would still cost a rest each. |
| No rests | A lone liar with free keys would keep the leader replaying and storing evidence as fast as it can. |

**Cost.** A run that has only liars fails about 110 attempts an hour until its deadline, where it failed about 82 in all. A fresh run repeats the barriers that the old one had settled, and closes a new roll. Each key still costs one attempt and its blame, so enough keys can outlast a short deadline.

**Tests.** The last three in the coordinator's `rolls.rs`.

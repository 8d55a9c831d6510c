# A bucket's former owner went on serving stale answers

**How it showed.** Its key had been made read-only, and another etcd was restored on the bucket. Thirty seconds later both led.

**Found by.** An independent review of 5b42e6e.

**Cause.** It looked for rivals only after a PUT that had succeeded.

**Fix.** It also looks after one that has failed. And a read needs a look that began in the last three seconds, while `restore` waits as long after its fence.

**Tests.** `store/tests/sealed/`: `a_restore_has_what_the_former_owner_acknowledged_while_it_looked`.

**Cost.** A leader that cannot list its bucket answers no read. A restore takes three seconds longer.

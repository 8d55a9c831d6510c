# Workers who fetched nothing put off the backstop's copies

**Found by** a review of the scheduler.

**How it showed.** In virtual time, three marks were slow, and some workers spent the budget for keys without fetching. A request then stayed 2.4 s with a worker who sat on it, against 0.5 s. Four idle, proven workers had its keys.

**Cause.** Under [strain](../strained-bucket.md), a spent budget made every allowance eight times as long. That held back copies which need no key, too.

**Fix.** Strain no longer stretches allowances. A request counts as an eighth as old only for workers who lack its keys.

**Cost.** A strained bucket may serve more slices, for copies to holders. We have not measured that on real processes.

That eighth [has since gone too](../one-brake-for-keys.md).

**Test.** `workers_who_fetch_nothing_put_off_no_copy_to_one_who_has_the_keys` in the scheduler's `tests/fleet/keys.rs`.

# Nothing brought a full etcd back

**How it showed.** An unconfirmed restore archived nothing, until etcd reached its quota. No coordinator could then be elected, even after the confirmation.

**Found by.** An independent review of 5b42e6e.

**Cause.** At its quota etcd refuses every write until somebody ends its alarm, and an election is a write.

**Fix.** Restores are no longer provisional. A candidate that finds etcd full compacts it, defragments each member and ends the alarm.

**Tests.** `api/full_stores.rs`: `an_etcd_that_has_reached_its_quota_is_given_room_again`.

**Cost.** A member serves nothing while it is defragmented.

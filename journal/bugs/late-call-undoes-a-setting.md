# A late copy of a call undid a later one

**Found by.** An independent test of the connectors.

**How it showed.** A proxy delivered a first try after its sender had ended. That brought an old calculator back, retired a circuit that was in use again, or turned spans off.

**Cause.** Only `cancel`, `retry` and `skip` named the state that they meant.

**Fix.** Each try names a moment from `GET /v1/seen`, and is refused if its setting has changed since. A moment holds for one term, so nothing is stored.

**Also tried, or left.** Naming the setting's value would not do: spans can be on again when the late `off` arrives.

**Cost.** One more call for each such change. These clients need this version's service for it.

**Tests.** `a_try_that_arrives_late_changes_no_setting`.

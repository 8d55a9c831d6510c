# Some seeds of the simulator did not replay

**How it showed.** Two of 4,251 seeds took either of two courses, such as 114351592821 under `powers`.

**Found by.** An earlier independent review saw it, and an independent review of 5b42e6e found the seeds.

**Cause.** The intake dropped stale uploads in the order of a `HashMap`.

**Fix.** It is a `BTreeMap`.

**Test.** `a_seed_in_which_several_uploads_expire_at_once_replays`, among the simulator's tests.

# A worker kept a witness after its job had ended

**How it showed.** After a change of leader, slices stayed on its disk.

**Found by.** An independent review of 5b42e6e.

**Cause.** A new leader releases only the runs that a hello lists. That left out runs of which the worker had only slices, and a long list was cut short.

**Fix.** One entry of each run comes first in the hello. Slices that came inside orders, and wait in memory, are dropped with their session.

**Tests.** `a_run_of_which_only_a_slice_is_left_…` in the worker's `core.rs`.

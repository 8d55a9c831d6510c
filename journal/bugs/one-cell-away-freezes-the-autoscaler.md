# One cell with no leader froze the autoscaler

**Found by** an independent test of the operator's tools.

**How it showed.** Cell 1's etcd was down, and a machine died. Healthy cell 0 then had no worker for 100 s.

**Cause.** Once a machine was draining, each reading needed `POST /v1/drains`, which fails while any cell is away. The capacity that had been read was thrown away.

**Fix.** A drain that fails now only means that no machine is known to be idle. The autoscaler still starts machines.

**Cost.** While a cell is away, no sound machine is stopped.

**Test.** `a_machine_is_started_beside_a_draining_one_while_a_cell_is_away` in `cli/tests/operator/autoscale.rs`.

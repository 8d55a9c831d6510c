# A restarted autoscaler forgot a rented machine

**Found by** an independent test of the operator's tools.

**How it showed.** The autoscaler was restarted during a slow `--start`. The next one ran `--stop` and dropped the machine from its record. The first command then rented it.

**Cause.** A command outlives its autoscaler on purpose, but nothing told the next autoscaler of it.

**Fix.** Each command runs under a shell that holds a lock on `command.pid` in the machine's folder, and writes its process group there. The next command for that machine waits for the lock, and kills that group at `--timeout`. The lock shows that the id is still that command's.
Killing commands when the autoscaler ends would not cover SIGKILL.

**Cost.** One more shell for each command. Commands of an earlier version hold no lock.

**Test.** `no_start_of_an_earlier_autoscaler_outlives_its_machines_stop` in `cli/tests/operator/autoscale.rs`.

# Coordinators served a new deployment that had taken the place of theirs

**Found by.** An independent tester of the operator's commands.

**How it showed.** Both stores were lost and started empty. Two coordinators refused them, but a third had a fresh disk, and founded a deployment. The two then served it, and batch 0 was published again with another statement.

**Cause.** A coordinator refused only stores that were still empty, and otherwise compared only marks of one deployment.

**Fix.** The records say when a deployment was founded, and a coordinator remembers when it saw each mark. A mark of another deployment at the same address is news if it is the earlier, so it raises the usual alarm. A restore excuses it. The times keep a machine that moves to an older deployment from stopping that one, since two buckets can have one address on two networks.

The same tester then broke this in three ways. The founder answered before the others had looked, so it now holds its answers as after a cold start. Empty stores at a new address were not covered, so a coordinator that refuses them remembers its mark for that address too. And a file of format 6, which has no times, raised a false alarm, so its marks count only for their own deployment.

That left a standby that was never elected on the empty stores, if those had a new address. But a service keeps its receipt key when it moves. So a coordinator now notes each mark under that key as well as under the address, and a later deployment is refused if it shares either. A machine that is given to another service gets another key, and raises no alarm.

Reading that fix showed one more case. If every coordinator had lost its disk too, returning workers and clients said nothing, since a token could be checked only by its own deployment. A token now also names its deployment and its time, so it counts by the same rule.
An independent review showed that any worker of one service could then stop a second that shared its key. So such a token counts only until the new deployment has its first circuit or batch. Workers return before that, and a client shows its token with the call that would register.

**The root cause.** Two cases outlasted all those fixes. A worker or a client that returned after the first circuit was not heard, and a standby did not know a new address if an earlier version had last written its `--seen-marks`.
We had written that no fix exists, since a second service gives the same inputs. That was the wrong conclusion: an input was missing. Only the operator knows whether empty stores are new or lost.
So a coordinator now founds a deployment only with `--found` or `SHARDPROOF_FOUND=true`. A metadata store that has a head and no record, beside a bucket with no mark, needs the flag too. It may be a founding that was cut short, but it may also be a snapshot from the first day.

| option | why not |
|---|---|
| Let `configure` leave a file that allows one founding | Coordinators get that folder read-only, from a Secret or a copy, so nobody could use the file up. |
| Refuse to start with `--found` on stores that have a deployment, so that it cannot be left on | All members of a new group start with the same options, and a supervisor restarts a process with the same ones. Only the first would start. |
| A command of its own, which founds and exits | It would need a job or a hook in each way of deploying. The flag needs a variable. |

The witnesses stay, for an operator who leaves the flag on. With the flag on, the two cases remain.

**The deploy files kept it on.** Helm and Compose held the variable until the operator ran a second command, and `helm rollback` to the first revision brought it back. So the third option won after all.
We had rejected it on a wrong guess: it needs no job or hook. A coordinator that refuses empty stores resigns between its tries, so `shardproof found` can run beside it, through `kubectl exec` or `docker compose exec`, with its variables and its volume.
A Helm hook would have been worse, since it runs at each new install and cannot mount the volume of the embedded stores. No deploy file can now found anything. `tests/packaging` gives the files their former settings, and requires each coordinator to refuse its stores until the command has run.

**Tests.** The store's `tests/sealed/founding.rs`, and `a_coordinator_that_has_lost_everything_founds_no_second_deployment` in `api/wrong_stores.rs`.

**Cost.** A first start needs the flag. A new deployment on etcd gives its first answer three seconds later. To start afresh at the same address or with the same receipt key, run `restore --accept-loss`. Deleting every `--seen-marks` is no longer enough, since a worker of the earlier deployment can stop the new one before its first circuit. Tokens have 176 digits in place of 96, and a leader of the earlier version passes over them.

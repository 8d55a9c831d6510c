# A second start cleared the folder under a store's member

**Found by.** An independent test of suspected losses, on real processes.

**How it showed.** `garage-node` was run again while a node was catching up. It deleted that node's data, and the first script then waited for good.

**Cause.** The script waited ten seconds for its port, and then went on. `etcd-member` also deleted folders before it knew that it was alone.

**Fix.** Both lock the folder first. One child holds the lock and dies with the script, since helpers that outlive a killed script would keep the next start out.

**Cost.** Both scripts need `flock`, which comes with `setpriv`.

**Tests.** `a_second_start_leaves_the_folder_of_the_first_alone`, in the lab's `stores/operations.rs`.

# A Garage that was catching up could outlive its script

**How it showed.** Once, on a busy machine, `a_start_before_the_founding_costs_neither_syncs_nor_blobs` killed `garage-node` and started it again. The new server found its port taken, and stopped.

**Cause.** While a node catches up, its server is a child that the kernel kills when the script dies. We see two ways for it to keep the port, and could not tell which it was. It may not have finished dying. Or the script died before the child had asked for that signal.

**Fix.** The child checks its parent after asking. The script waits up to ten seconds for its port before it touches the folder.

**Test.** That test is unchanged. None forces either order.

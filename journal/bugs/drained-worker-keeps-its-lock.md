# A worker that had drained could still hold its folder

**Found by.** The author, while running the gateway's tests on a very busy machine.

**How it showed.** Once, `a_worker_drains_and_comes_back_…` failed: the second worker, in the same process, was told that another was using the folder.

**Cause.** The lock ended only when its file was closed everywhere. A thread that had sent its result could still have it, and so could a child that another test had forked and that had yet to start its program. Which of the two it was is not known.

**Fix.** A worker unlocks its folder before it returns.

**Test.** That one. It showed the bug only by chance.

**Cost.** None.

# Small witnesses held the leader's slicer, or took gigabytes in it

**How it showed.** Sixteen witnesses of 140 bytes kept another tenant's from being acknowledged for over 90 s. With another circuit they took 3.9 GB.

**Found by.** An independent review of 5b42e6e.

**Cause.** A chunk could take minutes, and each upload had its own place in the queue for threads. What a witness carries from chunk to chunk was counted nowhere.

**Fix.** [The price](one-job-kills-every-leader.md) bounds a chunk. A tenant has at most two thirds of the threads, one place in the queue for them, and 512 MiB for what its witnesses carry. That is measured as it grows, because a cut key does not say it.
Taking turns alone was not enough: chunks that wait for each other hold their threads, so another tenant waited for one of them at each of its own.

**Test.** The coordinator's `slicing` tests.

**Cost.** A witness that carries more, such as one that reads two million different entries of a table, must be sliced in the client.

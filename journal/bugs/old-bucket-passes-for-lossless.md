# A restore from an old bucket told followers of no fork

**Found by.** An independent reading of what the manual admits.

**How it showed.** etcd was lost, and the bucket was an old copy. `restore` ran on a machine that remembered nothing. Followers of proofs went on into another history.

**Cause.** A restore counted as lossless if the bucket's latest mark was whole. That is true of any copy.

**Fix.** Followers are told of a fork unless the machine's `--seen-marks` has one of the bucket's last 64 marks. The slack is for a leader that was killed before it saved its last few. Such a restore still excuses no observer.

**Cost.** After a plain loss of etcd, a restore on a machine with no recent file now stops followers, though nothing was lost. A file that was put back with the bucket still vouches for it.

**Tests.** `followers_hear_of_a_fork_if_nobody_can_vouch_that_the_bucket_is_the_latest`.

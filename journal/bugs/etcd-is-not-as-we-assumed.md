# Four wrong assumptions about etcd, and two about S3

**Found by.** A comparison of our client with etcd's source and with Amazon's manual. Field numbers, the fence, the comparison of absent keys and the limits on transactions all agreed. None of what follows lost data.

## Not every etcd from 3.4 works

Every read of ours is a transaction. Before 3.4.20 and 3.5.7 a full etcd refuses those, so `make_room` fails at its first call. On a filled 3.4.16 nobody led in 40 s, against 1 s on 3.5.16. And 3.5.0 to 3.5.4 can panic when a read-only transaction is cancelled, as `Members::any` does with each attempt that loses.

**Fix.** The manual asks for 3.4.23 or 3.5.7, and `doctor` asks each member for its version.

**Not chosen.** Plain ranges in place of transactions would suit those releases, at the price of a second way to read. Refusing to lead would turn an upgrade of Shardproof into an outage, on an etcd that has served so far.

## A full etcd was shrunk too early

A compaction answers at once, and deletes in the background. `make_room` then defragmented, and so copied history that was still there: 35 MB shrank to 19, with 1 MB live. Our test only raised the alarm, and never filled etcd.

**Fix.** The compaction is `physical`, and goes to each member before its defragmentation. One such call is not enough, since it waits only for the member that was asked. The others answer that the revision is compacted already, but they too wait first.

## Notices were not ordered

`post` and `bid` were plain puts, and each is sent to a second member after 250 ms. The attempt that lost could land after a newer notice. Registers are checked by their digest and posted again. The roll call's notices are not, so a late "nothing is owed" could have cancelled a later cold start's hearing.

**Fix.** A notice is read first, and written only over that revision. Any attempt is then void once another write has applied. It costs one read for each notice, and none is on a job's path.

| not chosen | why |
|---|---|
| Count posts under the term's fence, as commits are | A standby has no term, and posts would queue behind commits. |
| A counter in each notice | Several coordinators write the same notice, and the previous release's standbys must read it. |

The leader also wrote the roll call's notices as bids, which no term fences. They are now posts, so a leader that wakes from a pause can clear nothing.

## S3

**The limit of 5 GiB was stated and not checked,** and S3's refusal counted as an outage, to be tried again. A larger blob is now refused before it is sent, and gets no URL. `EntityTooLarge` from a store with a lower limit is final too. The manual said that the limit bounds a circuit's file. It does not, since that is stored in parts of 8 MiB.

**A versioned bucket keeps a marker for each deleted mark,** and listings must pass them. The manual now asks to expire those too.

## Tests

`an_etcd_that_its_history_has_filled_shrinks_to_its_records`, `the_checkup_names_a_member_that_is_too_old` and `a_notice_that_arrives_again_much_later_replaces_no_newer_one` are in the lab's `stores`. `a_blob_that_is_too_large_for_s3_is_refused_for_good` uses a mock.

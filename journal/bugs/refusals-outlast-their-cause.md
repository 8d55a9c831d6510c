# A refused registration stayed refused, and broken uploads kept the first batch out

**How it showed.** After a refusal for want of quota, `register` repeated it until the coordinator restarted. Sixteen broken uploads kept the first unpublished batch out for ten minutes.

**Found by.** An independent review of 5b42e6e.

**Cause.** The client read the old refusal, and did not send the file again. The spool of an upload that had ended kept its place until it expired, and later batches could take every place.

**Fix.** The client sends the file again after a `forbidden` that is not its own. An upload's spool goes within a second of its end, and the first unpublished batch has places of its own.

**Test.** `a_refusal_for_want_of_room_does_not_outlast_its_cause` and `files_that_are_part_way_in_do_not_keep_the_first_batch_out`, in the API tests.

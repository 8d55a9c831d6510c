# A store of format 6 that had lost a record was not taken over

**Found by.** An independent review.

**How it showed.** The earlier version led on such a store, and refused only the calls that needed the record. After the upgrade nobody led. If the record was a verdict and was given up, `/v1/verdicts` answered 503 from then on. If it was the last verdict, the feed seemed to end before it.

**Cause.** The takeover asked that format 6's inventory and digest both hold, and its marks have nothing to mend from. The feed took any gap for damage, and saw none at its end.

**Fix.** The takeover names the lost or old records by the same sums as format 6 did, and keeps them with empty values. It also keeps what those values must add up to. So the latest values can still be put back, by hand or from a backup, and older ones are not believed. If the sum cannot vouch for a backup's value, `restore` names a loss, and with `--accept-loss` takes that value if it is a verdict, a revocation or a receipt, which never change: an independent tester found that it dropped them. [Other values are given up](restore-revives-a-replaced-job.md). A store in which format 6 could not name them is still refused, as it was then. The feed stops at each verdict that is lost, and passes over one that a restore has given up.

**A loss that was none.** One sum vouches for all lost values together. Once one of them was written again it could vouch for none, and `restore` named a loss even for a verdict that the backup had. The takeover now also keeps how many values the sum covers. A backup's value of a record that is written once is a loss only if the sum covers just such records, and denies them.

**Tests.** `store/tests/sealed/`: `a_store_of_format_6_that_has_lost_a_record_is_taken_over` and `a_backup_mends_one_of_two_records_that_format_6_had_lost_with_no_loss`. `api/mending.rs`: `the_feed_stops_at_a_lost_verdict_until_it_is_given_up_and_its_ban_stays`.

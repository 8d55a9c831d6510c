# A service that was founded again on a new bucket ignored its former clients

**Found by.** A check of our argument that [this had no fix](../what-no-store-can-tell.md).

**How it showed.** Coordinators kept `--found`, lost their disks with both stores, and were given a bucket at a new address. After the first batch, no former client could stop them.

**Cause.** We had argued that a second service with the same receipt key looks the same. It does not: it cannot serve at the first one's URLs.

**Fix.** A token also stands for its leader's `--advertise`. It counts for good if any coordinator on the roll has that URL. A loopback URL goes with the host's name. At first a single coordinator's did too, and an independent test found that its new machine was not stopped.

**Cost.** A token is 16 digits longer. Each coordinator reads the roll from etcd once a second, in each cell.

**The root cause.** With a new URL as well, it still served. Each fix had added a guess, so that two services could share a key. [They no longer may](../which-service.md), and tokens name no address or URL.

**Tests.** `so_it_does_if_the_bucket_has_a_new_address`, `a_late_witness_stops_a_service_that_was_founded_again`, `a_late_client_of_any_cell_stops_a_service_that_was_founded_again` and `a_late_worker_stops_all_of_its_cells`.

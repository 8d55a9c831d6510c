# A service that was founded again ignored its former clients

**Found by.** An independent reading of what the manual admits.

**How it showed.** A coordinator kept `--found`, and lost its disk with both stores. It founded a new deployment. Once that had one batch, no worker or client of the former one could stop it, and numbers were used twice.

**Cause.** Two services may share a receipt key, and a worker of one must not stop the other. A token did not show whether its deployment could still be alive.

**Fix.** A token now names the bucket's address under its MAC. A bucket has one owner. So an earlier deployment with the same key and address has been replaced, and its token counts for good. A standby with `--found` also looks for the founder's mark five times a second. The flag was already spent once that mark was seen, but no test showed it.

Our first try took a folder's path for an address. An independent test then had one single coordinator's worker stop another that had the same `--dir`. So a folder now goes with the host's name and `--advertise`, and a loopback address with the host's name.

**Cost.** A token is 16 digits longer. To start afresh at the same address with the same key, run `restore --accept-loss`. [A new address is covered since](founded-again-at-a-new-address.md), and [the keys have replaced both guesses](../which-service.md).

**Tests.** `a_late_client_stops_a_service_that_was_founded_again_and_is_in_use` and `a_standby_that_keeps_found_founds_nothing_again_running_or_restarted`.

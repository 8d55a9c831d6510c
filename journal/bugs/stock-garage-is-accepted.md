# A service could be founded on a stock Garage

**Found by.** An independent reading of what the manual admits.

**How it showed.** Only `doctor` and the manual warned that it can lose an acknowledged blob.

**Cause.** Nothing else asked which Garage it is.

**Fix.** Founding, and restoring a backup into an empty bucket, now refuse an endpoint that answers an unsigned request in a stock Garage's words. Every release of our patch has changed those words, so no upgrade from our Garage is refused.

That left a service that already lived on a stock Garage, and went on acknowledging there. So a coordinator now asks too, once the bucket first answers it, and stands for no election while the answer is a stock Garage's. It says why in its log and at `/readyz`, and asks again twice a second. `backup` does not ask, so no data is locked in.

**Cost.** Such a service has no upgraded leader until its nodes run our build. Each coordinator's start sends one more request to each endpoint, and waits up to 0.3 s for each that is silent while another has answered.

This guards against a wrong installation, and proves nothing. A node that is silent at that moment, or is replaced later, is seen only by `doctor` or at a coordinator's next start.

**Tests.** `no_service_is_founded_on_a_stock_garage` and `nobody_leads_a_service_that_is_on_one_until_it_is_patched_and_a_backup_still_works`, with a proxy that says those words.

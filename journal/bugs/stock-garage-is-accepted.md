# A service could be founded on a stock Garage

**Found by.** An independent reading of what the manual admits.

**How it showed.** Only `doctor` and the manual warned that it can lose an acknowledged blob.

**Cause.** Nothing else asked which Garage it is.

**Fix.** Founding, and restoring a backup into an empty bucket, now refuse an endpoint that answers an unsigned request in a stock Garage's words. Every release of our patch has changed those words, so no upgrade is refused.

**Cost.** A service that already lives on a stock Garage still opens, since refusing it would lock its data in. An endpoint that is silent for two seconds passes.

**Tests.** `no_service_is_founded_on_a_stock_garage`, with a proxy that says those words.

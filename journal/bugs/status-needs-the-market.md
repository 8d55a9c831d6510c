# `stake status` failed while the market was down

**Found by.** A reading of the code.

**How it showed.** With `--market-url` or `SHARDPROOF_MARKET_URL` set and the market down, the command exited with 2. The owner saw neither the standing nor the pay, though the contract knows both.

**Cause.** Only the market knows what is earned but not yet posted, and a failure to get that one figure ended the command.

**Fix.** The command warns, and leaves out `earned`, as it does with no market URL. A contract of the first version keeps only roots, so there it still fails unless the URL is left out.

**Cost.** A script that gives a market URL can now get `null` for `earned`.

**Tests.** `an_owner_collects_though_the_market_is_gone`.

# One standby's old tenants file signed the dashboard out

**Found by** an independent test of the dashboard, in Chromium.

**How it showed.** The page called a sound token wrong and stopped, while the commands worked with the same addresses.

**Cause.** It believed the first coordinator that refused the token.

**Fix.** It signs out only if all that answer refuse it. A wrong token now costs one call to each coordinator.

**Test.** `passesAStandbyThatLacksTheToken` in `tests/dashboard/browse.mjs`.

# A click on a span's verdict froze the dashboard

**Found by** an independent test of the dashboard, in Chromium.

**How it showed.** Every panel stood still until "Follow live" was clicked.

**Cause.** The page asked for the tenant `NAME.spans`, which the API refuses. Any chosen job that could not be read failed each refresh.

**Fix.** It asks with `spans=true`. If the chosen job is gone, it follows the live work again. This costs nothing.

**Test.** `followsARestore` in `tests/dashboard/browse.mjs`.

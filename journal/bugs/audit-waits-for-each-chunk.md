# An audit waited 20 s for each damaged chunk

**How it showed.** A whole witness gave read errors. Its run's audit took 20 s for each chunk in turn, so its verdicts and its tenant's other audits were minutes late. The independent check of the promises found it, under P50, P54 and P117.

**Cause.** A read that keeps being cut counts as damage only after 20 s. Each slice had its own clock, and an audit stops at the first slice that may only be out of reach.

**Fix.** Once one part of a witness is believed damaged, a cut read of any of its packs is believed at once, if the store serves other blobs. That lapses 10 s after the last such read. Spares keep their own clocks.
A passing cut of a sound pack of that witness can now count as a loss. That convicts nobody, but can leave work `unchecked`.

| option | why not |
|---|---|
| Read every slice when an audit stalls, so that the clocks run together | Each try would read the whole witness from a failing store. A pass that took over 10 s would reset every clock. |
| Let the audit take any failure for a loss, after the first | An outage would then free a liar. |

**Test.** It went with the shared wait, when [errors stopped counting as a loss](errors-pass-for-a-loss.md).

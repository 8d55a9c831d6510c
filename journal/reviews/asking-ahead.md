# A review of asking ahead

Somebody who wrote none of it read [the two changes to blame](../spoiled-jobs.md#asking-ahead), and ran 567ae7e4. They found no false conviction, escaped spoiler, paid liar, hang or unrecorded second challenge.

- All 118 proofs verified, through 11 kills of the leader. Sixteen scripted liars, six of them at `open`, were all convicted and forfeited their runs. In eight cases the leader died just after the proof had failed.
- Wires that were asked ahead and not needed get no `accepted` note, so they are unpaid and give no claim. That was about 1% of honest work in those runs. The manual now lists it.
- The far layout after a cold start is untouched, so its known issue is back. None of 42 fresh seeds showed it, and the worst took 1.94 clean jobs.
- Both tests that 567ae7e4 replaced were wrong, and the new ones are as strict.

Cancels, spans, cells and restores were not tried with it.

Separately, four Noir programs in three layouts each got the same verifying keys from ef156e3f as from 507f417b, after the changes to gnark's rows.

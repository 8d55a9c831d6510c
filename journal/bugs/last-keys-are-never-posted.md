# A busy fleet of over 400 keys had its last keys left out of every post

**Found by.** A reading of the code, made to write the first test of a post in parts.

**How it showed.** A market on anvil had 450 staked keys, which all kept earning. Its second post left the last key at zero, as the first had.

**Cause.** A post takes the lowest 400 keys whose sums have risen, and the rest is then due at once. But the same 400 had risen again by then. So the others were never paid while the fleet was busy, and the market posted without pause, whatever `--pay-every` said.

**Fix.** The market remembers the first key that did not fit. The next post begins there, and the round ends with the last key.

**Cost.** None. A market that restarts between two parts begins again at its next `--pay-every`.

**Tests.** `a_busy_fleet_that_needs_two_posts_gets_two_and_every_key_is_paid`. It also rebuilds lost books from such a post, and checks each sum.

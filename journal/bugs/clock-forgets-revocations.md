# A wrong clock made the leader forget revoked tickets

**Found by.** An independent review of the coordinator.

**How it showed.** A coordinator began its term with its clock a month ahead. The clock was put right at once. The next revocation deleted all earlier ones, and those workers were let in again.

**Cause.** A revocation was dropped a week after its ticket had expired, by the term's clock, which is read once. The gateway judges tickets by the live clock.

**Fix.** The latest 4,096 revocations are always kept. Beyond those, the one that expired first is dropped as before, but its expiry is first recorded under an address that spells a text, and every ticket that expires no later is refused. So the clock only decides when a record goes.
That was the zero address at first. An independent review showed that a stray revocation of it, which earlier versions took, would lock the whole fleet out.

**Tests.** `a_revocation_replaces_an_earlier_one_and_is_kept_whatever_the_clock_says`, which used to expect the deletion, and the next two, in the coordinator's `ledger.rs`.

**Cost.** 4,096 small records stay for good. With more than that and a clock that is far ahead, other workers' tickets that expire before the dropped one are refused too, until the market issues later ones.

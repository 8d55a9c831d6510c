# A passing store fault voided 512 bans

**Found by.** An independent test of suspected losses, on real processes.

**How it showed.** Both copies of a page of verdicts gave errors around an election. A convict that dialled after the fault was let in, and answered 282 requests.

**Cause.** [Errors counted as a loss](errors-pass-for-a-loss.md). A lost page was never read again, and [the filter of convicts](slow-page-of-verdicts.md) guarded only unread pages.

**Fix.** The filter stays in force for a lost page, until a restore gives that page up. The page is read again every ten seconds. No filter is made while a page is lost, since it would lack that page's convicts.

**Cost.** While a page is lost, the honest workers whom the filter mistakes wait: 1% at 5,000 verdicts. If there is no filter yet, as just after an upgrade from format 7, all wait. Giving the page up still ends its bans, since nothing else names its convicts.

**Tests.** `a_page_that_is_lost_lifts_no_ban_and_is_read_when_it_comes_back`, in the lab's `marks/verdict_pages.rs`.

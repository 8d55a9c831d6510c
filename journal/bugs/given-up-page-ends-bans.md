# Giving up a page of verdicts ended its bans

**Found by.** An independent reading of what the manual admits.

**How it showed.** `restore --accept-loss` let the 512 convicts of a lost page in again. While a page was unreadable, a Bloom filter kept out a fifth of honest workers at 20,000 verdicts.

**Cause.** Only the page named its convicts.

**Fix.** The record `convicts/PAGE` lists their addresses. It is committed with the page's count, or when a leader first reads an older page. The filter is no longer written, and is read only for pages with no list. A filter for each page would be smaller, but could not ban.

**Cost.** 20 bytes of metadata for each verdict, for good. A page that no leader of this version has ever read has no list. Workers wait for it as before, and giving it up still ends its bans.

**Tests.** `a_page_that_is_given_up_keeps_its_bans` and `forty_unread_pages_keep_no_honest_worker_out`. The lab's `verdict_pages` tests now expect a convict to be refused as banned, where it was told to wait.

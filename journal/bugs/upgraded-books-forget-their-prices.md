# Upgraded books posted the wrong price for their old receipts

**Found by.** An independent test of the market's books.

**How it showed.** Books of dd873cc had counted work at 10 gwei, and were put back when the price was 5. They paid rightly. Then they were lost. The rebuilt books counted that work at 5, and the difference came out of later pay.

**Cause.** Those books keep only each worker's sum. The upgrade gave all their receipts the contract's last price, even where that did not give the sums, and the next post recorded it. Books that had had several prices went wrong in the same way.

**Options.** Only the last was built.

| option | why not, or why |
|---|---|
| Post each worker's difference | It costs gas in every post. A `--paid` file that was dropped before the upgrade, and given again for a rebuild, is set off twice. |
| Post the old sums, in place of their receipts | A sum names no run, so the claim for a receipt that the service has lost would stand too. |
| Read the old posts | Few nodes keep old states, and many limit logs. |
| **Work the prices out** | Each file of receipts had one price, and the books have every sheet. That gives an equation for each worker and sheet. |

**Fix.** The upgrade walks back from the sums through the sheets, and allows one change of price between two of them. It tries the receipts with `--paid` set off, and then whole. The sums stay as they are, so a wrong guess cannot change the pay of these books.
If no prices fit, it takes those of any later post that the books lack.

**Cost.** Up to a few seconds, once.

**What cannot be fixed.** If dd873cc's books are lost before this version has posted from them, nothing records their earlier prices. Nor do they tell two changes between two posts apart.

**Tests.** `books_that_had_only_sums_are_rebuilt_at_the_prices_that_those_had`. `a_post_that_the_books_lack_prices_only_what_they_have_not_posted_themselves` had demanded the wrong price, and now demands the true one.

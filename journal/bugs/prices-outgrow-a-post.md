# The history of prices outgrew a post

**Found by.** An independent test of the market.

**How it showed.** With 16 cells, a post had 132 KB after 86 changes of price. Nodes refused it, and nobody was paid again.

**Cause.** Our [fix of old books](old-books-reprice-paid-work.md) added 96 bytes for each cell and change, with no bound.

**Fix.** A row now has about 7 bytes, and a post at most 6,000 rows. Beyond that it says that the oldest prices are forgotten. Books that would need one of those are not rebuilt, and the market asks for a later backup. Earlier posts are still read.

Each post could have only the new rows, and name the post before. A rebuild would then need a node that has the blocks of them all.

**Cost.** Earlier versions cannot rebuild books from a new post.

**Tests.** `no_number_of_prices_makes_a_post_too_long_and_earlier_posts_are_still_read`.

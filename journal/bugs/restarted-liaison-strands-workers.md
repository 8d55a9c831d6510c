# A liaison that started again could strand lent workers

**Found by.** A review of the cells, by reading. It has not been shown on real processes.

**Cause.** A worker that is being lent is marked as leaving, and gets no chunks. Only the liaison that marked it cleared the mark. A term's first read of its own notices can fail slowly, after lending has begun, and the liaison then starts again with no memory of those workers.

**Fix.** A liaison's first round clears every such mark. It costs one pass over the workers.

**Test.** `a_liaison_that_starts_again_calls_off_the_moves_of_the_one_before`.

# Unread answers, and one large slice, took more than a tenant's allowance

**How it showed.** A refusal quoted 16 MiB of JSON as 112 MiB, and kept it until it was read. One slice of 512 MiB took a gigabyte.

**Found by.** An independent review of 5b42e6e.

**Cause.** Answers in JSON were outside the allowance. A slice that was larger than the allowance was charged the allowance.

**Fix.** A message is cut at 4 KiB. A large answer in JSON counts against its caller until it is read, and a page of proofs ends after 2^17 public inputs. Operators and markets no longer share an allowance.
A slice has at most 120 MiB, and circuits are cut so that it does.

**Test.** `a_refusal_quotes_little_of_what_was_sent` and `a_chunk_that_is_too_dear_is_cut_smaller` in the API tests, and `answers_count_against_their_own_caller_until_they_are_read` in `intake/allowance.rs`.

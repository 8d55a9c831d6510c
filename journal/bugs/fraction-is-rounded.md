# An input that was a fraction was rounded, and proved

**Found by.** An independent test of the clients.

**How it showed.** `4503599627370497.5` was published as an integer.

**Cause.** The test for a fraction came after parsing to a double.

**Fix.** The double's digits must be those that were written.

**Cost.** None.

**Tests.** `the_first_wrong_input_is_named_with_its_signal`.

# Python rounded a fraction in an input file

**Found by.** An independent test of the clients.

**How it showed.** `4503599627370497.5` in a file was proved as an integer, though [the service refuses it](fraction-is-rounded.md).

**Cause.** The package parsed the file into doubles, and sent those.

**Fix.** It sends the file's own text, as the other clients do.

**Cost.** A file's white space travels too, and counts towards the limit of a call.

**Test.** `python_sends_the_numbers_of_a_file_as_they_are_written`.

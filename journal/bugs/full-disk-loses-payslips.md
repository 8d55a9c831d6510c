# A disk that was briefly full cost a worker its payslips

**Found by.** An independent test of the fleet.

**How it showed.** With room again, and after a restart, `earnings` had two payslips of three, and called the paid run awaited.

**Cause.** The worker dropped mail that it could not write, and the next mail moved its place in the feed past it. Nothing was synced, so a power cut could do the same.

**Fix.** A thread writes the record. It keeps up to 64 MiB that the disk does not take, and replaces the files of the place and the awaited runs only once all earlier lines are synced.

**Cost.** A thread, and up to three syncs a second that no answer waits for.

**Tests.** `payslips_that_could_not_be_written_at_first_are_not_lost`. No test cuts the power.

# Python and TypeScript registered with other options than were asked for

**How it showed.** A registration of the file was under way. A second one, for another scheme or chunk size, returned the first one's circuit as its own.

**Found by.** An independent tester of the clients.

**Cause.** The service answers with the registration under way, and these two clients waited for it and compared nothing.

**Fix.** If what they waited for differs from their options, they send the file again. The service then cuts it anew, refuses the scheme, or says that this is the cut that it would make.

**Test.** `check_registering` in `crates/service/cli/tests/clients/faults.rs`.

**Cost.** A file is sent twice if the service cuts it smaller than was asked.

# JSON inputs overflowed a coordinator's stack

**Found by.** The API's tests, in a development build.

**How it showed.** The coordinator aborted when a batch came as inputs. We never saw it in a release build.

**Cause.** The calculation is a large future, and lay on the stack of its callers.

**Fix.** It is boxed, which costs one allocation for each batch.

**Test.** `every_operation_succeeds_as_documented` failed in that build before.

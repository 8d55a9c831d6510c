# Answers about uploads were stale

**How it showed.** A deposed leader listed and took slices beside its successor. A coordinator that led again listed only what it knew in its first term.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** These calls did not confirm the term, and what a coordinator knew of an upload outlived its term.

**Fix.** The term is confirmed after slices are stored or listed, and before the answer. What is known of an upload belongs to one term.

**Test.** `only_the_leader_tells_of_an_upload_and_it_knows_what_others_stored`, in the API tests.

**Cost.** One round trip to the metadata store for each call that stores or lists slices. Proving does not wait for it.

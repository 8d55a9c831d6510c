# The clients gave up too soon, spun, or missed a restore

**Found by.** Independent tests that played a rollup team, and of the connectors.

**How it showed.** There were five bugs.

1. Python and TypeScript gave a long upload up at its first break, if a call had failed before it.
2. Of eight `submit` commands for one batch, some exited with "upload is not open".
3. `proof` asked again at once, for ever, if it did not know the state.
4. `proofs` went on in a new history if a restore outlasted its patience.
5. In TypeScript, a Buffer failed a true batch.

**Cause.**

1. The time in which the upload moved used up the patience.
2. Senders pushed out each other's empty uploads, and each opened only four, with no pause.
3. It listed the final states.
4. The history was kept only within one call.
5. `JSON.stringify` calls `toJSON` before our conversion.

**Fix.**

1. After a break, asking how far the upload came has its own patience.
2. Further openings wait longer and longer, within the patience.
3. It lists the live states.
4. The client keeps the history.
5. The conversion reads the value itself, and takes any typed array.

**Cost.** An upload can wait twice the patience for a service that is down.

**Tests.** `check_going_on` in `clients/faults.rs`, `a_sender_that_is_pushed_out_again_and_again_goes_on`, and the TypeScript tenant's inputs.

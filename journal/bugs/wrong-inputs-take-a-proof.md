# Wrong inputs were published with an earlier proof

**Found by.** An independent test of the clients.

**How it showed.** Inputs that give 81 were published as 14, since an earlier batch had that statement. With no public value, any inputs that failed the calculator were published.

**Cause.** A known statement needs no witness. But these inputs had not given the statement: it was only stated, or was a stand-in with no values.

**Fix.** Such a call takes no proof until its inputs are calculated. Nor does `retry` of a job whose calculator failed. A client that calculates for itself says `uncalculated`.

**Cost.** Stated inputs are calculated even if their statement is proved. `POST /v1/uploads` has a new optional field.

**Tests.** The first two in `lots/leaders_part.rs`.

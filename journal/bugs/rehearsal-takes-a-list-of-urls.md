# One call to a rehearsal made the commands refuse production

**Found by.** [The review of identity and restores](../reviews/restores.md), before any release had it.

**How it showed.** The commands had the URLs of two regions, A and B. We rehearsed a restore in B, and submitted one batch there with `--url B`. From then on every command with `--url A,B` and that cache exited with `wrong_service`, without making a call. It did so with A sound and the rehearsal deleted, and again after a real `restore --replace` in B. So a drill broke the recovery that it was to prepare.

**Cause.** The cache had [a file for each URL](client-moves-to-another-service.md). B's kept the rehearsal's id, and a list whose files disagreed was refused.

**Fix.** The list has a file too, which the first answer writes. If that is there, the URLs' files are not read. The service still checks each call, so the list cannot move to the rehearsal.

| option | why not |
|---|---|
| Keep no rehearsal's id | The client would have to be told which ids those are. A drill's commands could then move to production in silence. |
| On a disagreement, take the first URL's | That guesses, in the one case where the cache knows that the list is wrong. |

**What is left.** `--url B` alone is refused once B has real stores, or a second rehearsal's, until the file that the error names is removed. The client cannot tell a drill's script from production's. A list that is first used after the drill is refused likewise.

**Test.** `a_rehearsal_at_one_of_its_urls_does_not_take_a_list_from_production`.

# A restore that was killed and run again unbanned a convict

**Found by.** An independent review of the operator's commands.

**How it showed.** `restore --accept-loss` had to give up a verdict, and was killed between two commits. The second run named no loss. The convict connected again, and the next verdict took its number.

**Cause.** The restore first mended the store, which deleted the unreadable record. Only a later commit wrote the record that keeps the ban. The second run found a sound store, and so nothing to make up for. By reading, it could likewise skip catching up with the archive.

**Fix.** If anything is lost, all that the restore writes is part of the mending, whose last write is the head. A second try finds either all of it, or a store that is still damaged.

**Test.** `store/tests/sealed/`: `what_makes_up_for_a_loss_is_written_wherever_the_first_try_is_killed`.

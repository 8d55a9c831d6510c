# A restore that caught up with the archive checked none of it

**Found by.** A reading of why such a restore wrote no list of convicts.

**How it showed.** The metadata store and the marks were lost, and so was one archived batch. After `restore --accept-loss`, each backup exited with 1 for that batch. After the same restore, one unreadable page of verdicts kept every worker out.

**Cause.** The restore checked the blobs of the records that it had found, and only then moved those records past the archive.

**Fix.** It checks again what the moved records name, so each loss is listed and noted as given up. Every restore also lists the convicts of each page that has no list and can be read.

A page that nobody has been able to read since format 7 still keeps all workers waiting. Nothing else names its convicts, so to admit one worker is to admit them.

**Cost.** Such a restore reads the archive once more.

**Tests.** `what_a_restore_from_the_archive_alone_gave_up_fails_no_backup_either` and `a_restore_from_the_archive_alone_lists_the_convicts_of_each_page`.

# Any user of the machine could read the witnesses in the embedded store

**How it showed.** The folder of blobs had mode 0755, and its files 0644.

**Found by.** An independent review of 5b42e6e.

**Cause.** It was made with the process's umask.

**Fix.** The folder of blobs is set to 0700 whenever it is opened, and the spool is made so.

**Test.** `no_other_user_of_the_machine_reads_a_witness`, in the API tests.

**Cost.** A backup must be made by the coordinator's user, or by root.

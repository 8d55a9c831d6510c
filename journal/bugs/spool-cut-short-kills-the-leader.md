# A spool that was cut short killed the leader

**How it showed.** Truncating a circuit's or a witness's file in the spool, while it was being read, ended the coordinator with SIGBUS. A read error of the disk would have done the same.

**Found by.** An independent review of 5b42e6e.

**Cause.** Both are mapped, because they are read in no order.

**Fix.** A coordinator handles that signal. The mapping turns into zeros, and the fault is counted. Nothing read from a spool is acted on before its check, which now also fails if there was a fault, or if the file has lost its end. The tenant sends the file again.
Reading with `pread` would have taken a call for each value of a circuit that is wired at random.

**Test.** The kernels' `a_mapping_whose_file_is_cut_short_reads_as_zeros_and_is_counted`, and `a_witness_whose_spool_is_cut_short_is_asked_for_again` in the API tests.

**Cost.** Four more blocks of unsafe code.

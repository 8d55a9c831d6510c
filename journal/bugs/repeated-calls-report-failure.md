# A repeated call reported failure although it had worked

**How it showed.** A skip whose answer was lost gave `conflict` once the batch was archived. A live or published batch gave `forbidden` once its setup was replaced.

**Found by.** An independent review of 5b42e6e.

**Cause.** The ledger refused any skip below the archive's floor. The setup was checked before the batch was looked up.

**Fix.** A skip that conflicts reads the job, archived or not, and succeeds if it is skipped. A retired circuit, and one that is beyond the price, refuse only what is new.

**Test.** `a_skip_or_a_retry_can_be_repeated_once_its_batch_is_archived` and `replacing_a_setup_retires_its_keys_and_registering_again_makes_new_ones`, in the API tests.

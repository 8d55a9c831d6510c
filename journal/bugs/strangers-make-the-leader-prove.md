# Strangers made the leader compute a first job

**How it showed.** They said that they could not get the inputs. The leader computed 118 of 128 answers, beside idle honest workers.

**Found by.** An independent review of 5b42e6e.

**Cause.** With no proven worker, any three such claims were enough.

**Fix.** On such claims the leader only reads the inputs, and fails the job if they are lost. It computes the answer only when every worker that is heard, and is not far behind, has said the same.

**Tests.** `while_one_worker_can_get_the_inputs_…` in the scheduler's `placement.rs`.

**Cost.** If no honest worker can get inputs that the leader can read, a worker that sits on an untimed step keeps the job waiting.

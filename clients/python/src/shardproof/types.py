"""The values of the API. Written by clients/generate: do not edit."""

from __future__ import annotations

from typing import Any, Literal, TypeAlias

from typing_extensions import NotRequired, TypedDict

Binary: TypeAlias = bytes
"""
Bytes in a format of their own, for the OpenAPI document.
"""


class CalculatorInfo(TypedDict):
    """
    The .wasm file of `circom --wasm`, with which a circuit's witnesses are calculated from inputs.
    """

    bytes: int
    """
    Its length.
    """
    digest: str
    """
    The BLAKE3 hash of the file.
    """


class CellCount(TypedDict):
    """
    How many cells a service is to have.
    """

    count: int
    """
    At least as many as it has.
    """


class CellStatus(TypedDict):
    """
    One of the parts into which a service's tenants are divided. Each has its own leader and feeds.
    """

    cell: int
    """
    Consecutive from zero.
    """
    deployment: NotRequired[str | None]
    """
    The id by which its workers' notes name it.
    """
    leader: NotRequired[str | None]
    """
    The address of the coordinator that is thought to lead it.
    """


class CircuitInfo(TypedDict):
    """
    A registered circuit.
    """

    ceremony: NotRequired[str | None]
    """
    A known public ceremony, if the service has compared the keys with a checked file of it.
    """
    chunks: int
    """
    Chunks that hold gates, in a batch of one witness. A witness has one slice for each.
    """
    cut_key: NotRequired[str | None]
    """
    The BLAKE3 hash of its cut key, for a client that keeps that.
    """
    gates: int
    """
    Before padding.
    """
    id: str
    """
    The BLAKE3 hash of the file that was registered. If the service had that file under a setup
    that it has since replaced, or with another chunk size, or if it was registered for several
    witnesses, a hash of that hash and of what is new.
    """
    insecure: bool
    """
    The setup came from a seed, so whoever knows the seed can forge proofs.
    """
    log_chunk: int
    """
    The logarithm of one chunk's rows.
    """
    log_rows: int
    """
    The logarithm of its rows, after padding.
    """
    max_witnesses: int
    """
    The most that one batch may have.
    """
    public_inputs: int
    """
    Of one witness.
    """
    scheme: str
    """
    The commitment scheme: `pst`, or `powers` of tau.
    """
    setup: str
    """
    The id that the keys state for their setup, as `shardproof setup` prints it.
    """
    slots: NotRequired[int]
    """
    A batch of up to so many witnesses is stacked: each adds gas only for its public inputs.
    """


Confidence: TypeAlias = Literal["gathering", "learning", "settled"]
"""
How much the leaders know. Of several cells, the one that knows least counts.
"""


Credit: TypeAlias = Literal["used", "used_hedge", "spare", "redone", "late", "forfeited", "unchecked"]
"""
What became of a request, for the purpose of pay.
"""


class Deleted(TypedDict):
    """
    How much of a tenant's past is deleted, in all its generations.
    """

    before_batch: int
    """
    Every batch below this one.
    """
    before_span: int
    """
    Every span below this one.
    """


class Deletion(TypedDict, closed=True):
    """
    What a tenant wants deleted.
    """

    before: int
    """
    The first batch to keep.
    """


class Drain(TypedDict, closed=True):
    """
    Asks that some workers get no new work.
    """

    seconds: int
    """
    For how long, up to an hour. Zero puts them back to work.
    """
    workers: list[str]
    """
    At most 16,384. They need not be connected.
    """


class Drained(TypedDict):
    """
    The answer to a drain.
    """

    idle: list[str]
    """
    Those of its workers for which no job waits, and which can be stopped now.
    """


ErrorCode: TypeAlias = Literal["bad_request", "incompatible_version", "unauthenticated", "forbidden", "not_found", "too_large", "conflict", "forked", "not_published", "not_leader", "queue_full", "unavailable", "wrong_service", "deleted"]
"""
Stable codes. [`ErrorCode::is_transient`] separates "try again" from bad input.
"""


FailureCode: TypeAlias = Literal["unsatisfied_witness", "malformed_witness", "inconsistent_witness", "witness_lost", "too_many_attempts", "deadline_passed", "cancelled", "internal", "calculator_failed"]
"""
Why a job failed.
"""


class Unsatisfied(TypedDict):
    """
    The lowest row where a gate fails, or else a lookup. For an R1CS, the row of its first constraint that fails.
    """

    gate: int
    """
    The row, counted from 0.
    """
    index: NotRequired[int | None]
    """
    Which of the relation's gates fails on that row, counted from 0.
    """
    reason: NotRequired[str | None]
    """
    Its name, and the row's values.
    """


class Flaw1(TypedDict):
    """
    The lowest row where a gate fails, or else a lookup. For an R1CS, the row of its first constraint that fails.
    """

    unsatisfied: Unsatisfied
    """
    The lowest row where a gate fails, or else a lookup. For an R1CS, the row of its first constraint that fails.
    """


class Malformed(TypedDict):
    """
    It cannot be read as a witness of this circuit.
    """

    reason: str
    """
    What is wrong.
    """


class Flaw2(TypedDict):
    """
    It cannot be read as a witness of this circuit.
    """

    malformed: Malformed
    """
    It cannot be read as a witness of this circuit.
    """


class Uncalculated(TypedDict):
    """
    The circuit's calculator made no witness of its input.
    """

    reason: str
    """
    The calculator's message.
    """


class Flaw3(TypedDict):
    """
    The circuit's calculator made no witness of its input.
    """

    uncalculated: Uncalculated
    """
    The circuit's calculator made no witness of its input.
    """


Flaw: TypeAlias = Flaw1 | Flaw2 | Flaw3
"""
What slicing found wrong with a witness.
"""


class Grant(TypedDict):
    """
    Leave to store one [`Pack`].
    """

    url: NotRequired[str | None]
    """
    Where to PUT it. Null if the blob store has no URLs.
    """


JobState: TypeAlias = Literal["queued", "proving", "proved", "published", "failed", "skipped", "spanned"]
"""
Where a job stands.
"""


class Latency(TypedDict):
    """
    A histogram of durations.
    """

    count: int
    """
    How many there were.
    """
    total_ms: int
    """
    Their sum.
    """
    within: list[int]
    """
    How many took at most 0.25, 0.5, 1, 2, 4, 6, 8, 10, 15, 20, 30, 45, 60, 120, 300, 900 and 3600 s.
    """


class NewGeneration(TypedDict, closed=True):
    """
    Where a start or a rewind goes on.
    """

    after: int
    """
    The number of the present generation.
    """
    batch: int
    """
    The first batch of the new generation's own.
    """


class NewUpload(TypedDict, closed=True):
    """
    What a tenant says before it sends a witness.
    """

    batch: int
    """
    The number that the job will have.
    """
    circuit: str
    """
    The id of a registered circuit.
    """
    deadline_s: NotRequired[int | None]
    """
    The job fails if it is not proved this long after it is acknowledged.
    """
    public: list[str]
    """
    Decimal strings, as snarkjs writes them: each witness's, one after another.
    """
    uncalculated: NotRequired[bool]
    """
    The batch's inputs gave no witness, so it must not take an earlier batch's proof.
    """
    witnesses: NotRequired[int]
    """
    How many witnesses the batch has. One by default.
    """


class NextSpan1(TypedDict):
    """
    Spans are off.
    """

    state: Literal["off"]


class NextSpan2(TypedDict):
    """
    A span is being copied or proved.
    """

    state: Literal["under_way"]


class NextSpan3(TypedDict):
    """
    Its first batch is not ready.
    """

    first: int
    """
    That batch's number.
    """
    state: Literal["waiting"]


class OpenUpload(TypedDict):
    """
    An upload that has been neither submitted nor deleted.
    """

    batch: int
    """
    The number that its job would have.
    """
    circuit: str
    """
    The id of its circuit.
    """
    expires_in_s: int
    """
    Seconds until it is abandoned, unless it is used meanwhile.
    """
    id: str
    """
    Names it in other calls.
    """


class Overview(TypedDict):
    """
    Counts for metrics. Those that only grow start from zero with each term of leadership.
    """

    awaited_key_bytes: int
    """
    Bytes of keys that workers lacked for their requests.
    """
    backstop_copies: int
    """
    Overdue requests that the backstop sent to another worker.
    """
    cold_requests: int
    """
    Requests whose workers lacked keys for them.
    """
    core_busy_us: int
    """
    Time spent in the coordinator's core, which runs on one thread.
    """
    epoch: int
    """
    The number of this term.
    """
    failed_attempts: int
    """
    Proofs that did not verify.
    """
    failures: int
    """
    Times that a job failed.
    """
    fetched_key_bytes: int
    """
    Bytes of keys that workers say have arrived.
    """
    hedges: int
    """
    Requests that another worker had too.
    """
    jobs_blocking: int
    """
    Failed, and so holding later batches.
    """
    jobs_held: int
    """
    Proved, but behind a batch that is not.
    """
    jobs_proving: int
    """
    Started, and not ended.
    """
    jobs_queued: int
    """
    Acknowledged, and not yet started.
    """
    latency: Latency
    """
    From acknowledgement to proof.
    """
    mended_records: int
    """
    Records that this leader found damaged and mended, in the metadata store or the archive.
    """
    next_deadline: NotRequired[int | None]
    """
    The earliest of any unfinished job.
    """
    now: int
    """
    The leader's clock, by which deadlines pass.
    """
    oldest_job_ms: int
    """
    Since the oldest unfinished job was acknowledged.
    """
    prefetched_key_bytes: int
    """
    Bytes of keys that workers were told to fetch ahead.
    """
    proofs: int
    """
    Runs that ended in a proof.
    """
    requests: int
    """
    Sent to workers.
    """
    slice_bytes: int
    """
    Bytes of slices that workers were given.
    """
    unreadable_records: int
    """
    Records of the metadata store that this leader could not read. Its log names them.
    """
    verdicts: int
    """
    Of all terms together.
    """


class ReadyBatch(TypedDict):
    """
    A batch whose witnesses the service holds for a span.
    """

    batch: int
    """
    Its number.
    """
    circuit: str
    """
    The id of its circuit.
    """
    waited_ms: int
    """
    Since it was acknowledged.
    """
    witnesses: int
    """
    How many it has.
    """


class ReadyWorker(TypedDict):
    """
    A worker that can be given requests.
    """

    address: str
    """
    Its identity.
    """
    cores: int
    """
    The threads that it claims, as far as its measured speed bears them out.
    """
    proven: bool
    """
    Whether its work has gone into a verified proof.
    """


class ReceiptLine(TypedDict):
    """
    One request to one worker.
    """

    barrier: int
    """
    At which barrier, from 0.
    """
    chunk: int
    """
    For which chunk.
    """
    credit: Credit
    """
    What became of it.
    """


class Registration1(TypedDict):
    """
    Received, and waiting for its turn or being read.
    """

    id: str
    """
    The id that it will have.
    """
    state: Literal["queued"]


class Registration2(TypedDict):
    """
    Its keys are being generated.
    """

    chunks: int
    """
    In all.
    """
    chunks_done: int
    """
    Those whose keys are made.
    """
    id: str
    """
    The id that it will have.
    """
    state: Literal["generating"]


class Registration3(CircuitInfo):
    """
    It takes batches.
    """

    state: Literal["ready"]


Registration: TypeAlias = Registration1 | Registration2 | Registration3
"""
How far a circuit is from taking batches.
"""


class Revocation(TypedDict, closed=True):
    """
    Takes back each ticket of a worker that expires no later than this.
    """

    expires: int
    """
    Seconds since the Unix epoch, as in the ticket.
    """
    worker: str
    """
    Whose tickets they are.
    """


class SetupInfo(TypedDict):
    """
    A setup that the service makes keys from.
    """

    log_rows: int
    """
    The logarithm of the most rows that it serves.
    """
    scheme: str
    """
    `pst`, or `powers` of tau.
    """


class SliceName(TypedDict):
    """
    One chunk's part of one witness.
    """

    bytes: int
    """
    Its length.
    """
    chunk: int
    """
    Counted from 0.
    """
    digest: str
    """
    The BLAKE3 hash of the slice.
    """
    witness: NotRequired[int]
    """
    Which of the batch's witnesses it is cut from, counted from 0.
    """


class SlicedWitness1(TypedDict):
    """
    One for each chunk and witness, all stored: the first chunk's first, in the order of the witnesses.
    """

    slices: list[SliceName]
    """
    One for each chunk and witness, all stored: the first chunk's first, in the order of the witnesses.
    """


class Bad(TypedDict):
    """
    Slicing showed a witness to be wrong. The batch fails, as it would after a plain upload.
    """

    digest: str
    """
    The BLAKE3 hash of the .wtns files, laid end to end.
    """
    flaw: Flaw
    """
    What is wrong with it.
    """
    witness: NotRequired[int]
    """
    The first witness that is wrong, counted from 0.
    """


class SlicedWitness2(TypedDict):
    """
    Slicing showed a witness to be wrong. The batch fails, as it would after a plain upload.
    """

    bad: Bad
    """
    Slicing showed a witness to be wrong. The batch fails, as it would after a plain upload.
    """


SlicedWitness: TypeAlias = SlicedWitness1 | SlicedWitness2
"""
All the slices, or why there are none.
"""


SpanMode: TypeAlias = Literal["off", "both", "only"]
"""
What the service does with a tenant's batches. It is stored by position.
"""


SpanOutcome: TypeAlias = Literal["pending", "answered", "overtaken", "lost", "lie"]
"""
What became of a request.
"""


class SpanRange(TypedDict, closed=True):
    """
    The batches of one span.
    """

    first: int
    """
    The number of the first.
    """
    last: int
    """
    That of the last.
    """


SpanSettings = TypedDict(
    "SpanSettings",
    {
        "from": NotRequired[int | None],
        "mode": SpanMode,
    },
    closed=True,
)


class StatedInputs(TypedDict):
    """
    A batch's inputs, and the statement that they give.
    """

    inputs: list[dict[str, Any]]
    """
    An object of input signals for each witness.
    """
    public: list[str]
    """
    The public values of each witness in turn, in decimal, as in snarkjs's `public.json`.
    """


class TenantDemand(TypedDict):
    """
    One tenant's part in the demand.
    """

    limited: bool
    """
    Whether it needs more cores than it is granted.
    """
    load_cores: float
    """
    The cores that its recent jobs would keep busy.
    """
    queued_core_seconds: float
    """
    What its live jobs still need.
    """
    target_ms: NotRequired[int | None]
    """
    The time in which the operator has promised each proof.
    """
    tenant: str
    """
    Its name.
    """
    wanted_cores: float
    """
    What it would want by itself. Tenants with targets share some of theirs.
    """


class Turn(TypedDict):
    """
    An upload's place among those of its tenant.
    """

    held: bool
    """
    An earlier batch is being sent, and this one waits for it.
    """


class UploadStatus(TypedDict):
    """
    How far an upload has come.
    """

    held: bool
    """
    Whether an earlier batch of the tenant is being sent just now.
    """
    id: str
    """
    Names it in later calls.
    """
    offset: int
    """
    Where the plain .wtns files, laid end to end, continue.
    """
    slices: list[SliceName]
    """
    Slices that are durable, and need not be sent again.
    """


class Usage(TypedDict):
    """
    The sum of one tenant's receipts.
    """

    batches: int
    """
    The batches that a run of their own has proved.
    """
    gates: int
    """
    The rows of those batches and spans, with their padding.
    """
    spans: int
    """
    The spans that one has.
    """
    tenant: str
    """
    Its name.
    """
    unproved_runs: int
    """
    The runs that failed, or were cancelled or withdrawn.
    """
    worker_us: int
    """
    What workers have earned in all its runs, in microseconds of one core.
    """


class VerdictSummary(TypedDict):
    """
    One entry of the feed of verdicts.
    """

    at: int
    """
    In milliseconds since the Unix epoch.
    """
    batch: int
    """
    The number of that job.
    """
    cell: int
    """
    The cell that convicted. Each has its own feed.
    """
    chunk: int
    """
    The chunk of the false answer.
    """
    evidence: str
    """
    The name under which the bundle can be fetched.
    """
    number: int
    """
    Consecutive from zero, within that cell.
    """
    step: str
    """
    The step of the false answer.
    """
    tenant: str
    """
    In whose job it lied.
    """
    worker: str
    """
    The convict.
    """


Waiting1 = TypedDict(
    "Waiting1",
    {
        "for": Literal["workers"]
    },
)


Waiting2 = TypedDict(
    "Waiting2",
    {
        "for": Literal["turn"]
    },
)


Waiting3 = TypedDict(
    "Waiting3",
    {
        "batch": int,
        "for": Literal["batch"],
    },
)


Waiting4 = TypedDict(
    "Waiting4",
    {
        "batch": int,
        "for": Literal["twin"],
    },
)


Waiting5 = TypedDict(
    "Waiting5",
    {
        "for": Literal["span"]
    },
)


Waiting: TypeAlias = Waiting1 | Waiting2 | Waiting3 | Waiting4 | Waiting5
"""
Why a job is not moving.
"""


class Withdrawn(TypedDict):
    """
    What a rewind took out of the generation before. Lower numbers are shared with that one.
    """

    from_batch: int
    """
    Every batch from this one on.
    """
    from_span: int
    """
    Every span from this one on.
    """


class WorkerReceipt(TypedDict):
    """
    One worker's part in a run.
    """

    lines: list[ReceiptLine]
    """
    One for each request.
    """
    worker: str
    """
    Its identity.
    """


WorkerState: TypeAlias = Literal["ready", "draining", "unresponsive", "faulty"]
"""
How the leader regards a worker.
"""


class WorkerStatus(TypedDict):
    """
    One worker, as the leader sees it.
    """

    address: str
    """
    Its identity.
    """
    answered: int
    """
    Requests that it has answered.
    """
    cached_keys: int
    """
    Shards and bases in its cache.
    """
    connected: bool
    """
    Whether it has a session.
    """
    cpu_us: int
    """
    The processor time of its process, by its own account.
    """
    late: int
    """
    Spells in which it was late.
    """
    outstanding: int
    """
    Requests that it owes.
    """
    peak_memory_bytes: int
    """
    By its own account.
    """
    proven: bool
    """
    Whether its work has gone into a verified proof.
    """
    speed: float
    """
    Relative to the fleet's median.
    """
    state: WorkerState
    """
    How it is regarded.
    """
    threads: int
    """
    By its own account.
    """


class ApiError(TypedDict):
    """
    A refusal.
    """

    code: ErrorCode
    """
    For programs.
    """
    leader: NotRequired[str | None]
    """
    Where the leader is thought to be.
    """
    message: str
    """
    For people: what was wrong, and what to do next.
    """
    next: NotRequired[int | None]
    """
    With `deleted`, the lowest number that is not. A follower goes on from there.
    """
    retry_after_ms: NotRequired[int | None]
    """
    How long to wait before calling again.
    """


class Capacity(TypedDict):
    """
    The cores that the service wants, and those that it has.
    """

    confidence: Confidence
    """
    How far to trust these figures.
    """
    present_cores: int
    """
    Those of the workers that are ready.
    """
    tenants: list[TenantDemand]
    """
    Those that have had a job under their cell's present leader.
    """
    wanted_cores: int
    """
    In all, those that are present included.
    """
    workers: list[ReadyWorker]
    """
    Those that are ready, the best spared first.
    """


class Failure(TypedDict):
    """
    Why a job failed, and what to do about it.
    """

    code: FailureCode
    """
    For programs.
    """
    reason: str
    """
    For people.
    """


class Generation(TypedDict):
    """
    One generation of a tenant's batches and spans.
    """

    first_batch: int
    """
    Its lowest batch.
    """
    number: int
    """
    It is 0 until the tenant starts at a later batch, or rewinds.
    """
    withdrawn: NotRequired[Withdrawn | None]


class JobStatus(TypedDict):
    """
    One batch of one tenant. Moments are in milliseconds since the Unix epoch.
    """

    acknowledged_at: int
    """
    When the service took it.
    """
    attempts: int
    """
    Attempts in the latest run. Each failed proof costs one. Zero if no work was needed.
    """
    barriers: int
    """
    In each attempt.
    """
    barriers_passed: int
    """
    In the latest attempt.
    """
    batch: int
    """
    Its number.
    """
    batches: NotRequired[SpanRange | None]
    blame_ms: int
    """
    The longest time from a failed proof until its evidence was durable.
    """
    circuit: NotRequired[str | None]
    """
    Absent, like `statement`, only if the batch was skipped without ever being submitted.
    """
    deadline: int
    """
    When it fails, unless it is proved first.
    """
    expected_at: NotRequired[int | None]
    """
    When its proof is expected, if nothing fails. Absent unless it is live and there are workers,
    and in its first moments.
    """
    failure: NotRequired[Failure | None]
    finished_at: NotRequired[int | None]
    """
    When its latest run ended.
    """
    reply_bytes_per_chunk: int
    """
    The size of one chunk's answers at the barriers that were passed.
    """
    span: NotRequired[int | None]
    """
    If it is `spanned`, the number of that span.
    """
    state: JobState
    """
    Where it stands.
    """
    statement: NotRequired[str | None]
    """
    A hash of the circuit and the public inputs.
    """
    tenant: str
    """
    Whose it is.
    """
    tries: int
    """
    How often the job was started: once, and again for each retry or new witness.
    """
    unreadable: NotRequired[str | None]
    """
    A blob that it needs, and that keeps giving errors. It goes on once that can be read. To mend
    one under `_uploads/`, submit the same witness again. For any other, register the circuit again.
    """
    waiting: NotRequired[Waiting | None]
    witnesses: NotRequired[int | None]
    """
    How many witnesses the statement has.
    """


class KeyMaking(TypedDict):
    """
    What decides the keys that a tenant's file would get.
    """

    inherited: list[str]
    """
    Those of them that were first registered in a store of format 8 or earlier.
    """
    registered: list[str]
    """
    Every id that the tenant has, retired or not. Each keeps its keys.
    """
    setups: list[SetupInfo]
    """
    The first is the default.
    """


class LatestSpan(TypedDict):
    """
    The span that was asked for last.
    """

    batches: SpanRange
    """
    What it covers.
    """
    job: NotRequired[JobStatus | None]
    span: int
    """
    Its number among the tenant's spans.
    """


class NextSpan4(TypedDict):
    """
    It can be asked for now.
    """

    batches: SpanRange
    """
    The most that it should have. It may end earlier.
    """
    can_grow: bool
    """
    Whether the batch after those may yet join.
    """
    state: Literal["ready"]


NextSpan: TypeAlias = NextSpan1 | NextSpan2 | NextSpan3 | NextSpan4
"""
What the next span can be.
"""


class Pack(TypedDict, closed=True):
    """
    Slices that a tenant puts in the blob store as one blob, each after its [`SliceHeader`].
    """

    digest: str
    """
    The BLAKE3 hash of the blob.
    """
    slices: list[SliceName]
    """
    In the order in which they lie there.
    """


class PublishedProof(TypedDict):
    """
    A proof, with all that is needed to verify it but the circuit's key.
    """

    batch: int
    """
    The number of its job.
    """
    batches: NotRequired[SpanRange | None]
    circuit: str
    """
    The id of its circuit.
    """
    proof: str
    """
    Hexadecimal.
    """
    public: list[str]
    """
    Decimal strings, as snarkjs writes them: each witness's, one after another.
    """
    witnesses: int
    """
    How many witnesses it is about.
    """


class Receipt(TypedDict):
    """
    Who did what in one run of a job. A run has one receipt, however often coordinators crash.
    """

    batch: int
    """
    The number of that job.
    """
    began: NotRequired[int | None]
    """
    When the run began, in milliseconds since 1970, which sets its price. Every receipt of one
    run has the same. It is left out if an earlier version began the run.
    """
    cell: NotRequired[int]
    """
    The cell that drew it up. Each has its own feed. It is left out for cell 0.
    """
    chunk_rows: int
    """
    The rows of one chunk, those of all the batch's witnesses together.
    """
    costs: NotRequired[list[int]]
    """
    What each barrier usually costs for one chunk, in microseconds of one core. Receipts of
    earlier versions have none.
    """
    history: str
    """
    Names the deployment, and changes whenever its operator acknowledges a restore.
    """
    number: int
    """
    Its place in that feed.
    """
    previous: NotRequired[str | None]
    """
    The digest of the receipt before it. The first has none.
    """
    proved: bool
    """
    Whether the run ended in a verified proof.
    """
    run: str
    """
    The id of the run.
    """
    steps: list[str]
    """
    The step of each barrier.
    """
    tenant: str
    """
    Whose job it was.
    """
    workers: list[WorkerReceipt]
    """
    Each that had a part in it.
    """


class SignedReceipt(TypedDict):
    """
    A receipt, with the service's signature.
    """

    digest: str
    """
    The BLAKE3 hash of the text that is signed. The next receipt has it as `previous`.
    """
    receipt: Receipt
    """
    What is signed.
    """
    signature: str
    """
    `r ‖ s ‖ v` in hexadecimal, over the receipt as JSON with sorted keys and no spaces.
    """
    signer: str
    """
    The service's identity.
    """


class SlicedSubmission(TypedDict, closed=True):
    """
    Ends an upload that the tenant sliced itself.
    """

    public: list[str]
    """
    The same as when the upload was opened.
    """
    witness: SlicedWitness
    """
    What the slicing came to.
    """


class Span(TypedDict):
    """
    One request to one worker.
    """

    attempt: int
    """
    From 1.
    """
    barrier: int
    """
    From 0.
    """
    chunk: int
    """
    For which chunk.
    """
    ended_at: NotRequired[int | None]
    """
    Absent while it is pending.
    """
    hedge: bool
    """
    Sent because another worker was late.
    """
    outcome: SpanOutcome
    """
    How it ended.
    """
    sent_at: int
    """
    In milliseconds since the Unix epoch.
    """
    step: str
    """
    The name of that barrier's step.
    """
    worker: str
    """
    Who was asked.
    """


class Spanning(TypedDict):
    """
    How far a tenant's spans have come.
    """

    generation: NotRequired[int]
    """
    The one that these numbers are of.
    """
    is_full: bool
    """
    There is no room to hold another such batch, so a span should not wait for more.
    """
    latest: NotRequired[LatestSpan | None]
    mode: SpanMode
    """
    As the tenant set it.
    """
    next: NextSpan
    """
    What to ask for as span `next_span`.
    """
    next_batch: int
    """
    The first batch after those of the published spans.
    """
    next_span: int
    """
    The number of the first span that is not published.
    """
    ready: list[ReadyBatch]
    """
    From `next_batch` on, in order, and at most 256.
    """


class Submission1(TypedDict):
    """
    More of the witness is needed. Nothing is promised yet.
    """

    upload: UploadStatus
    """
    More of the witness is needed. Nothing is promised yet.
    """


class Submission2(TypedDict):
    """
    Acknowledged: the job is durable.
    """

    job: JobStatus
    """
    Acknowledged: the job is durable.
    """


Submission: TypeAlias = Submission1 | Submission2
"""
Where a submission stands.
"""


class Timeline(TypedDict):
    """
    Who worked on a job when, as the present leader saw it. Kept for recent jobs only.
    """

    spans: list[Span]
    """
    In the order in which they were sent.
    """


class JobList(TypedDict):
    """
    Some of a tenant's jobs.
    """

    jobs: list[JobStatus]
    """
    In the order of their batches.
    """
    next_batch: int
    """
    The first batch that is neither published nor skipped.
    """


class NumberedReceipt(TypedDict):
    """
    One entry of the feed of receipts.
    """

    number: int
    """
    Consecutive from zero, within its cell.
    """
    receipt: SignedReceipt
    """
    With the service's signature.
    """


class ProofPage(TypedDict):
    """
    Consecutive published proofs. A batch that is left out was skipped.
    """

    history: NotRequired[str | None]
    """
    It changes with a restore or a rewind, after which the numbers of earlier pages may be used again.
    """
    next: int
    """
    Where the next page starts.
    """
    proofs: list[PublishedProof]
    """
    In the order of their batches.
    """

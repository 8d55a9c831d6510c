"""The values of the API. Written by clients/generate: do not edit."""

from __future__ import annotations

from typing import Literal, TypeAlias

from typing_extensions import NotRequired, TypedDict

Binary: TypeAlias = bytes
"""
Bytes in a format of their own, for the OpenAPI document.
"""


class CircuitInfo(TypedDict):
    ceremony: NotRequired[str | None]
    """
    The public ceremony that made that secret, if it is a known one.
    """
    chunks: int
    """
    Chunks that hold gates. A witness has one slice for each.
    """
    gates: int
    """
    Before padding.
    """
    id: str
    """
    The BLAKE3 hash of the file that was registered. If the service had that file under a setup
    that it has since replaced, or with another chunk size, a hash of that hash and of what is new.
    """
    insecure: bool
    """
    The setup came from a seed, so whoever knows the seed can forge proofs.
    """
    log_chunk: int
    log_rows: int
    max_witnesses: NotRequired[int]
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
    Names the secret of the setup that the keys were made from, as `shardproof setup` prints it.
    """


Credit: TypeAlias = Literal["used", "used_hedge", "spare", "redone", "late", "forfeited", "unchecked"]


ErrorCode: TypeAlias = Literal["bad_request", "incompatible_version", "unauthenticated", "forbidden", "not_found", "too_large", "conflict", "forked", "not_published", "not_leader", "queue_full", "unavailable"]
"""
Stable codes. [`ErrorCode::is_transient`] separates "try again" from bad input.
"""


FailureCode: TypeAlias = Literal["unsatisfied_witness", "malformed_witness", "inconsistent_witness", "witness_lost", "too_many_attempts", "deadline_passed", "cancelled", "internal"]


class Unsatisfied(TypedDict):
    """
    The lowest row where a gate fails, or else a lookup. For an R1CS, the row of its first constraint that fails.
    """

    gate: int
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
    reason: str


class Flaw2(TypedDict):
    """
    What slicing found wrong with a witness.
    """

    malformed: Malformed


Flaw: TypeAlias = Flaw1 | Flaw2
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


JobState: TypeAlias = Literal["queued", "proving", "proved", "published", "failed", "skipped"]


class Latency(TypedDict):
    """
    A histogram of durations.
    """

    count: int
    total_ms: int
    within: list[int]
    """
    How many took at most 0.25, 0.5, 1, 2, 4, 6, 8, 10, 15, 20, 30, 45, 60, 120, 300, 900 and 3600 s.
    """


class NewUpload(TypedDict, closed=True):
    batch: int
    circuit: str
    deadline_s: NotRequired[int | None]
    """
    The job fails if it is not proved this long after it is acknowledged.
    """
    public: list[str]
    """
    Decimal strings, as snarkjs writes them: each witness's, one after another.
    """
    witnesses: NotRequired[int]
    """
    How many witnesses the batch has. One by default.
    """


class Overview(TypedDict):
    """
    Counts for metrics. Those that only grow start from zero with each term of leadership.
    """

    core_busy_us: int
    """
    Time spent in the coordinator's core, which runs on one thread.
    """
    epoch: int
    failed_attempts: int
    failures: int
    hedges: int
    jobs_blocking: int
    """
    Failed, and so holding later batches.
    """
    jobs_held: int
    """
    Proved, but behind a batch that is not.
    """
    jobs_proving: int
    jobs_queued: int
    latency: Latency
    """
    From acknowledgement to proof.
    """
    mended_records: NotRequired[int]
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
    proofs: int
    requests: int
    unreadable_records: int
    """
    Records of the metadata store that this leader could not read. Its log names them.
    """
    verdicts: int


class PublishedProof(TypedDict):
    batch: int
    circuit: str
    proof: str
    """
    Hexadecimal.
    """
    public: list[str]
    """
    Decimal strings, as snarkjs writes them: each witness's, one after another.
    """
    witnesses: NotRequired[int]


class ReceiptLine(TypedDict):
    barrier: int
    chunk: int
    credit: Credit


class Registration1(TypedDict):
    """
    Received, and waiting for its turn or being read.
    """

    id: str
    state: Literal["queued"]


class Registration2(TypedDict):
    """
    Its keys are being generated.
    """

    chunks: int
    chunks_done: int
    id: str
    state: Literal["generating"]


class Registration3(CircuitInfo):
    """
    How far a circuit is from taking batches.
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


class SliceName(TypedDict):
    bytes: int
    chunk: int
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


SpanOutcome: TypeAlias = Literal["pending", "answered", "overtaken", "lost", "lie"]


class Turn(TypedDict):
    """
    An upload's place among those of its tenant.
    """

    held: bool
    """
    An earlier batch is being sent, and this one waits for it.
    """


class UploadStatus(TypedDict):
    id: str
    offset: int
    """
    Where the plain .wtns files, laid end to end, continue.
    """
    slices: list[SliceName]
    """
    Slices that are durable, and need not be sent again.
    """


class VerdictSummary(TypedDict):
    """
    One entry of the feed of verdicts.
    """

    at: int
    batch: int
    chunk: int
    evidence: str
    """
    The name under which the bundle can be fetched.
    """
    number: int
    """
    Consecutive from zero.
    """
    step: str
    tenant: str
    worker: str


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


Waiting: TypeAlias = Waiting1 | Waiting2 | Waiting3 | Waiting4
"""
Why a job is not moving.
"""


class WorkerReceipt(TypedDict):
    lines: list[ReceiptLine]
    worker: str


WorkerState: TypeAlias = Literal["ready", "draining", "unresponsive", "faulty"]


class WorkerStatus(TypedDict):
    address: str
    answered: int
    cached_keys: int
    """
    Shards and bases in its cache.
    """
    connected: bool
    cpu_us: int
    """
    The processor time of its process, by its own account.
    """
    late: int
    outstanding: int
    peak_memory_bytes: int
    proven: bool
    """
    Whether its work has gone into a verified proof.
    """
    speed: float
    """
    Relative to the fleet's median.
    """
    state: WorkerState
    threads: int


class ApiError(TypedDict):
    code: ErrorCode
    leader: NotRequired[str | None]
    """
    Where the leader is thought to be.
    """
    message: str
    retry_after_ms: NotRequired[int | None]


class Failure(TypedDict):
    code: FailureCode
    reason: str


class JobStatus(TypedDict):
    acknowledged_at: int
    attempts: int
    """
    Attempts in the latest run. Each failed proof costs one. Zero if no work was needed.
    """
    barriers: int
    barriers_passed: int
    batch: int
    blame_ms: int
    """
    The longest time from a failed proof until its evidence was durable.
    """
    circuit: NotRequired[str | None]
    """
    Absent, like `statement`, only if the batch was skipped without ever being submitted.
    """
    deadline: int
    failure: NotRequired[Failure | None]
    finished_at: NotRequired[int | None]
    reply_bytes_per_chunk: int
    state: JobState
    statement: NotRequired[str | None]
    tenant: str
    tries: int
    """
    How often the job was started: once, and again for each retry or new witness.
    """
    waiting: NotRequired[Waiting | None]
    witnesses: NotRequired[int | None]
    """
    How many witnesses the statement has.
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


class ProofPage(TypedDict):
    """
    Consecutive published proofs. A batch that is left out was skipped.
    """

    next: int
    """
    Where the next page starts.
    """
    proofs: list[PublishedProof]


class Receipt(TypedDict):
    """
    Who did what in one run of a job. A run has one receipt, however often coordinators crash.
    """

    batch: int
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
    Its place in the feed.
    """
    previous: NotRequired[str | None]
    """
    The digest of the receipt before it. The first has none.
    """
    proved: bool
    run: str
    steps: list[str]
    """
    The step of each barrier.
    """
    tenant: str
    workers: list[WorkerReceipt]


class SignedReceipt(TypedDict):
    digest: str
    """
    The BLAKE3 hash of the text that is signed. The next receipt has it as `previous`.
    """
    receipt: Receipt
    signature: str
    """
    `r ‖ s ‖ v` in hexadecimal, over the receipt as JSON with sorted keys and no spaces.
    """
    signer: str


class SlicedSubmission(TypedDict, closed=True):
    """
    Ends an upload that the tenant sliced itself.
    """

    public: list[str]
    """
    The same as when the upload was opened.
    """
    witness: SlicedWitness


class Span(TypedDict):
    """
    One request to one worker.
    """

    attempt: int
    barrier: int
    chunk: int
    ended_at: NotRequired[int | None]
    hedge: bool
    """
    Sent because another worker was late.
    """
    outcome: SpanOutcome
    sent_at: int
    step: str
    worker: str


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


class JobList(TypedDict):
    jobs: list[JobStatus]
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
    Consecutive from zero.
    """
    receipt: SignedReceipt

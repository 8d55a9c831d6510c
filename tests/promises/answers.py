"""What the answers in a record say, and the promises that two answers can break between them."""

import collections

from programs import SPANS, owner_of

NEVER = float("inf")
AFTERMATH_S = 15
FINAL = ("published", "skipped", "spanned")
RANK = {"missing": 0, "queued": 0, "proving": 0, "failed": 1, "proved": 1, **dict.fromkeys(FINAL, 2)}
LIVE, WRITES = ("queued", "proving"), ("submit", "open", "cancel", "retry", "skip")
STATUS = {
    "bad_request": 400,
    "incompatible_version": 400,
    "unauthenticated": 401,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "forked": 409,
    "wrong_service": 409,
    "deleted": 410,
    "too_large": 413,
    "not_published": 404,
    "queue_full": 429,
    "not_leader": 503,
    "unavailable": 503,
}
FAILS_AS = {
    "good": (),
    "unsatisfied": ("unsatisfied_witness",),
    "false": ("unsatisfied_witness",),
    "misstated": ("calculator_failed",),
    "too_big": ("malformed_witness",),
    "mixed": ("inconsistent_witness", "unsatisfied_witness"),
    "truncated": (),
    "rejected": (),
}
Seen = collections.namedtuple("Seen", "t0 t1 n tries state job")
Bound = collections.namedtuple("Bound", "t0 t1 n low high what")
Broken = collections.namedtuple("Broken", "promise what lines")
group = lambda: collections.defaultdict(list)
version = lambda seen: (seen.tries, RANK[seen.state])


def feed_of(kind, cell):
    return f"{kind} of cell {cell}" if cell else kind


def code_of(call):
    return (
        call["reply"].get("code") if call["status"] not in (200, None) and isinstance(call.get("reply"), dict) else None
    )


def job_of(call):
    reply = call.get("reply")
    if call["status"] == 200 and call["op"] in WRITES + ("status",):
        return reply.get("job", reply if "state" in reply else None)


def is_in_doubt(call):
    return call.get("sent", True) and (call["status"] is None or code_of(call) == "unavailable")


def is_excuse(fault):
    return not fault.get("staged") or fault.get("disturbs")


def may_act(call, t0, t1):
    """Whether the call can have taken effect between those times."""
    return call["t0"] < t1 and (is_in_doubt(call) or call["status"] == 200 and call["t1"] > t0)


def went_back(items, before, after):
    """Pairs (a, b) where a ended before b began, and yet before(a) > after(b)."""
    ended, top, at = sorted(items, key=lambda item: item.t1), None, 0
    for b in sorted(items, key=lambda item: item.t0):
        while at < len(ended) and ended[at].t1 < b.t0:
            if top is None or before(ended[at]) > before(top):
                top = ended[at]
            at += 1
        if top is not None and before(top) > after(b):
            yield top, b


def shrank(bounds):
    return went_back(bounds, lambda bound: bound.low, lambda bound: bound.high)


class View:
    """What some lines of the record say, sorted by subject."""

    def __init__(self, record, lines):
        self.record, self.lines, self.broken = record, lines, []
        self.seen, self.frontier, self.proofs, self.left_out = group(), group(), group(), group()
        self.entries, self.length = {"verdicts": group(), "receipts": group()}, group()
        self.calls, self.circuits, self.slices = group(), group(), group()
        for line in lines:
            if line["kind"] == "event":
                self.job(line, line["job"])
            elif line["kind"] == "call":
                self.calls[line["op"]].append(line)
                if line["status"] is not None and line["op"] not in ("trespass", "chain"):
                    self.read(line)

    def fail(self, promise, what, *lines):
        self.broken.append(
            Broken(
                promise,
                what,
                tuple(
                    line if isinstance(line, int) else line["n"] if isinstance(line, dict) else line.n for line in lines
                ),
            )
        )

    def count(self, promise, case, is_judged=True):
        """Notes a case in which a breach would have shown. One that is excused or skipped does not count."""
        if is_judged:
            self.record.cases[promise].add(case)

    def bound(self, line, low, high, what):
        self.frontier[line["who"]].append(Bound(line["t0"], line["t1"], line["n"], low, high, what))

    def missing(self, line, batch):
        self.seen[line["who"], batch].append(Seen(line["t0"], line["t1"], line["n"], 0, "missing", None))
        self.bound(line, 0, batch, f"batch {batch} is missing")

    def job(self, line, job):
        batch, state = job["batch"], job["state"]
        if job["tenant"] != line["who"]:
            return self.fail("P35", f"{line['who']} was shown a job of {job['tenant']}", line)
        self.seen[line["who"], batch].append(Seen(line["t0"], line["t1"], line["n"], job["tries"], state, job))
        if state == "published":
            self.bound(line, batch + 1, NEVER, f"batch {batch} is published")
        elif state not in FINAL:
            self.bound(line, 0, batch, f"batch {batch} is {state}")
        if state == "proved":
            held = (job["waiting"] or {}).get("batch")
            if held is None or held >= batch:
                return self.fail(
                    "P25", f"{line['who']}/{batch} is proved, and names no earlier batch that holds it", line
                )
            self.bound(line, held, held, f"waiting for batch {held}")

    def proof(self, line, proof):
        self.proofs[line["who"], proof["batch"]].append((line, proof))
        self.bound(line, proof["batch"] + 1, NEVER, f"batch {proof['batch']} is published")

    def circuit(self, line, circuit, info):
        self.circuits[line["who"], circuit].append(
            Bound(line["t0"], line["t1"], line["n"], int(bool(info)), int(bool(info)), info)
        )

    def read(self, call):
        op, reply, code, who, start = call["op"], call.get("reply"), code_of(call), call["who"], call.get("start")
        if job := job_of(call):
            self.job(call, job)
        elif code == "not_found" and op in ("status", "proof", "cancel", "retry"):
            self.missing(call, call["batch"])
        elif code == "not_published":
            self.bound(call, 0, call["batch"], f"batch {call['batch']} is not_published")
        elif code == "not_found" and op in ("circuit", "key", "fetch"):
            self.circuit(call, call["circuit"], None)
        elif call["status"] != 200:
            pass
        elif op == "proof":
            self.proof(call, reply)
            if reply["batch"] != call["batch"]:
                self.fail("P2", "another batch's proof was given", call)
        elif op == "proofs":
            self.count("P26", call["n"], reply["next"] != start)
            numbers = [proof["batch"] for proof in reply["proofs"]]
            if (
                numbers != sorted(set(numbers))
                or any(not start <= number < reply["next"] for number in numbers)
                or reply["next"] < start
            ):
                self.fail("P26", f"a page from {start} has {numbers} and next {reply['next']}", call)
            for proof in reply["proofs"]:
                self.proof(call, proof)
            for number in set(range(start, reply["next"])) - set(numbers):
                self.left_out[who, number].append(call)
            self.bound(
                call, *((reply["next"], NEVER) if reply["next"] > start else (0, start)), f"next is {reply['next']}"
            )
        elif op == "list":
            self.count("P28", call["n"], reply["jobs"])
            numbers, frontier = [job["batch"] for job in reply["jobs"]], reply["next_batch"]
            if numbers != sorted(set(numbers)) or numbers and numbers[0] < start or len(numbers) > call["limit"]:
                self.fail("P28", f"a list from {start} has {numbers}", call)
            self.bound(call, frontier, frontier, f"next_batch is {frontier}")
            for job in reply["jobs"]:
                self.job(call, job)
                if job["state"] not in FINAL[1:] and (job["state"] == "published") != (job["batch"] < frontier):
                    self.fail(
                        "P24", f"{who}/{job['batch']} is {job['state']} in a list whose next_batch is {frontier}", call
                    )
            end = numbers[-1] if len(numbers) == call["limit"] else max(numbers + [start, frontier]) + 30
            for number in set(range(start, end)) - set(numbers):
                self.missing(call, number)
                if number < frontier:
                    self.fail("P28", f"{who}/{number} is below next_batch, and not in the list", call)
        elif op in ("register", "circuit") and reply["state"] == "ready":
            self.circuit(call, reply["id"], reply)
        elif op == "circuits":
            listed = {info["id"]: info for info in reply}
            for circuit in {circuit for tenant, circuit in self.circuits if tenant == who} | set(listed):
                self.circuit(call, circuit, listed.get(circuit))
        elif op in ("slices", "upload"):
            self.slices[call["upload"]].append(call)
        elif op in ("verdicts", "receipts"):
            numbers = [entry["number"] for entry in reply]
            for entry in reply:
                self.entries[op][call.get("cell", entry.get("cell", 0)), entry["number"]].append((call, entry))
            if who == "market":
                self.length[feed_of(op, call.get("cell", 0))].append(
                    Bound(call["t0"], call["t1"], call["n"], *((numbers[-1] + 1, NEVER) if numbers else (0, start)), op)
                )
                if numbers != list(range(start, start + len(numbers))):
                    self.fail("P39" if op == "verdicts" else "P48", f"a page of {op} from {start} has {numbers}", call)
            elif any(owner_of(entry["tenant"]) != who for entry in reply):
                self.fail("P35", f"{who} was shown another tenant's verdict", call)

    # Checks that need only two answers. They also judge whether anything was lost across a rollback.

    def pairs(self):
        for (tenant, batch), seen in self.seen.items():
            name, told = f"{tenant}/{batch}", set()
            for a, b in went_back(seen, version, version):
                promise = (
                    "P7"
                    if b.state == "missing"
                    else "P10"
                    if a.state in ("proved", *FINAL) and version(b) != (a.tries, 1)
                    else "P9"
                )
                if promise not in told:
                    told.add(promise)
                    self.fail(
                        promise, f"{name} was {a.state} (tries {a.tries}), and later {b.state} (tries {b.tries})", a, b
                    )
            jobs = [each for each in seen if each.job]
            proved = next((each for each in jobs if each.state in ("proved", "published")), None)
            skipped = next((each for each in jobs if each.state == "skipped"), None)
            asked_last = max(each.t0 for each in seen)
            read_again = {each.state for each in jobs if each.t1 < asked_last}
            self.count("P7", name, read_again)
            self.count("P9", name, read_again)
            self.count("P10", name, read_again & {"proved", *FINAL})
            self.count("P20", name, skipped)
            if skipped and (proved or self.proofs.get((tenant, batch))):
                self.fail(
                    "P20",
                    f"{name} was both proved and skipped",
                    *sorted([skipped.n, proved.n if proved else self.proofs[tenant, batch][0][0]["n"]]),
                )
            spanned = next((each for each in jobs if each.state == "spanned"), None)
            if spanned and (other := proved or skipped):
                self.fail("P10", f"{name} was both spanned and {other.state}", spanned, other)
            for final in filter(None, (proved, skipped, spanned)):
                if later := next((each for each in jobs if each.tries > final.tries), None):
                    self.fail(
                        "P10",
                        f"{name} was {final.state} at tries {final.tries}, and has a run {later.tries}",
                        final,
                        later,
                    )
            if proved and (tenant, batch) in self.left_out:
                self.fail(
                    "P26",
                    f"{name} is proved, and a page of proofs passed over it",
                    proved,
                    self.left_out[tenant, batch][0],
                )
            runs = group()
            for each in jobs:
                runs[each.tries].append(each)
            for tries, each in runs.items():
                if other := next((b for b in each if b.job["statement"] != each[0].job["statement"]), None):
                    was = (
                        "P10"
                        if each[-1].state == "published"
                        and any(
                            a.state == "published" and a.job["statement"] != each[-1].job["statement"] for a in each
                        )
                        else "P13"
                    )
                    self.fail(
                        was,
                        f"{name} has two statements at tries {tries}" + (", both published" if was == "P10" else ""),
                        each[0],
                        other,
                    )
                ends = [(b, b.job["failure"]) for b in each if b.state in ("failed", "proved", "published")]
                self.count("P11", (name, tries), len(ends) > 1)
                if other := next((b for b, end in ends if end != ends[0][1]), None):
                    self.fail(
                        "P11",
                        f"{name} ended in two ways at tries {tries}: {ends[0][1] or 'proved'} and {other.job['failure'] or 'proved'}",
                        ends[0][0],
                        other,
                    )
        for tenant, bounds in self.frontier.items():
            told, asked_last = set(), max((each.t0 for each in bounds if each.high < NEVER), default=0)
            for each in (each for each in bounds if each.low and each.t1 < asked_last):
                self.count("P24", (tenant, each.low), each.what.endswith("is published"))
                self.count("P25", (tenant, each.low))
            for a, b in shrank(bounds):
                if (a.low, b.high) not in told:
                    told.add((a.low, b.high))
                    self.fail(
                        "P24" if a.what.endswith("is published") and b.what.startswith("batch") else "P25",
                        f"{tenant}: {a.what}, and later {b.what}",
                        a,
                        b,
                    )
        first = {}
        for (tenant, batch), reads in self.proofs.items():
            for line, proof in reads:
                was, earlier = first.setdefault((tenant, proof["circuit"], tuple(proof["public"])), (line, proof))
                self.count("P5", (tenant, batch), earlier is not proof)
                if earlier["proof"] != proof["proof"]:
                    self.fail(
                        "P5", f"{tenant}/{earlier['batch']} and {batch} have one statement and two proofs", was, line
                    )
                    break
            if other := next((line for line, proof in reads if proof["public"] != reads[0][1]["public"]), None):
                self.fail("P10", f"{tenant}/{batch} served proofs of two statements", reads[0][0], other)
        for feed, promise in (("verdicts", "P39"), ("receipts", "P48")):
            for number, reads in self.entries[feed].items():
                self.count(promise, number, len(reads) > 1)
                if other := next((call for call, entry in reads if entry != reads[0][1]), None):
                    self.fail(promise, f"entry {number} of the {feed} changed", reads[0][0], other)
            for name in (feed_of(feed, cell) for cell in self.record.cells):
                for a, b in {(a.low, b.high): (a, b) for a, b in reversed(list(shrank(self.length[name])))}.values():
                    self.fail(promise, f"there were {a.low} {name}, and later at most {b.high}", a, b)
        self.retirements()
        for (tenant, circuit), reads in self.circuits.items():
            lost = [(a, b) for a, b in shrank(reads) if not self.may_be_retired(tenant, circuit, b.t0, b.t1)]
            for a, b in lost[:1]:
                self.fail("P31", f"{tenant}'s circuit {circuit[:8]} was ready, and later unknown", a, b)
            ready, cut = (
                [read for read in reads if read.what],
                lambda read: [read.what[key] for key in ("log_chunk", "scheme", "chunks", "cut_key", "setup")],
            )
            self.count("P31", (tenant, circuit), len(ready) > 1)
            if other := next((read for read in ready if cut(read) != cut(ready[0])), None):
                self.fail("P31", f"{tenant}'s circuit {circuit[:8]} changed", ready[0], other)
        lists = [call for call in self.calls["workers"] if call["status"] == 200]
        for (cell, _), reads in self.entries["verdicts"].items():
            known, verdict = reads[0]
            is_banned = lambda call: any(
                w["address"] == verdict["worker"] and w["state"] == "faulty" for w in call["reply"]
            )
            if other := next((call for call in lists if call["t0"] > known["t1"] and not is_banned(call)), None):
                self.fail("P40", f"the convict {verdict['worker'][:10]} is not faulty in a later list", known, other)
            self.no_more_work("P40", verdict["worker"], known, 0, cell)
            if len(self.record.cells) > 1:
                self.no_more_work("P97", verdict["worker"], known, 5)
        for known in (call for call in self.calls["revoke"] if call["status"] == 200):
            is_in = lambda call: any(w["address"] == known["worker"] and w["connected"] for w in call["reply"])
            if other := next((call for call in lists if call["t0"] > known["t1"] + 5 and is_in(call)), None):
                self.fail("P46", f"{known['worker'][:10]} is connected with a revoked ticket", known, other)
            self.no_more_work("P46", known["worker"], known, 5)
        return self

    def may_be_retired(self, tenant, circuit, t0, t1):
        """Whether a retirement can have taken effect by t1, and after the last answer before t0 that showed it ready."""
        calls = self.record.retires.get((tenant, circuit), ())
        reads = self.circuits.get((tenant, circuit), ()) if calls else ()
        ready = max((read.t0 for read in reads if read.what and read.t1 < t0), default=0)
        return any(may_act(call, ready, t1) for call in calls)

    def retirements(self):
        for call in (call for call in self.calls["retire"] if call["status"] == 200):
            tenant, circuit = call["who"], call["circuit"]
            registrations = self.record.registrations[tenant, call["key"]]
            again = min((c["t0"] for c in registrations if is_in_doubt(c) or c["t1"] > call["t0"]), default=NEVER)
            reads = self.circuits.get((tenant, circuit), ())
            self.count("P99", call["n"], any(call["t1"] < read.t0 and read.t1 < again for read in reads))
            if read := next((read for read in reads if read.what and call["t1"] < read.t0 and read.t1 < again), None):
                self.fail("P99", f"{tenant}'s circuit {circuit[:8]} was retired, and later ready", call, read)
            if other := next((c for c in registrations if c["status"] == 200 and c["reply"]["id"] != circuit), None):
                self.fail("P99", f"{tenant}'s circuit {circuit[:8]} came back under another id", call, other)
        for call in (call for call in self.calls["key"] if code_of(call) == "not_found"):
            reads = self.circuits[call["who"], call["circuit"]]
            if read := next((read for read in reads if read.what and read.t1 < call["t0"]), None):
                self.fail("P99", f"the verifying key of {call['circuit'][:8]} is no longer served", read, call)

    def not_before(self, event, since):
        """A time at which a rogue's request had not been sent yet, and the line that shows it.

        No list shows a span while its upload is open, though its wires are asked for. So the span's absence tells nothing
        about those while the rogue stays paused from before `since`. That of the span before it still does."""
        job = event["tenant"], event["batch"]
        if not job[0].endswith(SPANS):
            return next(((call["t0"], call["n"]) for call in self.record.writes.get(job, ())), (0, 1))
        node = self.record.workers.get(event["worker"], {}).get("node")
        pauses = (line for line in self.record.of["fault"] if line["what"] == "pause" and node in line["nodes"])
        woke = max((line["t1"] for line in pauses if line["t0"] < since and event["step"] == "wires"), default=0)
        reads = [each for each in self.seen.get(job, ()) if each.t0 > woke] + self.seen.get((job[0], job[1] - 1), [])
        absent = (each for each in reads if not each.job and 1000 * each.t0 < event["at_ms"])
        return max(((each.t0, each.n) for each in absent), default=(0, 1))

    def no_more_work(self, promise, worker, known, slack, cell=None):
        """An order may reach a paused worker late. One for a batch that nobody had sent yet was made later.

        A tenant whose cell is unknown is taken to be of the convict's."""
        self.count(promise, worker, self.record.has_new_job(known["t1"] + slack, self.until))
        for event in self.record.logs.get(worker, ()):
            is_there = cell is None or self.record.home(event["tenant"]) in (cell, None)
            if is_there and event["event"] == "seen" and event["at_ms"] > known["t1"] * 1000:
                at, sent = self.not_before(event, known["t1"] + slack)
                if at > known["t1"] + slack and event["at_ms"] / 1000 < self.until:
                    return self.fail(
                        promise,
                        f"{worker[:10]} was still given work, for {event['tenant']}/{event['batch']}",
                        known,
                        sent,
                    )

"""The promises about spans, P101 to P103, held against one history."""

import itertools

from answers import WRITES, Seen, View, may_act, version
from programs import SPANS, statement_digest


def judge_spans(view: View, is_whole: bool) -> None:
    """`is_whole` says that this history has every batch and span, and that all have ended."""
    record = view.record
    for owner, mode in record.run.get("spanning", {}).items():
        series, last = owner + SPANS, {}
        for (tenant, number), seen in view.seen.items():
            if tenant in (owner, series):
                last[tenant, number] = max(seen, key=lambda each: (version(each), each.t0))
                if tenant == series:
                    judge_ends(view, owner, mode, seen)
                if last[tenant, number].state == "spanned" and mode == "both":
                    view.fail("P103", f"{owner}/{number} has no proof of its own", last[tenant, number])
        skipped = {key for key, seen in last.items() if seen.state == "skipped"}
        spans = ((series, span) for span in itertools.count() if (series, span) not in skipped)
        reads = itertools.takewhile(bool, map(view.proofs.get, spans))
        batch = cover_all(view, owner, last, [each[0] for each in reads])
        for (tenant, number), seen in last.items() if is_whole and batch is not None else ():
            if tenant == owner and number >= batch and seen.state in ("published", "spanned"):
                view.fail("P101", f"{owner}/{number} is {seen.state}, and in no span", seen)


def judge_ends(view: View, owner: str, mode: str, seen: list[Seen]) -> None:
    """A span fails or is skipped only for something that its tenant did."""
    record, ends = view.record, {}
    for each in sorted((each for each in seen if each.state in ("failed", "skipped")), key=lambda each: each.t1):
        ends.setdefault(version(each), each)
    for end in ends.values():
        name, code = f"{owner}'s span {end.job['batch']}", (end.job["failure"] or {}).get("code")
        since = max((each.t0 for each in seen if each.tries < end.tries and each.t0 < end.t1), default=0)
        view.count("P15", (name, version(end)))
        is_off = any(call["who"] == owner and may_act(call, since, end.t1) for call in record.spans_off)
        if end.state == "skipped":
            if not is_off:
                view.fail("P15", f"{name} is skipped, and nobody turned spans off", end)
        elif not (is_off and code == "cancelled" or mode == "only" and has_cause(view, owner, code, since, end.t1)):
            view.fail("P14", f"{name} failed as {end.job['failure']}, and its tenant gave no cause", end)


def has_cause(view: View, owner: str, code: str, t0: float, t1: float) -> bool:
    """With only spans, a span's batches are live. One may end under it, or have a witness that spoils it."""
    passed = max((bound.low for bound in view.frontier[owner] if bound.t1 < t0), default=0)
    calls = [call for op in WRITES for call in view.calls[op]]
    # A call that came after the backup is set aside, but its batch may have outlived the restore.
    for batch, seen in list(view.seen.items()):
        shown = {each.job["statement"] for each in seen if each.job and each.t1 > t0} - {None}
        calls += [call for call in view.record.writes.get(batch, ()) if call.get("statement") in shown]
    calls = [call for call in calls if call["who"] == owner and call["t0"] < t1 and call["batch"] >= passed]
    if code in ("inconsistent_witness", "unsatisfied_witness"):
        return any(call.get("quality") == "mixed" for call in calls)
    return code == "cancelled" and any(
        (call["op"] == "cancel" and may_act(call, t0, t1))
        or call.get("deadline")
        or any(twin["batch"] != call["batch"] for twin in view.record.sent.get(call.get("statement"), ()))
        for call in calls
    )


def cover_all(view: View, owner: str, last: dict, reads: list[tuple[dict, dict]]) -> int | None:
    """`reads` has the proofs of spans 0, 1, 2, ... Returns the first batch that they leave, if that can be told."""
    batch = 0
    for line, proof in reads:
        if (batch := cover(view, owner, last, batch, line, proof)) is None:
            break
    return batch


def cover(view: View, owner: str, last: dict, batch: int, line: dict, proof: dict) -> int | None:
    """Matches one span's proof with the batches from `batch` on. Returns the next batch, or None if it cannot go on."""
    record, name, public, witnesses = view.record, f"{owner}'s span {proof['batch']}", [], 0
    while witnesses < proof["witnesses"]:
        seen = last.get((owner, batch))
        if seen and seen.state == "skipped" and not witnesses:
            batch += 1
            continue
        if seen and seen.state == "failed" and seen.t0 >= line["t1"]:
            return view.fail("P101", f"{name} is published, and reaches batch {batch}, which has failed", line, seen)
        if not seen or seen.state not in ("proved", "published", "spanned", "skipped"):
            return None  # Nobody has read how it ended.
        statement = record.statements.get(seen.job["statement"])
        if seen.state == "skipped" or statement["circuit"] != proof["circuit"]:
            return view.fail(
                "P101", f"{name} reaches batch {batch}, which is skipped or of another circuit", line, seen
            )
        view.count("P103", (owner, batch))
        if seen.state == "spanned" and seen.job["span"] != proof["batch"]:
            view.fail("P103", f"{owner}/{batch} names span {seen.job['span']}, and belongs in {name}", line, seen)
        public, witnesses, batch = public + statement["public"], witnesses + statement["witnesses"], batch + 1
    view.count("P101", (name, proof["proof"]))
    if (public, witnesses) != (proof["public"], proof["witnesses"]):
        return view.fail("P101", f"{name} is not the statements of the batches up to {batch - 1}, in order", line)
    digest = statement_digest(proof["circuit"], witnesses, public)
    record.statements.setdefault(digest, statement | {"digest": digest, "public": public, "witnesses": witnesses})
    record.to_verify.setdefault((digest, proof["proof"]), line)
    if digest != statement["digest"]:
        record.long_spans.add(digest)
    return batch

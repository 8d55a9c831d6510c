"""The promises about spans, P101 to P103, held against one history."""

from answers import View, version
from programs import SPANS, statement_digest


def judge_spans(view: View, is_whole: bool) -> None:
    """`is_whole` says that this history has every batch and span, and that all have ended."""
    record = view.record
    for owner, mode in record.run.get("spanning", {}).items():
        series, last = owner + SPANS, {}
        for (tenant, number), seen in view.seen.items():
            if tenant in (owner, series):
                last[tenant, number] = max(seen, key=version)
                failed = next((each for each in seen if each.state == "failed"), None)
                if failed and tenant == series and mode == "both":
                    view.fail("P14", f"{series}/{number}, of proved batches, failed as {failed.job['failure']}", failed)
                if last[tenant, number].state == "spanned" and mode == "both":
                    view.fail("P103", f"{owner}/{number} has no proof of its own", last[tenant, number])
        batch = span = 0
        while batch is not None and (reads := view.proofs.get((series, span))):
            batch, span = cover(view, owner, last, batch, *reads[0]), span + 1
        for (tenant, number), seen in last.items() if is_whole and batch is not None else ():
            if tenant == owner and number >= batch and seen.state in ("published", "spanned"):
                view.fail("P101", f"{owner}/{number} is {seen.state}, and in no span", seen)


def cover(view: View, owner: str, last: dict, batch: int, line: dict, proof: dict) -> int | None:
    """Matches one span's proof with the batches from `batch` on. Returns the next batch, or None if it cannot go on."""
    record, name, public, witnesses = view.record, f"{owner}'s span {proof['batch']}", [], 0
    while witnesses < proof["witnesses"]:
        seen = last.get((owner, batch))
        if seen and seen.state == "skipped" and not witnesses:
            batch += 1
            continue
        if not seen or seen.state not in ("proved", "published", "spanned", "skipped"):
            return None  # Nobody has read how it ended.
        statement = record.statements.get(seen.job["statement"])
        if seen.state == "skipped" or statement["circuit"] != proof["circuit"]:
            return view.fail(
                "P101", f"{name} reaches batch {batch}, which is skipped or of another circuit", line, seen
            )
        if seen.state == "spanned" and seen.job["span"] != proof["batch"]:
            view.fail("P103", f"{owner}/{batch} names span {seen.job['span']}, and belongs in {name}", line, seen)
        public, witnesses, batch = public + statement["public"], witnesses + statement["witnesses"], batch + 1
    if (public, witnesses) != (proof["public"], proof["witnesses"]):
        return view.fail("P101", f"{name} is not the statements of the batches up to {batch - 1}, in order", line)
    digest = statement_digest(proof["circuit"], witnesses, public)
    record.statements.setdefault(digest, statement | {"digest": digest, "public": public, "witnesses": witnesses})
    record.to_verify.setdefault((digest, proof["proof"]), line)
    if digest != statement["digest"]:
        record.long_spans.add(digest)
    return batch

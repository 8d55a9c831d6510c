"""What `doctor` does to a record to break the promises about time. The record needs the `load` faults."""


def first(record, kind):
    return next(line for line in record.lines if line["kind"] == kind)


def answered(record, *ops):
    return [line for line in record.lines if line.get("op") in ops and line["status"] == 200]


def never_marked(record):
    slowed = first(record, "slowed")
    slowed["t1"] += 60
    for call in answered(record, "workers"):
        for worker in call["reply"]:
            if worker["address"] == slowed["address"]:
                worker["state"] = "ready"


def stretch(record, tenants, t0, t1, factor):
    """The proofs that came between these times take so many times as long, and the later ones follow them."""

    def later(at):
        return at + (factor - 1) * max(0, min(at, t1) - t0)

    for call in answered(record, "proof", "proofs"):
        if call["who"] in tenants:
            call["t1"] = later(call["t1"])
    return later


def falling_behind(record):
    stream = first(record, "stream")
    stream["t1"] = stretch(record, [stream["who"]], stream["t0"], stream["t1"], 1.25)(stream["t1"])


def collapse(phase):
    def change(record):
        line = first(record, "overload")
        later = stretch(record, set(line["tenants"]), *line[phase], 4)
        for span in (*line["busy"], line["flood"], line["backlog"]):
            span[:] = map(later, span)

    return change


SLOWDOWNS = {
    "P87": never_marked,
    "P88": falling_behind,
    "P89 in the flood": collapse("flood"),
    "P89 under the backlog": collapse("backlog"),
}

"""P61 for a backup that was restored on a spare machine: it has all that was seen before it began, and goes on."""

import json

from answers import LIVE, RANK, Seen, View, version
from covering import cover_all
from programs import SPANS


def judge_drill(whole: View, history: View, drill: dict) -> None:
    record = whole.record
    whole.count("P61", drill["n"])
    if "error" in drill:
        return whole.fail("P61", f"a backup that exited with 0 cannot be used: {drill['error']}", drill)
    jobs = {(job["tenant"], job["batch"]): job for job in json.loads(record.blob(drill["jobs"]))}
    for (tenant, batch), seen in history.seen.items():
        job = jobs.get((tenant, batch))
        known = max((each for each in seen if each.job and each.t1 < drill["keeps"]), key=version, default=None)
        if known and lacks(job, known):
            whole.fail("P61", f"{tenant}/{batch} was {known.state} before a backup, which has {job}", known, drill)
        elif job and ends_badly(job):
            whole.fail("P61", f"restored from a backup, {tenant}/{batch} is {job['state']}: {job['failure']}", drill)
    for feed in record.feeds():
        longer = (bound for bound in history.length[feed] if bound.t1 < drill["keeps"] and bound.low > drill[feed])
        if known := next(longer, None):
            whole.fail("P61", f"there were {known.low} {feed} before a backup, which has {drill[feed]}", known, drill)
    last = {key: Seen(drill["t0"], drill["t1"], drill["n"], it["tries"], it["state"], it) for key, it in jobs.items()}
    for owner, spans in json.loads(record.blob(drill["spans"])).items():
        held = {proof["batch"]: proof["proof"] for proof in spans["proofs"]}
        for (tenant, span), [(line, proof), *_] in history.proofs.items():
            if tenant == owner + SPANS and line["t1"] < drill["keeps"] and held.get(span) != proof["proof"]:
                whole.fail("P61", f"a backup lacks the proof of {owner}'s span {span}", line, drill)
        reached = cover_all(whole, owner, last, [(drill, proof) for proof in spans["proofs"]])
        if reached is not None and reached < spans["due"]:
            whole.fail("P102", f"restored from a backup, {owner}'s spans stop at {reached} of {spans['due']}", drill)


def lacks(job: dict | None, known: Seen) -> bool:
    if not job or (job["tries"], RANK[job["state"]]) < version(known):
        return True
    return job["tries"] == known.tries and job["statement"] != known.job["statement"]


def ends_badly(job: dict) -> bool:
    """`span` still runs when the jobs are listed, so a span may be live. How far spans get is judged apart."""
    is_stuck = job["state"] in LIVE and not job["tenant"].endswith(SPANS)
    return is_stuck or (job["failure"] or {}).get("code") in ("witness_lost", "internal")

"""Shows that the checker can fail:  scripts/check-promises doctor FOLDER [PROMISE...]

It takes the record of a finished run with `--faults load`, doctors it once for each promise,
and expects the checker to name that promise. The folder is not changed. It exits with 1 if a doctored record passes,
or if a harmless change gets an alarm.
"""

import copy
import hashlib
import json
import pickle
import sys

from answers import LIVE, Broken, job_of, version
from checker import Record
from programs import SPANS, owner_of
from slowdowns import SLOWDOWNS


def calls(r, op=None, test=lambda call: True, status=200):
    return [c for c in r.lines if c["kind"] == "call" and op in (None, c["op"]) and c["status"] == status and test(c)]


def line(r, kind):
    return next(each for each in reversed(r.lines) if each["kind"] == kind)


def add(r, like, at=None, **changes):
    """A copy of a line, after everything else unless a time is given."""
    t0 = at or max(each["t1"] for each in r.lines[-50:]) + 1
    r.lines.append(copy.deepcopy(like) | {"t0": t0, "t1": t0 + 0.01, "n": len(r.lines) + 1} | changes)
    return r.lines[-1]


def jobs(r):
    for each in r.lines:
        reply = each.get("reply") if each.get("status") == 200 else None
        yield from (
            [each["job"]]
            if each["kind"] == "event"
            else []
            if not isinstance(reply, dict)
            else reply.get("jobs") or filter(None, [job_of(each)])
        )


def everywhere(r, call, states=None, **changes):
    for job in jobs(r):
        if (job["tenant"], job["batch"]) == (call["who"], call["batch"]) and (states is None or job["state"] in states):
            job.update(changes)


def simple(r, skip=0):
    """The acknowledgement of a batch that was sent once, and simply proved."""
    r.index()
    is_simple = lambda c: (
        len(r.writes[c["who"], c["batch"]]) == 1 == len(r.sent[c["statement"]])
        and c["quality"] == "good"
        and not c["deadline"]
        and c["batch"] > 3
    )
    return [
        c
        for c in calls(r, "submit", is_simple)
        if c["way"] == "one" and job_of(c)["state"] in LIVE and not r.liars[c["who"], c["batch"]]
    ][skip]


def status(r, call, at=None, **changes):
    return add(r, call, at, op="status", reply=job_of(call) | changes)


def store(r, data):
    r.blobs[name := hashlib.sha256(data).hexdigest()] = data
    return name


def failed(r, call, code):
    everywhere(r, call, ("proved", "published"), state="failed", waiting=None, failure={"code": code, "reason": "so"})


def refusal(r, like, code, status, at=None, **more):
    return add(r, like, at, status=status, reply={"code": code, "message": "no", **more})


def receipt(r, change, test=lambda receipt: receipt["proved"]):
    """Changes one receipt wherever it was read."""
    entries = [entry for call in calls(r, "receipts") for entry in call["reply"]]
    chosen = next(entry["blob"] for entry in entries if test(json.loads(r.blob(entry["blob"]))["receipt"]["receipt"]))
    value = json.loads(r.blob(chosen))
    change(value["receipt"]["receipt"], value["receipt"])
    for entry in (entry for entry in entries if entry["blob"] == chosen):
        entry["blob"] = store(r, json.dumps(value).encode())


def verdict(r):
    return calls(r, "verdicts", lambda c: c["who"] == "market" and c["reply"])[0]["reply"][0]


def honest(r):
    return next(each["address"] for each in r.lines if each["kind"] == "worker" and each["role"] == "honest")


def cut(r, kind, how, promise, keeps):
    call = simple(r)
    made = add(r, {"kind": kind, "how": how, "promise": promise, "keeps": keeps, "code": 0, "said": ""})
    refusal(r, call | {"op": "status"}, "not_found", 404)
    return made


def flip_proof(r):
    proof = calls(r, "proof")[0]["reply"]
    data = r.blob(proof["proof"])
    proof["proof"] = store(r, data[:-40] + bytes([data[-40] ^ 1]) + data[-39:])


def other_statement(r):
    calls(r, "proof")[0]["reply"]["public"][0] = "7"


def proved_twice(r):
    a, b = simple(r), next(c for c in (simple(r, n) for n in range(1, 20)) if c["who"] == simple(r)["who"])
    everywhere(r, b, statement=a["statement"])


def same_witness_runs_again(r):
    call = calls(r, "submit", lambda c: (job_of(c) or {}).get("failure") and c["quality"] == "too_big")[0]
    name = {"batch": 10**4}
    add(r, call, **name, reply=job_of(call) | name | {"tries": 1})
    add(r, call, **name, reply=job_of(call) | name | {"tries": 2})


def replaced(r, state):
    a, b = simple(r), simple(r, 1)
    name = {"batch": 10**4, "tenant": a["who"]}
    add(r, a, batch=10**4, reply=job_of(a) | name)
    if state == "skipped":
        add(r, a, op="skip", batch=10**4, reply=job_of(a) | name | {"state": "skipped"})
    else:
        add(r, b, who=a["who"], batch=10**4, reply=job_of(b) | name | {"tries": 2})


def early_deadline(r):
    call = simple(r)
    call["deadline"] = 3000
    failed(r, call, "deadline_passed")


def late_deadline(r):
    call = simple(r)
    job = job_of(call) | {"batch": 10**4}
    add(r, call, batch=10**4, deadline=1, reply=job)
    end = r.lines[-1]["t1"]
    for step in range(1, 60):
        add(r, call, end + step * 0.2, op="status", batch=10**4, reply=job)


def other_reason(r):
    call = calls(r, "submit", lambda c: (job_of(c) or {}).get("failure") and c["quality"] == "too_big")[0]
    job_of(add(r, call))["failure"]["reason"] = "gate 1"


def false_conflict(r):
    call = simple(r)
    refusal(r, call, "conflict", 409)
    status(r, call, state="published", waiting=None)


def no_quorum(r):
    call = simple(r)
    add(r, {"kind": "fault", "what": "kill", "nodes": ["etcd0", "etcd1"], "down": [call["t0"] - 1, call["t1"] + 1]})


def lost_slice(r):
    stored = calls(r, "slices")[0]
    add(r, stored, op="upload", reply={"id": stored["upload"], "offset": 0, "slices": []})


def frame(r):
    number, address = verdict(r)["number"], honest(r)
    for entry in (entry for call in calls(r, "verdicts") for entry in call["reply"] if entry["number"] == number):
        entry["worker"] = address


def spoil_bundle(r):
    reply = calls(r, "evidence")[0]["reply"]
    data = r.blob(reply["blob"])
    reply["blob"] = store(r, data[:50] + bytes([data[50] ^ 1]) + data[51:])


def listed(r, address, **state):
    call = add(r, calls(r, "workers")[-1], line(r, "end")["t0"] + 10)
    call["reply"] = [w for w in call["reply"] if w["address"] != address] + [
        {"address": address, "state": "ready", "connected": True} | state
    ]


def slow_blame(r):
    r.lines = [each for each in r.lines if each["kind"] != "fault"]
    everywhere(r, simple(r), blame_ms=60_000)


def new_challenge(r):
    r.index()
    log = next(log for log in r.logs.values() if any(e["event"] == "seen" and not r.liars[e["run"]] for e in log))
    log.append(next(e for e in log if e["event"] == "seen" and not r.liars[e["run"]]) | {"challenges": "0" * 64})


def challenge_before_a_disaster(is_logged=True, is_read=False, bucket_kept=False, elsewhere=False):
    """A lie and a second challenge, and then a backup is restored. With none of the changes, nothing is wrong."""

    def change(r):
        r.index()
        liar, log = next((worker, log) for worker, log in r.logs.items() if log and worker not in r.convicted)
        at = max(each["t1"] for each in r.lines) + 1
        seen = next(e for e in log if e["event"] == "seen") | {"run": "0" * 32, "at_ms": 1000 * at}
        log += [seen, seen | {"event": "lie"}, seen | {"challenges": "0" * 64, "at_ms": 1000 * at + 200}]
        r.logged_verdicts = r.logged_verdicts + [(liar, 1000 * at + 100)] * is_logged
        if is_read:
            is_that_feed = lambda c: c["who"] == "market" and (c.get("cell", 0) != r.home(seen["tenant"])) == elsewhere
            add(r, calls(r, "verdicts", is_that_feed)[-1], at + 0.3)
        restore = {"kind": "restore", "how": "backup", "promise": None, "code": 0, "said": ""}
        add(r, restore, at + 1, keeps=at - 1, bucket_kept=bucket_kept)

    return change


def revoked_and_in(r):
    add(r, calls(r, "workers")[0], line(r, "begin")["t0"], op="revoke", worker=honest(r), reply={})


def drop_receipt(r):
    call = simple(r)
    receipt(
        r,
        lambda receipt, _: receipt.update(proved=False),
        lambda receipt: (receipt["tenant"], receipt["batch"]) == (call["who"], call["batch"]),
    )


def pay_convict(r):
    def pay(receipt, _):
        for each in (
            each for worker in receipt["workers"] for each in worker["lines"] if each["credit"] == "forfeited"
        ):
            each["credit"] = "used"

    r.check()
    for worker in r.workers.values():
        worker["behaviour"] = "garbage" if worker["role"] == "liar" else worker["behaviour"]
    runs = {(judged.get("run"), judged.get("worker")) for judged in r.judged.values()}
    lied = lambda receipt, w: any(
        (w["worker"], receipt["run"], each["chunk"], receipt["steps"][each["barrier"]]) in r.lies for each in w["lines"]
    )
    receipt(
        r,
        pay,
        lambda receipt: any((receipt["run"], w["worker"]) in runs and lied(receipt, w) for w in receipt["workers"]),
    )


def shorten_feed(r):
    """The receipts of the second half never come."""
    top = max(entry["number"] for call in calls(r, "receipts") for entry in call["reply"])
    for call in calls(r, "receipts"):
        call["reply"] = [entry for entry in call["reply"] if entry["number"] < top // 2]


def short_export(r):
    add(
        r,
        calls(r, "verdicts", lambda c: c["who"] == "market")[0],
        op="verdicts.csv",
        start=0,
        reply={"blob": store(r, b"number,worker\n")},
    )


def one_member(r):
    fault = add(r, {"kind": "fault", "what": "one-member", "nodes": ["etcd0"], "how": "kill"})
    fault["t1"] += 5
    refusal(r, simple(r), "unavailable", 503, fault["t0"] + 1)


def stale_member(r):
    for revision in (10**9, 5):
        add(r, {"kind": "etcd-read", "node": "etcd0", "revision": revision})


def backup_that(change):
    """A drill after the end, which has all that the service had then, but for the change."""

    def doctor(r):
        r.check()
        held = [job for seen in r.view.seen.values() if (job := max(seen, key=version).job)]
        spans = {owner: {"due": 0, "proofs": []} for owner in r.run["spanning"]}
        for tenant, span in sorted(job for job in r.view.proofs if job[0].endswith(SPANS)):
            spans[owner_of(tenant)]["proofs"].append(dict(r.view.proofs[tenant, span][0][1]))
        change(held, spans.get("settler"))
        blobs = {key: store(r, json.dumps(value).encode()) for key, value in (("jobs", held), ("spans", spans))}
        add(r, {"kind": "drill", "keeps": line(r, "end")["t0"], **blobs, **dict.fromkeys(r.feeds(), 10**6)})

    return doctor


def drop_span_job(held, _):
    held.remove(next(job for job in held if job["tenant"].endswith(SPANS)))


def span_ends(state, failure=None):
    def change(r):
        call = calls(r, "status", lambda c: c["who"] == "settler" + SPANS)[0]
        add(r, call, batch=10**4)["reply"].update(batch=10**4, state=state, failure=failure)

    return change


def span_lost_in_a_restore(r):
    call = calls(r, "list", lambda c: c["who"] == "settler" + SPANS)[0]
    add(r, {"kind": "restore", "how": "etcd-lost", "promise": None, "keeps": 0, "code": 0, "said": ""})
    add(r, call, start=0, reply={"next_batch": 0, "jobs": []})


def cancelled_under_a_span(r):
    job = next(job for job in jobs(r) if job["state"] == "spanned")
    call = {"who": job["tenant"], "batch": job["batch"]}
    everywhere(r, call, ["spanned"], state="failed", failure={"code": "cancelled", "reason": "so"})


def unchecked(r):
    receipt(r, lambda receipt, _: receipt["workers"][0]["lines"][0].update(credit="unchecked"))


def unchecked_beside_damage(r):
    add(r, {"kind": "damage", "key": "another", "hits": 3, "loses": "0" * 64}, line(r, "run")["t0"])
    unchecked(r)


def convict_in_an_unknown_cell(r):
    sent, log = add(r, simple(r), who="newcomer", status=None), r.logs[verdict(r)["worker"]]
    log.append(log[0] | {"event": "seen", "tenant": "newcomer", "batch": sent["batch"], "at_ms": sent["t1"] * 1000})


def second_cell(r):
    call = calls(r, "receipts", lambda c: c["reply"] and c["cell"] == 1)[0]
    add(r, call, cell=0, start=10**5, after=None, reply=[call["reply"][0] | {"number": 10**5}])


def convict_elsewhere(r):
    r.index()
    known, verdict = min(r.verdicts.values(), key=lambda each: each[0]["t1"])
    tenant, batch = next(
        job for job, sent in r.writes.items() if r.home(job[0]) != verdict["cell"] and sent[0]["t0"] > known["t1"] + 6
    )
    log = r.logs[verdict["worker"]]
    request = next(event for event in log if event["event"] == "seen")
    log.append(request | {"tenant": tenant, "batch": batch, "at_ms": line(r, "end")["t0"] * 1000})


def after_retirement(**answer):
    def change(r):
        retired = calls(r, "retire")[0]
        ready = calls(r, "circuit", lambda c: c["circuit"] == retired["circuit"] and c["reply"]["state"] == "ready")[0]
        add(r, ready, at=retired["t1"] + 0.001, who=retired["who"], **answer)

    return change


def span_of_others(change):
    """Changes the public inputs of a span of several witnesses, wherever it was read."""

    def doctor(r):
        reads = calls(r, "proof", lambda c: c["who"].endswith(SPANS))
        proofs = [c["reply"] for c in reads] + [
            proof for c in calls(r, "proofs", lambda c: c["who"].endswith(SPANS)) for proof in c["reply"]["proofs"]
        ]
        chosen = next(proof["proof"] for proof in proofs if proof["witnesses"] > 1)
        for proof in (proof for proof in proofs if proof["proof"] == chosen):
            proof["public"] = change(proof["public"], len(proof["public"]) // proof["witnesses"])

    return doctor


def work_while_drained(r):
    r.index()
    call = simple(r)
    worker = next(worker for worker, log in r.logs.items() if any(e["event"] == "seen" for e in log))
    request = next(e for e in r.logs[worker] if e["event"] == "seen")
    r.lines = [each for each in r.lines if each["kind"] != "fault"]
    add(r, calls(r, "drain")[0], at=call["t0"] - 1, worker=worker)
    r.logs[worker].append(request | {"tenant": call["who"], "batch": call["batch"], "at_ms": call["t1"] * 1000})


def drained_beside_a_fault(r):
    work_while_drained(r)
    add(r, {"kind": "fault", "what": "kill", "nodes": ["garage0"]}, r.lines[-1]["t0"])


def old_history(r):
    call = calls(r, "receipts", lambda c: c["reply"])[-1]
    value = json.loads(r.blob(call["reply"][-1]["blob"]))
    made = cut(r, "restore", "etcd-lost", None, 0)
    event = next(e for log in r.logs.values() for e in log) | {
        "run": "f" * 32,
        "at_ms": made["t1"] * 1000 + 5000,
        "batch": 10**4,
    }
    add(r, simple(r), batch=10**4, who=event["tenant"], status=None)
    next(iter(r.logs.values())).append(event)
    value["receipt"]["receipt"]["run"] = event["run"]
    add(
        r,
        call,
        start=value["number"],
        after=None,
        reply=[{"number": value["number"], "blob": store(r, json.dumps(value).encode())}],
    )


def missed(promise):
    def change(r):
        add(r, {"kind": "expected", "promise": promise, "what": "it ends", "within": 90, "held": False})["t1"] += 200

    return change


def held_job(r):
    call, end = simple(r), line(r, "end")["t0"]
    for later in (1, 200):
        add(r, call, end + later, batch=10**4, reply=job_of(call) | {"batch": 10**4})


def held_beside_an_overload(r):
    end = line(r, "end")["t0"]
    held_job(r)
    phases = {"busy": [], "flood": [end, end + 100], "backlog": [end + 100, end + 300]}
    add(r, {"kind": "overload", "tenants": [], "offered": 0, "killed": False, **phases})


def forced_election(r):
    call, end = calls(r, "overview")[-1], line(r, "end")["t0"] + 100
    add(r, {"kind": "fault", "what": "hostile", "attack": "a flood", "nodes": [], "staged": True}, end)["t1"] += 10
    for step in (1, 2):
        add(r, call, end + step)["reply"]["epoch"] += step


def other_scheme(r):
    call = add(r, calls(r, "circuit", lambda c: c["reply"]["state"] == "ready")[0], op="register")
    call["scheme"] = "another"


def keep(r, test):
    r.lines = list(filter(test, r.lines))


def excuse_gaps(r):
    for each in [each for each in r.lines if each.get("promise") == "P112"]:
        each["held"] = False
        add(r, {"kind": "fault", "what": "kill", "nodes": ["garage0"]}, each["t0"], t1=each["t1"])


DOCTORS = {
    "P1": flip_proof,
    "P2": other_statement,
    "P3": lambda r: job_of(simple(r)).update(statement="0" * 64),
    "P4": lambda r: simple(r).update(quality="false"),
    "P5": lambda r: add(r, calls(r, "proof")[0])["reply"].update(proof=store(r, b"other")),
    "P6": proved_twice,
    "P7": lambda r: refusal(r, simple(r) | {"op": "status"}, "not_found", 404),
    "P8": lambda r: line(r, "settled").update(ended=False),
    "P9": lambda r: (
        status(r, calls(r, "cancel")[0] | {"batch": 10**4}, batch=10**4)
        and status(r, calls(r, "cancel")[0] | {"batch": 10**4}, batch=10**4, state="proving", failure=None)
    ),
    "P10": lambda r: status(r, simple(r)),
    "P11": lambda r: status(
        r, simple(r), simple(r)["t1"], state="failed", failure={"code": "cancelled", "reason": "so"}
    ),
    "P12": same_witness_runs_again,
    "P13": lambda r: replaced(r, "live"),
    "P14": lambda r: failed(r, simple(r), "inconsistent_witness"),
    "P15": lambda r: failed(r, simple(r), "cancelled"),
    "P16": early_deadline,
    "P17": late_deadline,
    "P18": other_reason,
    "P19": lambda r: job_of(calls(r, "cancel")[0]).update(state="proving", failure=None),
    "P20": lambda r: replaced(r, "skipped"),
    "P21": false_conflict,
    "P22": lambda r: refusal(r, simple(r), "queue_full", 429, retry_after_ms=5),
    "P23": no_quorum,
    "P24": lambda r: status(r, simple(r), line(r, "begin")["t0"], batch=simple(r)["batch"] + 40, state="published"),
    "P25": lambda r: add(r, calls(r, "list", lambda c: c["reply"]["next_batch"] > 1)[-1])["reply"].update(next_batch=0),
    "P26": lambda r: calls(r, "proofs", lambda c: c["reply"]["proofs"])[0]["reply"]["proofs"].pop(0),
    "P27": lambda r: r.lines.remove(
        [e for e in r.lines if e["kind"] == "event" and e["job"]["state"] == "published" and e["job"]["batch"] == 2][0]
    ),
    "P28": lambda r: calls(r, "list", lambda c: len(c["reply"]["jobs"]) > 2)[0]["reply"]["jobs"].reverse(),
    "P30": lost_slice,
    "P31": lambda r: add(r, calls(r, "circuits")[0], reply=[]),
    "P32": lambda r: calls(r, "key")[0]["reply"].update(blob="0"),
    "P33": lambda r: add(r, calls(r, "overview")[0])["reply"].update(epoch=0),
    "P34": lambda r: refusal(r, simple(r), "internal", 500),
    "P35": lambda r: add(r, simple(r), op="trespass"),
    "P36": frame,
    "P37": spoil_bundle,
    "P38": lambda r: listed(r, honest(r), state="faulty"),
    "P39": lambda r: add(r, calls(r, "verdicts", lambda c: c["who"] == "market")[0], start=0, reply=[]),
    "P40": lambda r: listed(r, verdict(r)["worker"]),
    "P41": lambda r: everywhere(r, simple(r), attempts=2),
    "P42": lambda r: everywhere(r, simple(r), attempts=50),
    "P42 at no cost of a key": lambda r: everywhere(r, simple(r), attempts=3),
    "P43": slow_blame,
    "P44": new_challenge,
    "P44 before a disaster, with no verdict logged": challenge_before_a_disaster(is_logged=False),
    "P44 before a disaster, with none in the feed": challenge_before_a_disaster(is_read=True),
    "P44 before a disaster that may lose nothing": challenge_before_a_disaster(bucket_kept=True),
    "P46": revoked_and_in,
    "P47": lambda r: listed(r, honest(r), connected=False),
    "P48": lambda r: add(r, calls(r, "receipts")[0], start=1, after=None, reply=[]),
    "P49": lambda r: receipt(
        r,
        lambda _, signed: signed.update(
            signature=signed["signature"][:9]
            + ("0" if signed["signature"][9] != "0" else "1")
            + signed["signature"][10:]
        ),
    ),
    "P50": drop_receipt,
    "P51": lambda r: receipt(
        r, lambda receipt, _: receipt["workers"][0]["lines"].extend([{"chunk": 0, "barrier": 0, "credit": "used"}] * 2)
    ),
    "P52": pay_convict,
    "P53": pay_convict,
    "P54": shorten_feed,
    "P55": lambda r: refusal(r, calls(r, "receipts", lambda c: c["after"])[0], "forked", 409),
    "P56": short_export,
    "P57": lambda r: add(
        r, {"kind": "exit", "node": "coordinator0", "role": "coordinator", "code": -11, "disk_full": False}
    ),
    "P58": one_member,
    "P59": stale_member,
    "P60": lambda r: line(r, "stores").update(missing=["etcd1"]),
    "P61": lambda r: cut(r, "restore", "backup", None, line(r, "end")["t0"]),
    "P61 by a drill": backup_that(lambda held, _: held.clear()),
    "P62": lambda r: (
        cut(r, "restore", "etcd-lost", None, 0)
        and add(r, calls(r, "list", lambda c: c["who"] == "tollgate")[0], start=0, reply={"next_batch": 0, "jobs": []})
    ),
    "P63": lambda r: cut(r, "rollback", "bucket-rollback", "P63", 0),
    "P64": lambda r: cut(r, "rollback", "both-back", "P64", 0),
    "P65": lambda r: cut(r, "restore", "etcd-lost", "P65", 0),
    "P66": old_history,
    **{promise: missed(promise) for promise in ("P69", "P76", "P77", "P112", "P117", "P118", "P119")},
    "P71": held_job,
    "P71 beside an overload": held_beside_an_overload,
    "P72": forced_election,
    "P73": lambda r: add(r, {"kind": "out-of-memory", "node": "coordinator0", "mib": 4096}),
    "P74": lambda r: add(
        r, {"kind": "observed", "promise": "P74", "what": "a revoked token makes no job", "held": False}
    ),
    "P75": other_scheme,
    **SLOWDOWNS,
    "P90": unchecked,
    "P90 beside damage to another run": unchecked_beside_damage,
    "P91": lambda r: line(r, "observed").update(promise="P91", held=False),
    "P92": lambda r: add(r, {"kind": "observed", "promise": "P92", "what": "nobody leads", "held": False}),
    "P98": lambda r: add(r, calls(r, "receipts")[0], op="no-cell"),
    "P99": after_retirement(),
    "P99 by a lost key": after_retirement(op="key", status=404, reply={"code": "not_found", "message": "no"}),
}
WITH_CELLS = {
    "P33 in a cell": lambda r: add(r, line(r, "leading"), node="another"),
    "P40 in an unknown cell": convict_in_an_unknown_cell,
    "P96": second_cell,
    "P97": convict_elsewhere,
}
WITH_SPANS = {
    "P101 by a swap": span_of_others(lambda public, each: public[each:] + public[:each]),
    "P101 by a repeat": span_of_others(lambda public, each: public[:each] + public[:-each]),
    "P101 by a late cancel": cancelled_under_a_span,
    "P102": lambda r: add(r, {"kind": "span-exit", "who": "fickle", "code": 2, "said": "spans go on"}),
    "P102 with spans left on": lambda r: add(r, {"kind": "span-exit", "who": "settler", "code": 1, "said": "spans go on"}),
    "P102 in a drill": backup_that(lambda _, spans: spans.update(due=10**4)),
    "P101 in a drill": backup_that(lambda _, spans: spans["proofs"].insert(1, spans["proofs"][0])),
    "P61 by a span's job": backup_that(drop_span_job),
    "P61 by a span's proof": backup_that(lambda _, spans: spans["proofs"].pop()),
    "P62 by spans": span_lost_in_a_restore,
    "P14 by a span": span_ends("failed", {"code": "cancelled", "reason": "so"}),
    "P15 by a span": span_ends("skipped"),
    "P103": lambda r: [job.update(span=job["span"] + 1) for job in jobs(r) if job["state"] == "spanned"],
}
WITH_DRAINS = {"P104": work_while_drained, "P104 beside a fault": drained_beside_a_fault}
# These break nothing, and leave no case of the promise to judge.
BLINDING = {
    "P35 with no probe": lambda r: keep(r, lambda each: each.get("op") != "trespass"),
    "P112 with every case excused": excuse_gaps,
}
# These break no promise.
HARMLESS = {
    "P44 with a verdict that was destroyed unread": challenge_before_a_disaster(),
    "P61 with a whole backup": backup_that(lambda *_: None),
}
HARMLESS_WITH_CELLS = {
    "P44 with a read of another cell's feed": challenge_before_a_disaster(is_read=True, elsewhere=True),
}


def main():
    original = Record(sys.argv[1])
    original.sample = 0
    frozen, missed = pickle.dumps((original.lines, original.logs)), 0
    before = {(each.promise, each.what) for each in original.check()}
    more = (WITH_CELLS if len(original.cells) > 1 else {}) | (WITH_SPANS if original.run.get("spanning") else {})
    more |= WITH_DRAINS if calls(original, "drain") else {}
    harmless = HARMLESS | (HARMLESS_WITH_CELLS if len(original.cells) > 1 else {})
    for promise, change in (DOCTORS | more | BLINDING | harmless).items():
        if sys.argv[2:] and promise.split()[0] not in sys.argv[2:]:
            continue
        record = copy.copy(original)
        record.lines, record.logs = pickle.loads(frozen)
        try:
            change(record)
        except (IndexError, StopIteration):
            print(f"{promise}: MISSED, since this record has nothing to doctor for it")
            missed += 1
            continue
        broken, name = record.check(), promise.split()[0]
        found = [each for each in broken if each.promise == name and (each.promise, each.what) not in before]
        if promise in BLINDING:
            is_noticed = name in original.cases and name in record.unjudged_aims(broken)
            found = [Broken(name, "it is not judged", ())] * is_noticed
        if promise in harmless:
            print(f"{promise}: FALSE ALARM: {found[0].what[:130]}" if found else f"{promise}: no alarm", flush=True)
            missed += bool(found)
            continue
        print(f"{promise}: caught: {found[0].what[:130]}" if found else f"{promise}: MISSED", flush=True)
        missed += not found
    return int(missed > 0)


sys.exit(main())

"""The promises about one history: the answers between two rollbacks, and those before that were to be kept."""

import bisect
import collections
import csv
import json
import re

from answers import (
    FAILS_AS,
    LIVE,
    NEVER,
    WRITES,
    View,
    code_of,
    group,
    is_in_doubt,
    job_of,
    version,
)
from programs import SPANS, owner_of, tool


def lines_of(receipt: dict, credit: str | None = None) -> collections.Counter[tuple[str, int, int]]:
    return collections.Counter(
        (worker["worker"], line["chunk"], line["barrier"])
        for worker in receipt["workers"]
        for line in worker["lines"]
        if credit in (None, line["credit"])
    )


class History(View):
    def runs(self, era):
        """Matches each run of each batch to a call that started it, under ever stricter rules."""
        record, kept = self.record, {line["n"] for line in self.lines}
        excused = max(
            (
                cut["at"]
                for cut in record.cuts[:era]
                if cut["kind"] == "restore" and cut["how"] in ("etcd-lost", "bucket-rollback")
            ),
            default=0,
        )
        answers = group()  # When each cell's leader answered.
        for call in sorted((call for calls in self.calls.values() for call in calls), key=lambda call: call["t1"]):
            if call["status"] == 200:
                answers[call.get("cell", record.home(call["who"]))].append(call["t1"])
        answers.pop(None, None)
        for (tenant, batch), seen in self.seen.items():
            answered = answers[record.home(tenant)]
            name, jobs = f"{tenant}/{batch}", [each for each in seen if each.job]
            if not jobs or tenant.endswith(SPANS):  # covering.py judges their runs.
                continue
            doubt = lambda call: is_in_doubt(call) or call["n"] not in kept
            calls = [call for call in record.writes.get((tenant, batch), []) if is_in_doubt(call) or job_of(call)]
            first = lambda some: min(some, key=lambda each: each.t1, default=None)
            skipped, last, runs = (
                first(each for each in jobs if each.state == "skipped"),
                max(each.tries for each in jobs),
                {},
            )
            if skipped and not any(call["op"] == "skip" and call["t0"] < skipped.t1 for call in calls):
                self.fail("P15", f"{name} is skipped, and nobody asked", skipped)
            for tries in range(1, last + 1):
                own = [each for each in jobs if each.tries == tries]
                end, over = (
                    first(each for each in own if each.state in ("failed", "proved", "published")),
                    first(e for e in jobs if version(e) > (tries, 0)),
                )
                begun, before = (
                    first(each for each in jobs if each.tries >= tries),
                    max((each.t0 for each in seen if each.tries < tries), default=0),
                )
                could = lambda call: (
                    doubt(call)
                    or job_of(call)["tries"] == tries
                    or call.get("way") == "command"
                    and job_of(call)["tries"] > tries
                )
                runs[tries] = run = {
                    "statement": own[0].job["statement"] if own else None,
                    "end": end,
                    "begun": begun,
                    "code": end and end.job["failure"] and end.job["failure"]["code"],
                    "adopted": bool(end) and not end.job["failure"] and not end.job["attempts"],
                    "live": [each for each in own if each.state in LIVE],
                    "starters": [
                        c
                        for c in calls
                        if c["op"] in ("submit", "open", "retry")
                        and c["t0"] < begun.t1
                        and could(c)
                        and (doubt(c) or c["t1"] > before)
                    ],
                    "cancelled": bool(over)
                    and any(c["op"] == "cancel" and c["t0"] < over.t1 and could(c) for c in calls),
                }
                if run["code"] == "cancelled" and not run["cancelled"]:
                    self.fail("P15", f"{name} is cancelled, and nobody asked", end)
                if run["code"] and (
                    not end.job["failure"]["reason"]
                    or run["code"] in ("internal", "too_many_attempts")
                    or run["code"] == "witness_lost"
                    and not record.was_damaged(run["statement"], end.t1)
                ):
                    self.fail("P14", f"{name} failed as {end.job['failure']}", end)

            over_all = max(jobs, key=lambda each: each.t1)

            def fits(rules, tries, call, sent, earlier):
                run, lost = runs[tries], tries > 1 and runs[tries - 1]["code"] == "witness_lost"
                if run["statement"] not in (None, sent["statement"]) or call["op"] == "open" and not run["adopted"]:
                    return False
                if (
                    "P12" in rules
                    and call["op"] == "submit"
                    and earlier
                    and (earlier["statement"], earlier["witness"]) == (sent["statement"], sent["witness"])
                    and not lost
                    and not run["adopted"]
                ):
                    return False
                is_bad = run["code"] and run["code"].endswith(("_witness", "calculator_failed"))
                if "P14" in rules and is_bad and sent["quality"] == "good":
                    return False
                if "P18" in rules and is_bad and run["code"] not in FAILS_AS[sent["quality"]]:
                    return False
                if (
                    "P16" in rules
                    and run["code"] == "deadline_passed"
                    and run["end"].t1 - call["t0"] < (sent["deadline"] or 21600)
                ):
                    return False
                could_fail = (
                    run["code"]
                    or run["cancelled"]
                    or sent["deadline"]
                    or sent["quality"] != "good"
                    or excused
                    or record.was_damaged(sent["statement"], over_all.t1)
                )
                if not could_fail and ("P13" in rules and tries < last or "P20" in rules and tries == last and skipped):
                    return False
                if "P17" in rules and sent["deadline"] and run["live"]:
                    times = answered[
                        bisect.bisect(answered, first(run["live"]).t1) : bisect.bisect(
                            answered, max(each.t0 for each in run["live"])
                        )
                    ]
                    gaps = [b - a for a, b in zip(times, times[1:])]
                    return sum(gap if gap < 0.5 else -2 for gap in gaps) < sent["deadline"] + 3
                return True

            def match(rules, tries=1, earlier=None, used=frozenset()):
                if tries > last:
                    return True
                for call in runs[tries]["starters"]:
                    sent = earlier if call["op"] == "retry" else call
                    if sent and call["n"] not in used and fits(rules, tries, call, sent, earlier):
                        if match(rules, tries + 1, sent, used if call.get("way") == "command" else used | {call["n"]}):
                            return True
                return False

            rules = {
                "P15": "a run that no call can have started",
                "P12": "a new run, though the same witness was sent again",
                "P14": "a true witness that failed as a bad one",
                "P18": "a bad witness that failed with the wrong code",
                "P16": "a run that failed before its deadline",
                "P13": "a live run that another replaced",
                "P20": "a live run that was skipped",
                "P17": "a run that outlived its deadline",
            }
            self.count_runs(name, runs, calls)
            if not match(set(rules)):
                promise = next(rule for count, rule in enumerate(rules) if not match(set(list(rules)[: count + 1])))
                self.fail(
                    promise,
                    f"{name} has {rules[promise]}",
                    *sorted(
                        {(run["end"] or run["begun"]).n for run in runs.values()} | {call["n"] for call in calls[:8]}
                    ),
                )

    def count_runs(self, name, runs, calls):
        sent = [(call["statement"], call["witness"]) for call in calls if "statement" in call and job_of(call)]
        self.count("P12", name, len(runs) > 1 or len(sent) > len(set(sent)))
        for tries, run in runs.items():
            case, starters = (name, tries), run["starters"]
            self.count("P14", case, run["end"] and all(call.get("quality") == "good" for call in starters))
            self.count("P15", case)
            self.count("P16", case, run["code"] == "deadline_passed")
            self.count("P17", case, run["live"] and all(call.get("deadline") for call in starters))
            self.count("P18", case, any(run["code"] in codes for codes in FAILS_AS.values()))
            self.count("P106", case, run["end"] and all(call.get("quality") == "misstated" for call in starters))

    def writes(self):
        record, reasons = self.record, {}
        for call in (call for op in WRITES for call in self.calls[op]):
            op, job, code, name = call["op"], job_of(call), code_of(call), f"{call['who']}/{call['batch']}"
            seen = self.seen.get((call["who"], call["batch"]), [])
            before = max((each for each in seen if each.t1 < call["t0"]), key=version, default=None)
            after = min((each for each in seen if each.t0 > call["t1"]), key=version, default=None)
            is_taken = before and before.job and before.state not in ("failed", "skipped")
            if is_taken and "statement" in call and (job or code == "conflict"):
                self.count("P13", call["n"], call["statement"] != before.job["statement"])
            self.count("P19", call["n"], job and op in ("cancel", "skip", "retry"))
            if job and op in ("submit", "open"):
                self.count("P3", call["n"])
                self.count("P4", call["statement"], all(c["quality"] != "good" for c in record.sent[call["statement"]]))
                if (job["statement"], job["batch"]) != (call["statement"], call["batch"]):
                    self.fail("P3", f"{name} was acknowledged with another statement", call)
                if (
                    call["quality"] == "truncated"
                    and job["state"] not in ("proved", "published", "spanned")
                    and not any(
                        other["quality"] != "truncated"
                        for other in record.writes[call["who"], call["batch"]]
                        if other.get("statement") == call["statement"]
                    )
                ):
                    self.fail("P18", f"{name}: a cut file made a job", call)
                if (
                    op == "submit"
                    and job["failure"]
                    and job["failure"]["code"] in ("unsatisfied_witness", "malformed_witness")
                    and call["quality"] != "mixed"
                ):
                    was = reasons.setdefault((call["statement"], call["witness"]), call)
                    if job_of(was)["failure"] != job["failure"] or not re.search(r"\d", job["failure"]["reason"]):
                        self.fail(
                            "P18",
                            f"one bad witness failed as {job_of(was)['failure']} and as {job['failure']}",
                            was,
                            call,
                        )
            if job and (
                op == "cancel"
                and job["state"] != "failed"
                or op == "skip"
                and job["state"] != "skipped"
                or op == "retry"
                and before
                and before.state == "failed"
                and job["tries"] <= before.tries
            ):
                self.fail("P19", f"{op} of {name} was answered, and it is {job['state']} at tries {job['tries']}", call)
            if (
                code in ("bad_request", "forbidden", "too_large", "unauthenticated")
                and call.get("quality") != "truncated"
            ):
                self.fail("P21", f"a sound {op} of {name} got {call['reply']}", call)
            if code == "not_found" and (op == "open" or call.get("way") in ("one", "inputs", "stated")):
                circuit = call["who"], record.statements[call["statement"]]["circuit"]
                reads = () if self.may_be_retired(*circuit, call["t0"], call["t1"]) else self.circuits.get(circuit, ())
                if any(read.what and read.t1 < call["t0"] for read in reads) and (
                    not record.cuts or "circuit" not in call["reply"]["message"]
                ):
                    self.fail(
                        "P21",
                        f"a sound {op} of {name}, which names no upload, got not_found: {call['reply']['message']}",
                        call,
                    )
            if code == "conflict" and before and after and version(before) == version(after):
                state, is_rival = after.state, after.job and after.job["statement"] != call.get("statement")
                is_true = state == "skipped" or {
                    "cancel": state in ("proved", "published", "spanned"),
                    "skip": state not in ("missing", "failed"),
                    "retry": state in ("published", "spanned")
                    or state == "failed"
                    and after.job["failure"]["code"]
                    in ("unsatisfied_witness", "malformed_witness", "calculator_failed"),
                }.get(op, is_rival and state != "failed")
                self.count("P21", call["n"])
                if not is_true:
                    self.fail(
                        "P21",
                        f"{op} of {name} got {call['reply']['message']!r} while it was {state}",
                        before,
                        call,
                        after,
                    )
            if code == "queue_full":
                self.count("P22", call["n"])
                reached = max((bound.low for bound in self.frontier[call["who"]] if bound.t1 < call["t0"]), default=0)
                if call["reply"].get("retry_after_ms") is None or call["batch"] <= reached:
                    self.fail("P22", f"{op} of {name} got {call['reply']} with the frontier at {reached}", call)
        for tenant, bounds in (each for each in self.frontier.items() if not each[0].endswith(SPANS)):
            sent, latest = [], 0  # When the last of the batches up to each was first written to.
            for batch in range(max(bound.low for bound in bounds)):
                sent.append(latest := max(latest, record.writes.get((tenant, batch), [{"t0": NEVER}])[0]["t0"]))
            if early := next((bound for bound in bounds if bound.low and bound.t1 < sent[bound.low - 1]), None):
                self.fail("P24", f"{tenant}: {early.what}, before an earlier batch was sent or skipped", early)

    def results(self):
        record = self.record
        for (tenant, batch), seen in self.seen.items():
            proved = next((each for each in seen if each.state in ("proved", "published", "spanned")), None)
            is_span = tenant.endswith(SPANS)  # covering.py judges its statement.
            if (
                proved
                and not is_span
                and not any(
                    call["who"] == tenant and call["t0"] < proved.t1 and call["quality"] == "good"
                    for call in record.sent.get(proved.job["statement"], ())
                )
            ):
                self.fail("P4", f"{tenant}/{batch} is proved, and no true witness was sent", proved)
            for line, proof in () if is_span else self.proofs.get((tenant, batch), ()):
                sent = [call["statement"] for call in record.writes.get((tenant, batch), ()) if "statement" in call]
                expected = [
                    record.statements[digest] for digest in sent if not proved or digest == proved.job["statement"]
                ]
                mine = [
                    s
                    for s in expected
                    if (s["circuit"], s["public"], s["witnesses"])
                    == (proof["circuit"], proof["public"], proof.get("witnesses", 1))
                ]
                self.count("P2", (tenant, batch))
                if not mine:
                    self.fail(
                        "P2",
                        f"{tenant}/{batch} served a proof of another statement than it acknowledged",
                        line,
                        *filter(None, [proved]),
                    )
                for statement in (mine or expected)[:1]:
                    record.to_verify.setdefault((statement["digest"], proof["proof"]), line)
            if again := next((each for each in seen if each.job and each.job["attempts"] > 1), None):
                is_true = all(call.get("quality", "good") == "good" for call in record.writes.get((tenant, batch), ()))
                liars = record.liars[tenant, batch]
                most = max((each for each in seen if each.job), key=lambda each: each.job["attempts"])
                keys = sum(liar in record.convicted or record.was_convicted_unseen(tenant, {liar}, most.t1) for liar in liars)
                self.count("P42", (tenant, batch), is_true)
                if is_true and most.job["attempts"] - 1 > keys:
                    self.fail("P42", f"{tenant}/{batch} took {most.job['attempts']} attempts for {keys} convicts", most)
                self.count("P41", (tenant, batch), is_true and liars & set(record.convicted))
                if is_true and not liars & set(record.convicted) and not record.was_convicted_unseen(tenant, liars, again.t1):
                    self.fail(
                        "P41",
                        f"{tenant}/{batch} took {again.job['attempts']} attempts, and none of its liars {[w[:10] for w in record.liars[tenant, batch]]} was named",
                        again,
                    )
            blame_ms = max((each.job["blame_ms"] for each in seen if each.job), default=0)
            self.count("P43", (tenant, batch), 0 < blame_ms <= 10_000)
            if slow := next((each for each in seen if each.job and each.job["blame_ms"] > 10_000), None):
                if not any(
                    fault["t0"] < slow.t1 and fault["t1"] + 10 > slow.job["acknowledged_at"] / 1000
                    for fault in record.of["fault"]
                ):
                    self.fail("P43", f"{tenant}/{batch}: blame took {slow.job['blame_ms']} ms", slow)

    def uploads(self, era):
        since = self.record.cuts[era - 1]["at"] if era else 0  # A restore deletes open uploads.
        key = lambda name: (name["chunk"], name.get("witness", 0), name["digest"])
        submits = group()
        for call in self.calls["submit"] + self.calls["upload"]:
            submits[call.get("upload")].append(call)
        for upload, calls in self.slices.items():
            count = len(self.broken)
            for stored in (call for call in calls if call["op"] == "slices" and call["t0"] > since):
                for later in (call for call in submits[upload] if call["t0"] > stored["t1"]):
                    self.count("P30", upload, later["status"] == 200)
                    if (
                        later["op"] == "upload"
                        and later["status"] == 200
                        and not set(map(key, stored["reply"])) <= set(map(key, later["reply"]["slices"]))
                    ):
                        self.fail(
                            "P30", f"upload {upload[:8]} does not list a slice that was answered for", stored, later
                        )
                    if (
                        code_of(later) == "not_found"
                        and not any(call["op"] == "submit" and call["t0"] < later["t0"] for call in submits[upload])
                        and stored is calls[0]
                    ):
                        self.fail(
                            "P30",
                            f"upload {upload[:8]} had durable slices, and then: {later['reply']['message']}",
                            stored,
                            later,
                        )
            del self.broken[count + 1 :]

    def feeds(self, era):
        record, is_last = self.record, era == len(self.record.cuts)
        since = record.cuts[era - 1]["at"] if era else 0
        verdicts = {number: reads[0] for number, reads in self.entries["verdicts"].items()}
        for call in (call for call in self.calls["verdicts"] if call["status"] == 200 and call["who"] != "market"):
            numbers = [entry["number"] for entry in call["reply"]]
            for (_, number), (known, verdict) in verdicts.items():
                if (
                    owner_of(verdict["tenant"]) == call["who"]
                    and known["t1"] < call["t0"]
                    and number not in numbers
                    and (len(numbers) < 50 or number < numbers[-1])
                ):
                    self.fail("P39", f"{call['who']}'s feed lacks its verdict {number}", known, call)
        for call in self.calls["evidence"]:
            known = next(
                (known for known, verdict in verdicts.values() if verdict["evidence"] == call["evidence"]), None
            )
            if known and (
                code_of(call) == "not_found"
                or call.get("last")
                and call["t0"] > since
                and call["status"] != 200
                and call["evidence"] not in record.bundles_at_end
            ):
                self.fail("P37", f"the evidence {call['evidence'][:8]} cannot be had: {call.get('reply')}", known, call)
        receipts = {
            number: (reads[0][0], json.loads(record.blob(reads[0][1]["blob"]))["receipt"])
            for number, reads in sorted(self.entries["receipts"].items())
        }
        by_run, firsts, proved = {}, {}, group()
        homes = {}
        for (cell, number), (call, entry) in [*verdicts.items(), *receipts.items()]:
            entry = entry.get("receipt", entry)
            home, known = homes.setdefault(owner_of(entry["tenant"]), (cell, call))
            self.count("P96", owner_of(entry["tenant"]), len(record.cells) > 1)
            if not home == cell == entry.get("cell", 0):
                self.fail(
                    "P96", f"{entry['tenant']} is of cell {home}, and has entry {number} of cell {cell}", known, call
                )
        for (cell, number), (call, signed) in receipts.items():
            receipt, previous = signed["receipt"], receipts.get((cell, number - 1))
            digest = record.digest(json.dumps(receipt, sort_keys=True, separators=(",", ":")).encode())
            if (
                (digest, receipt["number"], signed["signer"]) != (signed["digest"], number, record.run["signer"])
                or previous
                and previous[1]["digest"] != receipt["previous"]
            ):
                self.fail("P49", f"receipt {number} does not follow the one before, or is not what was signed", call)
            was, earlier = by_run.setdefault((receipt["run"], receipt["history"]), (call, number))
            self.count("P49", signed["digest"])
            self.count("P50", signed["digest"])
            if earlier != number:
                self.fail("P50", f"run {receipt['run'][:8]} has receipts {earlier} and {number}", was, call)
            # A second receipt has its first's run with every bit inverted.
            if first := firsts.get(f"{int(receipt['run'], 16) ^ (1 << 128) - 1:032x}"):
                if lines_of(receipt) - lines_of(first, "unchecked"):
                    self.fail("P50", f"receipt {number} pays a line that its first did not leave unchecked", call)
                receipt = receipt | {"run": first["run"]}
            else:
                firsts[receipt["run"]] = receipt
            if receipt["proved"] and not first:
                proved[receipt["tenant"], receipt["batch"]].append(call)
            if (
                previous
                and previous[1]["receipt"]["history"] != receipt["history"]
                and not any(cut["kind"] == "restore" for cut in record.cuts[:era])
            ):
                self.fail("P66", f"receipt {number} has a new history, with no restore", call)
            cut = record.cuts[era - 1] if era else {}
            is_new = cut.get("kind") == "restore" and min(call["t0"], record.run_began.get(receipt["run"], 0)) > since
            self.count("P66", signed["digest"], is_new)
            if is_new and record.first_histories.get(receipt["history"], NEVER) < since:
                self.fail("P66", f"receipt {number} is from after a restore, and has the old history", cut, call)
            used = collections.Counter(
                (line["chunk"], line["barrier"])
                for worker in receipt["workers"]
                for line in worker["lines"]
                if line["credit"] in ("used", "used_hedge")
            )
            self.count("P51", signed["digest"], used)
            if max(used.values(), default=0) > 1:
                self.fail("P51", f"receipt {number} credits a chunk's barrier twice", call)
            has_lost_data = record.has_lost_data(receipt, call)
            self.count("P90", signed["digest"], receipt["workers"] and not has_lost_data)
            for worker in receipt["workers"]:
                address, credits = worker["worker"], {line["credit"] for line in worker["lines"]}
                if "forfeited" in credits and address not in record.convicted and not record.cuts:
                    self.fail("P38", f"receipt {number} forfeits {address[:10]}, who has no verdict", call)
                if "unchecked" in credits and not has_lost_data:
                    self.fail("P90", f"receipt {number} leaves {address[:10]} unchecked, and its run lost no data", call)
                is_convicted = any(
                    record.judged.get(v["evidence"], {}).get("run") == receipt["run"]
                    and v["worker"] == address
                    and (not era or known["t0"] > since)
                    for known, v in verdicts.values()
                )
                self.count("P52", (signed["digest"], address), is_convicted)
                if is_convicted and credits - {"forfeited", "late"}:
                    self.fail(
                        "P52",
                        f"receipt {number} gives {credits} to {address[:10]}, who is convicted for that run",
                        call,
                    )
                behaviour = record.workers.get(address, {}).get("behaviour", "")
                paid = (
                    ("used", "used_hedge", "redone")
                    if behaviour == "garbage"
                    else ("used", "used_hedge")
                    if re.search("lie:|false-selectors", behaviour)
                    else ()
                )
                for_lies = {
                    line["credit"]
                    for line in (worker["lines"] if paid else ())
                    if (address, receipt["run"], line["chunk"], receipt["steps"][line["barrier"]]) in record.lies
                }
                self.count("P53", (signed["digest"], address), paid and address in record.liars[receipt["run"]])
                if for_lies & set(paid):
                    self.fail("P53", f"receipt {number} pays {address[:10]} ({behaviour}) for a lie", call)
        for call in (call for call in self.calls["receipts"] if call.get("after") and call["t0"] > since):
            known, ours = receipts.get((call.get("cell", 0), call["start"] - 1), (None, None))
            self.count("P55", call["n"], ours and call["status"] in (200, 409))
            if ours and (
                code_of(call) == "forked"
                and ours["digest"] == call["after"]
                and known["t1"] < call["t0"]
                or call["status"] == 200
                and ours["digest"] != call["after"]
            ):
                self.fail(
                    "P55",
                    f"after={call['after'][:8]} got {call['status']}, and receipt {call['start'] - 1} is {ours['digest'][:8]}",
                    known,
                    call,
                )
        for feed, entries, column in (("verdicts", verdicts, "number"), ("receipts", receipts, "receipt")):
            for call in (call for call in self.calls[f"{feed}.csv"] if call["status"] == 200):
                rows = collections.Counter(
                    int(row[column]) for row in csv.DictReader(record.blob(call["reply"]["blob"]).decode().splitlines())
                )
                for (cell, number), (known, entry) in entries.items():
                    if cell != call.get("cell", 0):
                        continue
                    due = (
                        1 if feed == "verdicts" else sum(len(worker["lines"]) for worker in entry["receipt"]["workers"])
                    )
                    self.count("P56", call["n"], number >= call["start"] and known["t1"] < call["t0"])
                    if number >= call["start"] and known["t1"] < call["t0"] and rows[number] != due:
                        self.fail(
                            "P56",
                            f"the export has {rows[number]} rows for entry {number} of the {feed}, and not {due}",
                            known,
                            call,
                        )
        ended, straddling = group(), set()
        for (tenant, batch), seen in self.seen.items():
            job = next((each for each in seen if each.state == "published"), None)
            if job and tenant.endswith(SPANS):  # A span of one batch takes that batch's proof, and has no work.
                if is_last and record.is_whole and not era and len(proved[tenant, batch]) != bool(job.job["attempts"]):
                    self.fail("P50", f"{tenant}/{batch} has {len(proved[tenant, batch])} proved receipts", job)
                continue
            if not job or record.writes.get((tenant, batch), [{"t0": 0}])[0]["t0"] < since:
                # A twin needs no receipt of its own. Only a restore gives the later receipts a new history.
                is_rollback = era and record.cuts[era - 1]["kind"] == "rollback"
                later = (
                    signed["receipt"]
                    for first_read, signed in receipts.values()
                    if record.first_histories.get(signed["receipt"]["history"], NEVER) > since
                    or (is_rollback and first_read["t0"] > since)
                )
                if job and any(r["proved"] and (r["tenant"], r["batch"]) == (tenant, batch) for r in later):
                    straddling.add((tenant, job.job["statement"]))
                continue
            ended[tenant, job.job["statement"]] += [(call, job) for call in proved[tenant, batch]]
        for (tenant, statement), paid in ended.items():
            self.count("P6", (tenant, statement), paid)
            if len(paid) > 1:
                self.fail(
                    "P6",
                    f"{tenant}'s statement {statement[:8]} was proved {len(paid)} times",
                    *(line for pair in paid for line in pair),
                )
            elif (
                not paid
                and (tenant, statement) not in straddling
                and is_last
                and record.is_whole
                and min(call["t0"] for call in record.sent.get(statement, [{"t0": 0}])) > since
            ):
                self.fail(
                    "P50",
                    f"{tenant}'s statement {statement[:8]} was proved, and no receipt says so",
                    record.statements.get(statement, 1),
                )
        for (tenant, batch), calls in proved.items():
            final = max(self.seen.get((tenant, batch), ()), key=version, default=None)
            if calls and final and final.state == "skipped" and not era:
                self.fail("P50", f"{tenant}/{batch} is skipped, and has a proved receipt", final, calls[0])
        if is_last and receipts and all(not number or (cell, number - 1) in receipts for cell, number in receipts):
            files = (
                (
                    "receipts.json",
                    json.dumps([{"number": n, "receipt": signed} for (_, n), (_, signed) in receipts.items()]).encode(),
                ),
            )
            code, said = tool(
                files, "tally", "--signer", record.run["signer"], "receipts.json", "--from", "0", "--json"
            )
            if code:
                self.fail("P49", f"tally refuses the feed: {said[:200]}", receipts[min(receipts)][0])
            for name, claim in record.claims.items() if record.is_whole and not era else ():
                code, said = tool(
                    files + (("claim.json", claim),),
                    "claim",
                    "claim.json",
                    "--signer",
                    record.run["signer"],
                    "--receipts",
                    "receipts.json",
                    "--json",
                )
                self.count("P54", name, code in (0, 1))
                if code == 0 or json.loads(said or "{}").get("without_receipt"):
                    self.fail("P54", f"notes/{name}: {said[:300]}", record.of["end"][0])

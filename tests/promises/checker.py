"""Holds a record against tests/promises/promises.md:  scripts/check-promises judge FOLDER [--all]

It reads only what clients sent and got, what the harness did, and the rogues' own logs. The coordinators' logs
give only panics, and verdicts that a disaster destroyed unread. Proofs, evidence and signatures are checked in separate processes.
It prints how many cases it judged for each promise, and each broken one with the lines of record.jsonl that show it. It writes report.json.
"""

import bisect
import collections
import functools
import json
import random
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from aims import aims_of
from answers import (
    AFTERMATH_S,
    FINAL,
    LIVE,
    NEVER,
    STATUS,
    WRITES,
    Bound,
    Broken,
    View,
    code_of,
    feed_of,
    group,
    is_excuse,
    is_in_doubt,
    job_of,
    may_act,
    shrank,
)
from covering import judge_spans
from drills import judge_drill
from history import History
from pace import Pace
from programs import SPANS, blake3, owner_of, second_verifier, tool

VERDICTS_A_PAGE = 1000
VERDICT_IN_LOG = re.compile(r"(\S+Z) +WARN .* worker=(0x[0-9a-f]{40}) evidence=")


def number_of(promise):
    return int(promise[1:])


class Record:
    def __init__(self, folder):
        self.folder = folder = Path(folder)
        self.lines = [
            json.loads(text) | {"n": n}
            for n, text in enumerate(open(folder / "record.jsonl"), 1)
            if text.endswith("\n")
        ]
        self.logs = {
            path.stem: [json.loads(text) for text in open(path) if text.endswith("}\n") and text.count('"at_ms"') == 1]
            for path in (folder / "lies").iterdir()
        }
        self.claims = {path.name: path.read_bytes() for path in sorted((folder / "notes").iterdir())}
        self.panics = [
            f"logs/{path.name}: {text.strip()[:300]}"
            for path in (folder / "logs").iterdir()
            if path.name.startswith(("coordinator", "worker"))
            for text in open(path, errors="replace")
            if "panicked" in text
        ]
        self.logged_verdicts = [
            (found[2], 1000 * datetime.fromisoformat(found[1]).timestamp())
            for path in (folder / "logs").glob("coordinator?.log")
            for found in filter(None, map(VERDICT_IN_LOG.match, open(path, errors="replace")))
        ]
        self.blobs, self.digest, self.sample = {}, functools.cache(blake3), 12

    def blob(self, name):
        if name not in self.blobs:
            self.blobs[name] = (self.folder / "blobs" / name).read_bytes()
        return self.blobs[name]

    def index(self):
        self.of, self.writes, self.sent, self.to_verify = group(), group(), group(), {}
        for line in self.lines:
            self.of[line["kind"]].append(line)
        self.run, calls = self.of["run"][0], sorted(self.of["call"], key=lambda call: call["t0"])
        self.statements, self.workers = (
            {line["digest"]: line for line in self.of["statement"]},
            {line["address"]: line for line in self.of["worker"]},
        )
        for call in (call for call in calls if call["op"] in WRITES):
            self.writes[call["who"], call["batch"]].append(call)
            if "statement" in call:
                self.sent[call["statement"]].append(call)
        self.new_jobs = sorted(sent[0]["t0"] for sent in self.writes.values() if any(map(job_of, sent)))
        self.spans_off = [call for call in calls if call["op"] == "spans-off"]
        self.cells, self.homes, self.long_spans = range(self.run.get("cells", 1)), {}, set()
        self.retires, self.registrations = group(), group()
        for call in calls:
            if call["op"] == "retire":
                self.retires[call["who"], call["circuit"]].append(call)
            elif call["op"] == "register":
                self.registrations[call["who"], call["key"]].append(call)
            elif call["op"] == "receipts" and call["status"] == 200 and len(self.cells) > 1:
                for entry in call["reply"]:
                    tenant = json.loads(self.blob(entry["blob"]))["receipt"]["receipt"]["tenant"]
                    self.homes[owner_of(tenant)] = call["cell"]
        self.is_whole = any(line["why"] == "at the end" and line["whole"] for line in self.of["sweep"])
        self.cuts = sorted(
            (line | {"at": line["t1"]} for line in self.of["rollback"] + self.of["restore"]), key=lambda cut: cut["at"]
        )
        answers = [call for call in calls if call["status"] in (200, 404, 409) and call["op"] != "trespass"]
        ends = [cut["at"] for cut in self.cuts[1:]] + [NEVER]  # A rollback that was refused has shown nothing.
        self.cuts = [
            cut
            for cut, end in zip(self.cuts, ends)
            if cut["kind"] == "restore" or any(cut["at"] < call["t0"] and call["t1"] < end for call in answers)
        ]
        self.verdicts = {
            verdict["evidence"]: (call, verdict)
            for call in reversed(calls)
            if call["op"] == "verdicts" and call["status"] == 200
            for verdict in call["reply"]
        }
        self.convicted = {}
        for _, verdict in self.verdicts.values():
            self.convicted[verdict["worker"]] = min(verdict["at"], self.convicted.get(verdict["worker"], NEVER))
        self.liars, self.lies, self.run_began = collections.defaultdict(set), set(), {}
        self.jobs_of_runs = {}
        for event in (event for log in self.logs.values() for event in log):
            self.jobs_of_runs[event["run"]] = event["tenant"], event["batch"]
            self.run_began[event["run"]] = min(event["at_ms"] / 1000, self.run_began.get(event["run"], NEVER))
            if event["event"] == "lie":
                self.liars[event["tenant"], event["batch"]].add(event["worker"])
                self.liars[event["run"]].add(event["worker"])
                self.lies.add((event["worker"], event["run"], event["chunk"], event["step"]))
        self.run_began = (
            {
                run: began
                for run, began in self.run_began.items()
                if not any(began > cut["at"] > self.first_write(run) for cut in self.cuts)
            }
            if self.cuts
            else self.run_began
        )
        self.first_histories = {}
        for call in (
            call for call in calls if self.cuts and call["op"] == "receipts" and call["status"] == 200 and call["reply"]
        ):
            self.first_histories.setdefault(
                json.loads(self.blob(call["reply"][-1]["blob"]))["receipt"]["receipt"]["history"], call["t1"]
            )
        fetched = [call for call in calls if call["op"] == "evidence" and call["status"] == 200]
        self.bundles, self.bundles_at_end = (
            {(call["evidence"], call["reply"]["blob"]): call for call in fetched},
            {call["evidence"] for call in fetched if call.get("last")},
        )

    def home(self, tenant):
        """Its cell, or None if no receipt shows that."""
        return self.homes.get(owner_of(tenant)) if len(self.cells) > 1 else 0

    def feeds(self):
        return [feed_of(kind, cell) for kind in ("receipts", "verdicts") for cell in self.cells]

    def first_write(self, run):
        return self.writes.get(self.jobs_of_runs[run], [{"t0": 0}])[0]["t0"]

    def has_new_job(self, t0, t1):
        return bisect.bisect(self.new_jobs, t0) < bisect.bisect(self.new_jobs, t1)

    def was_damaged(self, statement, by):
        """Whether a shard of its circuit, or a pack of its own witness, had been damaged by then."""
        # A file that only gives errors proves no loss.
        losses = (line for line in self.of["damage"] if not self.run["embedded"] or line.get("is_destroyed"))
        its = (self.statements.get(statement, {}).get("circuit"), statement)
        return any(line["hits"] and line.get("loses", "") in its and line["t0"] < by for line in losses)

    def has_lost_data(self, receipt, read):
        """Whether this run's own blobs were damaged, or a disaster came between its start and its receipt."""
        sent = self.writes.get((receipt["tenant"], receipt["batch"]), ())
        began = sent[0]["t0"] if sent else self.run_began.get(receipt["run"], 0)
        era = bisect.bisect([cut["at"] for cut in self.cuts], read["t1"])
        is_cut = era > 0 and began < self.cuts[era - 1]["at"]
        return is_cut or any(self.was_damaged(call.get("statement"), read["t1"]) for call in sent)

    def was_convicted_unseen(self, tenant, liars, by):
        """Whether one of them got a verdict by that time, which a disaster destroyed before the market could read it.

        A leader logs a verdict before it is durable, so the log alone shows nothing. It counts only if the next disaster
        may lose what was recorded, and nobody had read that tenant's cell's feed to its end in between."""
        cut = next((cut for cut in self.cuts if cut["at"] > by), None)
        if not cut or cut["how"] not in ("backup", "both-back") or cut.get("bucket_kept"):
            return False
        is_read = any(
            (call["op"], call["who"], call["status"]) == ("verdicts", "market", 200)
            and self.home(tenant) in (None, call.get("cell", 0))
            and len(call["reply"]) < VERDICTS_A_PAGE
            and by < call["t0"]
            and call["t1"] < cut["at"]
            for call in self.of["call"]
        )
        return not is_read and any(
            worker in liars and 1000 * cut["keeps"] < at <= 1000 * by + 50 for worker, at in self.logged_verdicts
        )

    def was_pushed_out(self, call):
        """Whether it was refused since its upload gave way, and the batch did have three others."""
        if call["op"] != "submit" or "other uploads for the batch" not in call["reply"]["message"]:
            return False
        sent = lambda each: (each["statement"], each["witness"])
        rivals = (each for each in self.writes[call["who"], call["batch"]] if each["op"] in ("open", "submit"))
        return len({sent(each) for each in rivals if each["t0"] < call["t1"]} - {sent(call)}) >= 3

    def calm(self, t0, t1, own=None):
        """The seconds of that time which no fault or its aftermath touched. A tenant or a sitting worker is no excuse."""
        seconds = 0
        for begin, end in sorted(
            (fault["t0"], fault["t1"] + AFTERMATH_S) for fault in self.of["fault"] if is_excuse(fault) and fault is not own
        ):
            seconds, t0 = seconds + max(0, min(begin, t1) - t0), max(t0, end)
        return seconds + max(0, t1 - t0)

    def staged(self, view):
        scenes = [fault for fault in self.of["fault"] if fault.get("staged") and not fault["nodes"]]
        scene_of = lambda line: next((scene for scene in scenes if scene["t0"] <= line["t0"] <= scene["t1"]), None)
        self.unjudged = 0
        for line in self.of["expected"]:
            calm = self.calm(line["t0"], line["t1"], scene_of(line))
            if calm > line["within"]:
                view.fail(
                    line["promise"],
                    f"{'late' if line['held'] else 'never'}, with {calm:.0f} s free of other faults: {line['what']}",
                    line,
                )
            self.unjudged += calm <= line["within"] and not line["held"]
            view.count(line["promise"], line["n"], line["held"] and line["t1"] - line["t0"] <= line["within"])
        for line in self.of["observed"]:
            view.count(line["promise"], line["n"])
            if not line["held"]:
                view.fail(line["promise"], f"it is not so that {line['what']}", line)
        is_calm = lambda t0, t1, own=None: self.calm(t0, t1, own) >= t1 - t0
        for line in self.of["slow-backup"]:
            if line["code"] and is_calm(line["t0"], line["t1"], scene_of(line)) and not self.of["damage"]:
                view.fail("P77", f"backup failed on a slow store: {line['said']}", line)
        terms = sorted(
            (c for c in self.of["call"] if c["op"] == "overview" and c["status"] == 200), key=lambda call: call["t0"]
        )
        for a, b in zip(terms, terms[1:]):
            if "attack" in (during := scene_of(a) or {}):
                view.count("P72", during["n"], is_calm(a["t0"], b["t1"]))
            if b["reply"]["epoch"] > a["reply"]["epoch"] and is_calm(a["t0"], b["t1"]):
                for scene in (
                    scene for scene in scenes if "attack" in scene and scene["t0"] < b["t1"] and a["t0"] < scene["t1"]
                ):
                    view.fail("P72", f"there was an election during {scene['attack']}, and no fault", a, b, scene)
        for kind, mib in (each for line in self.of["end"] for each in line["peak_mib"].items()):
            view.count("P73", kind, mib)
        for line in self.of["out-of-memory"]:
            view.fail(
                "P73",
                f"{line['node']} took {line['mib']} MiB, during {(scene_of(line) or {}).get('name', 'no attack')}",
                line,
            )
        for call in (call for call in self.of["call"] if "scheme" in call):
            reply = call["reply"] if call["status"] == 200 else {}
            is_contested = (scene_of(call) or {}).get("attack") == "first_to_register"
            view.count("P75", call["n"], is_contested and reply.get("state") == "ready")
            if reply.get("state") == "ready" and reply["scheme"] != call["scheme"] or code_of(call) == "conflict":
                view.fail(
                    "P75",
                    f"{call['who']} asked for {call['scheme']}, and got {reply.get('scheme') or call['reply']}",
                    call,
                )

    def era_of(self, line):
        """None for a line that straddles a rollback: nothing says which side answered."""
        times = [cut["at"] for cut in self.cuts]
        era = bisect.bisect_left(times, line["t1"])
        return era if era == bisect.bisect_left(times, line["t0"]) else None

    def check(self):
        self.index()
        self.cases = collections.defaultdict(set)
        whole = View(self, [])
        self.evidence(whole)
        eras, history, self.losses = group(), [], []
        for line in self.of["call"] + self.of["event"]:
            eras[self.era_of(line)].append(line)
        broken, view, views = [], None, []
        for era in range(len(self.cuts) + 1):
            own, until = (
                sorted(eras[era], key=lambda line: line["n"]),
                self.cuts[era]["at"] if era < len(self.cuts) else NEVER,
            )
            if era:
                cut = self.cuts[era - 1]
                across = View(self, history + own)
                across.until = until
                spanning = [each for each in across.pairs().broken if min(each.lines) < cut["n"] < max(each.lines)]
                history = [line for line in history if line["t1"] < cut["keeps"]]
            earlier, view = view, History(self, history := history + own)
            views.append(view)
            view.until = until
            view.pairs(), view.runs(era), view.writes(), view.results(), view.uploads(era), view.feeds(era)
            judge_spans(view, self.is_whole and era == len(self.cuts))
            broken += view.broken
            if era:
                broken += self.across(cut, spanning, earlier, view)
        self.view = view
        for drill in self.of["drill"]:
            # What a later disaster may set aside was still due in this backup.
            judge_drill(whole, views[bisect.bisect([cut["at"] for cut in self.cuts], drill["keeps"])], drill)
        (
            self.verify(whole),
            self.challenges(whole),
            self.calls(whole, eras),
            self.nodes(whole),
            self.commands(whole),
            self.staged(whole),
        )
        self.figures = Pace(self, whole).judge()
        return sorted(set(broken + whole.broken), key=lambda each: (number_of(each.promise), each.lines))

    def across(self, cut, spanning, earlier, view):
        """What a rollback or a restore lost."""
        broken = [
            Broken(
                cut["promise"],
                f"across the {cut['kind']} ({cut['how']}): {each.what} [{each.promise}]",
                (*each.lines, cut["n"]),
            )
            for each in spanning
            if cut["promise"]
        ]
        if cut["how"] == "backup":
            broken += [
                Broken("P61", f"the backup lacks something: {each.what}", (*each.lines, cut["n"]))
                for each in view.broken
                if min(each.lines) < cut["n"] < max(each.lines)
            ]
        if cut.get("code"):
            broken.append(
                Broken("P61" if cut["how"] == "backup" else "P62", f"restore failed: {cut['said']}", (cut["n"],))
            )
        view.count(cut["promise"], cut["n"], cut["promise"])
        view.count("P61", cut["n"], cut["how"] == "backup")
        view.count("P62", cut["n"], (cut["kind"], cut["how"]) == ("restore", "etcd-lost"))
        tenants = self.run["tenants"] + [owner + SPANS for owner in self.run.get("spanning", ())]
        series = {tenant: (earlier.frontier[tenant], view.frontier[tenant]) for tenant in tenants} | {
            feed: (earlier.length[feed], view.length[feed]) for feed in self.feeds()
        }
        lost = {}
        for name, (before, after) in series.items():
            top, low = (
                max(before, key=lambda b: b.low, default=None),
                min((b for b in after if b.t0 > cut["at"] and b.high < NEVER), key=lambda b: b.high, default=None),
            )
            lost[name] = max(0, top.low - low.high) if top and low else 0
            if lost[name] and (cut["kind"], cut["how"]) == ("restore", "etcd-lost"):
                broken.append(Broken("P62", f"{name}: {lost[name]} were lost with etcd", (top.n, cut["n"], low.n)))
        self.losses.append(
            {
                "line": cut["n"],
                "kind": cut["kind"],
                "how": cut["how"],
                "bucket_kept": cut.get("bucket_kept"),
                "published, receipts and verdicts lost": lost,
                "jobs that were shown, and then missing": sum(each.promise == "P7" for each in spanning),
            }
        )
        return broken

    def verify(self, view):
        def files(key):
            statement = self.statements[key[0]]
            each = len(statement["public"]) // statement["witnesses"]
            public = (
                statement["public"]
                if statement["witnesses"] == 1
                else [statement["public"][at : at + each] for at in range(0, len(statement["public"]), each)]
            )
            return (
                ("verifying.key", self.blob(statement["key"])),
                ("proof.bin", self.blob(key[1])),
                ("public.json", json.dumps(public).encode()),
            )

        keys = sorted(self.to_verify)
        verify = lambda key: tool(
            files(key), "verify", "--key", "verifying.key", "--proof", "proof.bin", "--public", "public.json"
        )[0]
        for key, code in zip(keys, ThreadPoolExecutor(6).map(verify, keys)):
            view.count("P1", key)
            view.count("P111", key, any("--program" in call["call"] for call in self.sent.get(key[0], ())))
            if code:
                view.fail("P1", f"a proof of {key[0][:8]} does not verify", self.to_verify[key])
        sample = random.Random(1).sample(keys, min(self.sample, len(keys)))
        self.second = second_verifier(tuple(map(files, sample)))
        for key, said in zip(sample, self.second):
            if said.startswith("rejected"):
                view.fail("P1", f"the second verifier says of {key[0][:8]}: {said}", self.to_verify[key])

    def evidence(self, view):
        self.judged = {}
        for (name, blob), call in self.bundles.items():
            code, said = tool((("bundle", self.blob(blob)),), "evidence", "verify", "bundle", "--json")
            known, verdict = self.verdicts.get(name, (None, None))
            judged = json.loads(said or "{}")
            view.count("P37", name, verdict)
            if verdict and (
                code or any(judged[key] != verdict[key] for key in ("worker", "tenant", "batch", "chunk", "step"))
            ):
                view.fail("P37", f"the evidence of verdict {verdict['number']} says {said[:200]}", known, call)
            self.judged[name] = judged
        for name, (known, verdict) in self.verdicts.items():
            request = self.judged.get(name, {}).get("request")
            is_it = lambda e: (
                e["event"] == "lie"
                and all(e[key] == verdict[key] for key in ("tenant", "batch", "chunk", "step"))
                and request in (None, e["request"])
            )
            is_logged = any(map(is_it, self.logs.get(verdict["worker"], ())))
            view.count("P36", name, is_logged)
            if not is_logged:
                view.fail(
                    "P36",
                    f"verdict {verdict['number']} names {verdict['worker'][:10]} ({self.workers.get(verdict['worker'], {}).get('behaviour')}), who logged no such lie",
                    known,
                )

    def challenges(self, view):
        asked = collections.defaultdict(dict)
        # A run that may be ahead of the marks ends with any restore, so none excuses its second challenge.
        excuses = [cut["at"] for cut in self.cuts if cut["kind"] != "restore" or not self.run.get("marks_trail")]
        for event in (event for log in self.logs.values() for event in log if event["event"] == "seen"):
            era = bisect.bisect(excuses, event["at_ms"] / 1000)
            firsts = asked[
                event["run"], era, event["tenant"], event["batch"], event["chunk"], event["step"], event["bound"]
            ]
            firsts[event["challenges"]] = min(event["at_ms"], firsts.get(event["challenges"], NEVER))
        told, self.second_challenges = set(), set()
        for (run, _, tenant, batch, chunk, step, _), firsts in asked.items():
            if len(firsts) > 1:
                self.second_challenges.add(run)
                second = sorted(firsts.values())[1]
                is_named = any(self.convicted.get(liar, NEVER) <= second + 50 for liar in self.liars[run])
                view.count("P44", run, is_named)
                if run not in told and not is_named and not self.was_convicted_unseen(tenant, self.liars[run], second / 1000):
                    told.add(run)
                    liars = {
                        liar[:10]: (self.workers[liar]["behaviour"], self.convicted.get(liar))
                        for liar in self.liars[run]
                    }
                    view.fail(
                        "P44",
                        f"run {run[:8]} of {tenant}/{batch}: a second challenge for chunk {chunk}, {step}, at {second}, with no verdict before it; its liars: {liars}",
                        self.writes.get((tenant, batch), [1])[0],
                    )

    def calls(self, view, eras):
        for call in self.of["call"]:
            if call["status"] not in (None, 200) and STATUS.get(code_of(call)) != call["status"] or "version" in call:
                how = f"has the version {call['version']}" if "version" in call else "is not in the table"
                view.fail("P34", f"an answer {how}: {call['status']} {str(call['reply'])[:100]}", call)
            view.count("P34", call["n"], call["status"] not in (None, 200))
            if promise := {"trespass": "P35", "no-cell": "P98"}.get(call["op"]):
                view.count(promise, call["n"], call["status"] not in (None, 503))
            if call["status"] != 200:
                continue
            view.count("P32", call.get("key"), call["op"] == "key")
            if call["op"] == "trespass":
                view.fail("P35", f"{call['who']} was served {call['call']}", call)
            if call["op"] == "no-cell":
                view.fail("P98", f"{call['call']} names no cell, and was answered", call)
            if call["op"] == "key" and call["reply"]["blob"] != call["key"]:
                view.fail("P32", "the service's key is not keygen's", call)
            for worker in call["reply"] if call["op"] == "workers" else ():
                view.count("P38", worker["address"], worker["state"] == "unresponsive" or not worker["connected"])
                if (
                    worker["state"] == "faulty"
                    and worker["address"] not in self.convicted
                    and (not self.cuts or self.workers[worker["address"]]["role"] != "liar")
                ):
                    view.fail("P38", f"{worker['address'][:10]} is faulty, and has no verdict", call)
        for era in (era for era in eras if era is not None):
            terms = [
                Bound(c["t0"], c["t1"], c["n"], c["reply"]["epoch"], c["reply"]["epoch"], c)
                for c in eras[era]
                if c.get("op") == "overview" and c["status"] == 200
            ]
            for cell in self.cells:
                for a, b in list(shrank([term for term in terms if term.what.get("cell", 0) == cell]))[:3]:
                    view.fail("P33", f"epoch {a.low} answered, and later epoch {b.low}", a, b)
            leaders = {}
            for line in (line for line in self.of["leading"] if self.era_of(line) == era):
                view.count("P33", (era, line["cell"], line["term"]))
                if (first := leaders.setdefault((line["cell"], line["term"]), line))["node"] != line["node"]:
                    view.fail("P33", f"two coordinators led cell {line['cell']} in term {line['term']}", first, line)
            for term in (term for term in terms if not term.what["forward"] and len(self.cells) == 1):
                view.count("P33", (era, term.low))
                if leaders.setdefault(term.low, term).what["node"] != term.what["node"]:
                    view.fail("P33", f"two coordinators answered in epoch {term.low}", leaders[term.low], term)
            reads = [
                Bound(r["t0"], r["t1"], r["n"], r["revision"], r["revision"], r["node"])
                for r in self.of["etcd-read"]
                if self.era_of(r) == era and not self.in_disaster(r)
            ]
            for fault in (f for f in self.of["fault"] if f["what"] in ("old-disk", "empty-disk", "blackout")):
                view.count("P59", fault["n"], any(r.what in fault["nodes"] and r.t0 > fault["t1"] for r in reads))
            for a, b in list(shrank(reads))[:3]:
                view.fail("P59", f"{a.what} was at revision {a.low}, and later {b.what} at {b.low}", a, b)
        followers = group()
        for event in self.of["event"]:
            if event["job"]["state"] in FINAL:
                followers[event["follower"]].append(event)
        for events in followers.values():
            events = [event for event in events if self.era_of(event) == self.era_of(events[0]) is not None]
            for event in events[1:]:
                view.count("P27", event["n"])
            if wrong := next((at for at, event in enumerate(events) if event["job"]["batch"] != at), None):
                view.fail(
                    "P27",
                    f"{events[0]['who']}'s stream gave batch {events[wrong]['job']['batch']} after {wrong - 1}",
                    events[wrong - 1],
                    events[wrong],
                )
        for last in (last for last in self.of["last-batch"] if last["published"]):
            if not any(
                (event["who"], event["job"]["batch"]) == (last["who"], last["batch"])
                for events in followers.values()
                for event in events
            ):
                view.fail("P27", f"{last['who']}'s stream never gave its last batch", last)

    def in_disaster(self, line):
        return any(
            fault["what"] in ("backup", "etcd-lost", "bucket-rollback", "both-back")
            and fault["t0"] < line["t1"]
            and line["t0"] < fault["t1"]
            for fault in self.of["fault"]
        )

    def nodes(self, view):
        for store, ops in (
            ("etcd", WRITES + ("status", "list", "proof", "proofs", "receipts", "verdicts", "revoke")),
            ("garage", ("submit", "cancel", "skip", "retry", "revoke")),
        ):
            down = [
                (node, fault)
                for fault in self.of["fault"]
                if "down" in fault
                for node in fault["nodes"]
                if node.startswith(store)
            ]
            for a, b in ((a, b) for one, a in down for other, b in down if one < other):
                t0, t1 = max(a["down"][0], b["down"][0]), min(a["down"][1], b["down"][1])
                for call in self.of["call"] if t0 < t1 else ():
                    view.count("P23", call["n"], call["op"] in WRITES and t0 < call["t0"] and call["t1"] < t1)
                    is_news = (
                        store == "etcd"
                        or call["status"] == 200
                        and (job_of(call) or {}).get("acknowledged_at", 0) > t0 * 1000
                    )
                    if t0 < call["t0"] and call["t1"] < t1 and call["status"] == 200 and call["op"] in ops and is_news:
                        is_progress = call["op"] in ("submit", "open") and not job_of(
                            call
                        )  # It acknowledges nothing, but no term was confirmed for it.
                        view.fail(
                            "P9" if is_progress else "P23",
                            f"{call['call']} was answered while two members of {store} were down",
                            a,
                            b,
                            call,
                        )
        for fault in (fault for fault in self.of["fault"] if fault["what"] == "one-member"):
            failed = [
                call
                for call in self.of["call"]
                if fault["t0"] < call["t0"]
                and call["t1"] < fault["t1"]
                and code_of(call) == "unavailable"
                and not self.was_pushed_out(call)
            ]
            view.count("P58", fault["n"], self.has_new_job(fault["t0"], fault["t1"]))
            if failed:
                view.fail(
                    "P58",
                    f"{len(failed)} calls failed while only {fault['nodes']} had a fault ({fault['how']}): {failed[0]['reply']['message']}",
                    fault,
                    failed[0],
                )
        for line in (line for line in self.of["after-rollback"] if line["refused"]):
            view.count("P64" if line["how"] == "both-back" else "P63", line["n"])
        for line in self.of["garage-back"]:
            view.count("P59", line["n"], line["due"])
        for fault in (fault for fault in self.of["fault"] if fault.get("name") == "drought"):
            view.count("P29", fault["n"], self.has_new_job(fault["t0"], fault["t1"]))
        for kind, promise in (("end", "P57"), ("settled", "P8"), ("last-batch", "P60")):
            for line in self.of[kind]:
                view.count(promise, line["n"])
        for line in self.of["exit"]:
            is_refusal = line["code"] in (1, 2) and line["disk_full"] or line["role"] == "liar" and line["code"] == 1
            if line["role"] not in ("etcd", "garage") and not is_refusal:
                view.fail("P57", f"{line['node']} ({line['role']}) exited with {line['code']}", line)
        for panic in self.panics:
            view.fail("P57", panic, 1)
        for line in (line for line in self.of["garage-back"] if line["lacking"]):
            view.fail("P59", f"{line['node']} serves, and lacks {line['lacking']}", line)
        for line in (line for line in self.of["backup"] if line["code"] and not line["during_faults"]):
            view.fail("P61", f"backup failed: {line['said']}", line)
        for line in (line for line in self.of["settled"] if not line["ended"]):
            view.fail("P8", f"jobs were still live {line['t1'] - line['t0']:.0f} s after the last fault", line)
        for line in (
            [l for l in self.of["last-batch"] if not l["published"]]
            + [l for l in self.of["stores"] if l["missing"]]
            + [l for l in self.of["sweep"] if not l["whole"]]
        ):
            view.fail(
                "P60",
                f"the service did not come back whole: { {k: v for k, v in line.items() if k not in ('t0', 't1', 'n')} }",
                line,
            )
        last = next(
            (call for call in reversed(self.of["call"]) if call["op"] == "workers" and call["status"] == 200), None
        )
        for worker in self.workers.values() if last and self.is_whole else ():
            is_honest = worker["role"] in ("honest", "witness", "staller")
            view.count("P47", worker["address"], is_honest)
            if is_honest and not any(
                w["address"] == worker["address"] and w["connected"] for w in last["reply"]
            ):
                view.fail("P47", f"{worker['node']} is not connected at the end", worker, last)

    def commands(self, view):
        for line in (line for line in self.of["span-exit"] if "spans go on" in line["said"]):
            is_asked = any(c["who"] == line["who"] and may_act(c, line["t0"], line["t1"]) for c in self.spans_off)
            if not (is_asked and line["code"] == 1):
                view.fail("P102", f"`span` exited with {line['code']}: {line['said'][-300:]}", line)
        terms = group()
        for call in (call for call in self.of["call"] if call["op"] == "overview" and call["status"] == 200):
            terms[call.get("cell", 0), self.era_of(call), call["reply"]["epoch"]].append(call)
        terms = [(cell, min(c["t1"] for c in its), max(c["t0"] for c in its)) for (cell, *_), its in terms.items()]
        for call in (call for call in self.of["call"] if call["op"] == "drain" and call["status"] == 200):
            # A new leader forgets a drain. No other fault excuses anything.
            led_until = {cell: t1 for cell, t0, t1 in terms if t0 < call["t0"] < t1}
            end = min(call["t0"] + call["seconds"], *(led_until.get(cell, 0) for cell in self.cells))
            # A leader that is short of CPU hands over with no fault.
            has_successor = any(cell in led_until and call["t0"] < t0 < call["t0"] + call["seconds"] for cell, t0, _ in terms)
            if not has_successor and self.calm(call["t0"], call["t0"] + call["seconds"]) > call["seconds"] - 0.001:
                end = call["t0"] + call["seconds"]
            view.count("P104", call["n"], self.has_new_job(call["t1"], end))
            for event in self.logs.get(call["worker"], ()):
                if event["event"] == "seen" and call["t1"] < event["at_ms"] / 1000 < end:
                    at, sent = self.view.not_before(event, call["t1"])
                    if at > call["t1"]:
                        what = f"{call['worker'][:10]} was drained, and got work for {event['tenant']}"
                        view.fail("P104", what, call, sent)
                        break

    def unjudged_aims(self, broken):
        """The promises that this run is meant to test, and of which it has judged no case."""
        return sorted(aims_of(self.run) - set(self.cases) - {each.promise for each in broken}, key=number_of)

    def totals(self):
        calls, seen = self.of["call"], self.view.seen
        jobs = {
            (c["who"], c["batch"], job["statement"])
            for c in calls
            if c["op"] in WRITES and (job := job_of(c)) and job["statement"]
        }
        ends = collections.Counter(
            end
            for each in seen.values()
            for _, end in {
                (s.tries, s.job["failure"]["code"] if s.job["failure"] else s.state)
                for s in each
                if s.state in ("failed", *FINAL)
            }
        )
        healed = self.of["healed"][0]["t0"] if self.of["healed"] else NEVER
        open_then = [
            min((s.t1 for s in each if s.state not in LIVE and s.tries >= tries), default=NEVER) - healed
            for each in seen.values()
            for tries in {s.tries for s in each if s.job and s.t1 < healed}
        ]
        times = sorted(call["t1"] for call in calls if call["status"] == 200)
        outages = sorted((b - a for a, b in zip(times, times[1:])), reverse=True)
        receipts = (
            json.loads(self.blob(reads[0][1]["blob"]))["receipt"]["receipt"]
            for reads in self.view.entries["receipts"].values()
        )
        return {
            "seed": self.run["seed"],
            "minutes": self.run["minutes"],
            "faults asked": ",".join(self.run["faults"]),
            "embedded": self.run["embedded"],
            "tenants in each cell": dict(collections.Counter(self.homes.values())),
            "finished": bool(self.of["end"]),
            "calls": len(calls),
            "answered": len(times),
            "writes in doubt": sum(c["op"] in WRITES and is_in_doubt(c) for c in calls),
            "forwarded": sum(bool(c.get("forward")) and c["status"] == 200 for c in calls),
            "events": len(self.of["event"]),
            "jobs acknowledged": len(jobs),
            "ends": dict(ends),
            "faults": len(self.of["fault"]),
            "by kind": dict(collections.Counter(fault.get("name", fault["what"]) for fault in self.of["fault"])),
            "terms": len(
                {(c.get("cell", 0), c["reply"]["epoch"]) for c in calls if c["op"] == "overview" and c["status"] == 200}
            ),
            "proofs verified": len(self.to_verify),
            "of over three witnesses": sum(self.statements[key[0]]["witnesses"] > 3 for key in self.to_verify),
            "of over 255": sum(self.statements[key[0]]["witnesses"] > 255 for key in self.to_verify),
            "spans of several batches": len(self.long_spans),
            "machines rented": sum(line["role"] == "rented" for line in self.of["worker"]),
            "proofs of Noir programs": sum(
                any("--program" in call["call"] for call in self.sent.get(key[0], ())) for key in self.to_verify
            ),
            "rogues that served several cells": sum(
                len({self.home(event["tenant"]) for event in log} - {None}) > 1 for log in self.logs.values()
            ),
            "retirements": sum(c["op"] == "retire" and c["status"] == 200 for c in calls),
            "by the second verifier": self.second.count("accepted"),
            "verdicts": len(self.verdicts),
            "bundles verified": len(self.judged),
            "runs with a second challenge": len(self.second_challenges),
            "receipts": len(self.view.entries["receipts"]),
            "longest blame, ms": max((s.job["blame_ms"] for each in seen.values() for s in each if s.job), default=0),
            "longest silences, s": [round(gap, 1) for gap in outages[:3]],
            "jobs open when the faults ended": sum(wait > 0 for wait in open_then),
            "the last of them ended after, s": round(max(open_then + [0]), 1),
            "all writes and jobs had ended after, s": [
                round(line["t1"] - line["t0"], 1) for line in self.of["settled"]
            ],
            "rollbacks": [{k: line[k] for k in ("how", "refused", "answered")} for line in self.of["after-rollback"]],
            "losses": self.losses,
            "backups, of which failed, and drills": [
                len(self.of["backup"]),
                sum(bool(line["code"]) for line in self.of["backup"]),
                len(self.of["drill"]),
            ],
            "expectations, of which missed among other faults": [
                len(self.of["expected"]) + len(self.of["observed"]),
                self.unjudged,
            ],
            "blobs damaged": sum(line["hits"] > 0 for line in self.of["damage"]),
            "most memory, MiB": [line.get("peak_mib") for line in self.of["end"]],
            **self.figures,
            "errors of the harness": len(self.of["harness-error"]),
        }


def main():
    record = Record(sys.argv[1])
    broken, promises = record.check(), group()
    totals = record.totals()
    for key, value in totals.items():
        print(f"{key}: {value}")
    unjudged = record.unjudged_aims(broken)
    judged = {each: len(record.cases.get(each, ())) for each in sorted({*record.cases, *unjudged}, key=number_of)}
    print("cases judged:", ", ".join(f"{promise} {count}" for promise, count in judged.items()))
    for each in broken:
        promises[each.promise].append(each)
    for promise, cases in promises.items():
        print(f"BROKEN {promise}: {len(cases)} times")
        for each in cases if "--all" in sys.argv else cases[:4]:
            print(f"    {each.what}  (lines {', '.join(map(str, each.lines))})")
    if unjudged:
        print(f"NOT JUDGED, though this run is meant to test them: {' '.join(unjudged)}")
    print(f"broken: {' '.join(promises)}" if broken else "every promise that was judged held")
    report = {"totals": totals, "judged": judged, "unjudged": unjudged, "broken": [each._asdict() for each in broken]}
    (record.folder / "report.json").write_text(json.dumps(report, indent=1))
    if broken:
        return 1
    return 2 if not totals["finished"] or totals["errors of the harness"] else 3 if unjudged else 0


if __name__ == "__main__":
    sys.exit(main())

"""The promises about time, P71 and P87 to P89. A proof counts from the moment at which a client first had it."""

import bisect

from answers import LIVE, NEVER, code_of, group, job_of, version
from programs import SLOT_S

MARKED_WITHIN_S = 30
STREAM_GAP_S, ONE_IN = 2, 5
IN_FLIGHT = 48  # Batches that keep the fleet busy.
NOISE = 0.25  # The share by which two measurements of one rate may differ.
TARGET_S = 10  # Of a tenant whose share is far above its load.
RAMP_S, SHORTEST_S = 4, 10


class Pace:
    def __init__(self, record, view):
        self.record, self.view = record, view
        self.had = {job: min(line["t1"] for line, _ in reads) for job, reads in record.view.proofs.items()}

    def judge(self):
        """Returns the figures of each scene, for the report."""
        self.nothing_hangs()
        judges = {"slowed": self.slowed, "stream": self.stream, "overload": self.overload}
        return {kind: list(map(judge, self.record.of[kind])) for kind, judge in judges.items() if self.record.of[kind]}

    def turns(self):
        """When each job of the tenants who overload the fleet is due, by their own count: once they have had
        as many proofs as they had acknowledgements before it. No other tenant's job gets such time."""
        crowd = {tenant for line in self.record.of["overload"] for tenant in line["tenants"]}
        shown = {
            job: min((each.t1 for each in seen if each.job), default=NEVER)
            for job, seen in self.record.view.seen.items()
            if job[0] in crowd
        }
        arrivals, proofs = sorted(shown.values()), [0, *sorted(at for job, at in self.had.items() if job in shown)]
        return {
            job: min(proofs[min(bisect.bisect_left(arrivals, at), len(proofs) - 1)], line["backlog"][1])
            for job, at in shown.items()
            for line in self.record.of["overload"]
            if line["flood"][0] <= at <= line["backlog"][1]
        }

    def nothing_hangs(self):
        turns = self.turns()
        for job, seen in self.record.view.seen.items():
            runs = group()
            for each in (each for each in seen if each.state in LIVE):
                runs[each.tries].append(each)
            for tries, live in runs.items():
                a, b = min(live, key=lambda each: each.t1), max(live, key=lambda each: each.t0)
                ended = min((each.t1 for each in seen if version(each) > version(a)), default=NEVER)
                self.view.count("P71", (job, tries), min(ended, self.had.get(job, NEVER)) - a.t1 <= SLOT_S)
                if b.t0 - a.t1 > SLOT_S and (calm := self.record.calm(max(a.t1, turns.get(job, 0)), b.t0)) > SLOT_S:
                    self.view.fail("P71", f"{job[0]}/{job[1]} stayed live for {calm:.0f} s that no fault touched", a, b)

    def slowed(self, line):
        marks = (
            call["t0"]
            for call in self.record.view.calls["workers"]
            if call["status"] == 200 and line["t0"] <= call["t0"] and call["t1"] <= line["t1"]
            for worker in call["reply"]
            if (worker["address"], worker["state"]) == (line["address"], "unresponsive")
        )
        marked = min(marks, default=None)
        self.view.count("P87", line["n"], marked and marked - line["t0"] <= MARKED_WITHIN_S)
        if (calm := self.record.calm(line["t0"], marked or line["t1"])) > MARKED_WITHIN_S:
            self.view.fail("P87", f"a worker ({line['how']}) was not shown as unresponsive for {calm:.0f} s", line)
        return {line["how"]: marked and round(marked - line["t0"], 1)}

    def stream(self, line):
        waits, spoiled = [], 0
        for index in range(line["count"]):
            job, due = (line["who"], line["first"] + index), line["t0"] + index * STREAM_GAP_S
            waits.append(self.record.calm(due, min(self.had.get(job, NEVER), line["t1"])))
            spoiled += any(each.job and each.job["attempts"] > 1 for each in self.record.view.seen.get(job, ()))
            self.view.count("P88", job, self.had.get(job, NEVER) - due <= ONE_IN * STREAM_GAP_S)
            if waits[-1] > ONE_IN * STREAM_GAP_S:
                self.view.fail("P88", f"{job[0]}/{job[1]} had no proof {waits[-1]:.0f} s after it was due", line)
        return {"batches": line["count"], "spoiled": spoiled, "longest calm wait, s": round(max(waits), 1)}

    def rate(self, times, t0, t1):
        """Proofs a second of calm time, or None if too little of the span was calm."""
        calm = self.record.calm
        seconds = calm(t0, t1)
        count = sum(t0 < at <= t1 and calm(at, at + 0.001) > 0 for at in times)
        return round(count / seconds, 1) if seconds >= SHORTEST_S else None

    def reserved(self, reservation, line):
        """By the service's own times, since a proof may wait for an earlier batch."""
        longest = 0
        for (tenant, batch), seen in self.record.view.seen.items():
            ended = next((each for each in seen if each.state in ("proved", "published") and each.tries == 1), None)
            if tenant == reservation["who"] and ended and ended.job["attempts"] == 1:
                t0, t1 = ended.job["acknowledged_at"] / 1000, ended.job["finished_at"] / 1000
                took = self.record.calm(max(t0, line["flood"][0]), min(t1, line["backlog"][1]))
                longest = max(longest, took)
                is_beside = line["flood"][0] < t0 and t1 < line["backlog"][1]
                self.view.count("P107", (tenant, batch), is_beside and t1 - t0 <= TARGET_S)
                if took > TARGET_S:
                    self.view.fail("P107", f"{tenant}/{batch} took {took:.0f} s beside a backlog", ended, line)
        return round(longest, 1)

    def overload(self, line):
        tenants, (peak, end) = set(line["tenants"]), line["backlog"]
        times = sorted(at for (tenant, _), at in self.had.items() if tenant in tenants)
        calls = [call for call in self.record.view.calls["submit"] if call["who"] in tenants and call["t0"] < end]
        acknowledged = len({(call["who"], call["batch"]) for call in calls if job_of(call)})
        # The backlog is over once what is left no longer keeps the fleet busy.
        end = min([end, *times[max(0, acknowledged - IN_FLIGHT) :][:1]])
        busy = [self.rate(times, t0 + RAMP_S, t1) for t0, t1 in line["busy"]]
        usual = min((rate for rate in busy if rate is not None), default=None)
        rates = {"flood": self.rate(times, *line["flood"]), "backlog": self.rate(times, peak, end)}
        for phase, rate in rates.items():
            self.view.count("P89", (line["n"], phase), None not in (rate, usual))
            if rate == 0 or None not in (rate, usual) and rate < (1 - NOISE) * usual:
                self.view.fail("P89", f"{rate} proofs a second during the {phase}, and {busy} with less to do", line)
        return {
            "proofs a second": {"busy": busy, **rates},
            "longest calm time of reserved jobs, s": [self.reserved(each, line) for each in self.record.of["reserved"]],
            "offered": line["offered"],
            "refused": sum(code_of(call) == "queue_full" and call["t0"] > line["flood"][0] for call in calls),
            "peak": acknowledged - sum(at <= peak for at in times),
            "leader killed": line["killed"],
        }

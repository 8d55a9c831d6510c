"""Holds each worker's own record against the market's receipts, the claims and the chain."""

import json
import time
from collections import Counter, defaultdict

from node import call
from stage import token, until

EARNED = ("used", "used_hedge", "spare", "redone")


class Record:
    """One worker's own, by run."""

    def __init__(self, folder):
        accepted, slips = defaultdict(dict), Counter()
        steps, self.payslips = defaultdict(dict), defaultdict(set)
        for line in (folder / "earnings.jsonl").read_text().splitlines():
            try:
                entry = json.loads(line)
            except ValueError:
                continue
            if "answered" in entry:
                run, answers = entry["answered"]
                steps[run] |= {(chunk, request): cost for chunk, request, cost in answers}
            if "note" not in entry:
                continue
            note = entry["note"]["note"]
            run, says = note["job"]["run"], note["says"]
            for answer in says.get("accepted", []):
                accepted[run].setdefault(tuple(answer), note["terms"]["costs"][answer[1]])
            if slip := says.get("payslip"):
                cost = sum(slip["costs"][it[1]] for it in slip["lines"] if it[2] in EARNED)
                slips[run] = max(slips[run], cost)
                self.payslips[run].add(cost)
        # The cost of all the answers that were accepted, or of the best payslip.
        self.worth = slips | Counter({run: sum(it.values()) for run, it in accepted.items()})
        # The cost of the steps that it has answered and no note accepts.
        self.unconfirmed = {}
        for run in steps:
            known = {(chunk, request) for chunk, _, request in accepted[run]}
            self.unconfirmed[run] = sum(cost for it, cost in steps[run].items() if it not in known)


class Auditor:
    def __init__(self, stage):
        self.stage, self.cases = stage, Counter()
        # By worker and run, in core-microseconds; and each run's price, in wei for one of those.
        self.by_contract, self.by_hand, self.prices = defaultdict(Counter), defaultdict(Counter), {}
        # By run, the digest of the receipt that was paid.
        self.digests, self.feed, self.most = {}, set(), Counter()
        # By worker, the wei that it has had for receipts that nobody has, less its later pay.
        self.forgotten = Counter()

    def files(self):
        return sorted(self.stage.dir.glob("books/receipts/*.json"))

    def receipts(self):
        pages = [json.loads(it.read_text()) for it in self.files()]
        return [it["receipt"] for page in pages if isinstance(page, list) for it in page]

    def is_quiet(self):
        """The feed has stood still for a while, and the market has read it."""
        before = self.stage.run(f"receipts --json --token {token('market')}")
        time.sleep(8)
        feed = self.stage.run(f"receipts --json --token {token('market')}")
        self.feed = {it["receipt"]["digest"] for it in json.loads(feed)}
        return feed == before and self.feed <= {it["digest"] for it in self.receipts()}

    def read_books(self, price):
        until("the market has every receipt", self.is_quiet)
        sums, seen = Counter(), set()
        for digest, receipt in ((it["digest"], it["receipt"]) for it in self.receipts()):
            run = receipt["run"]
            self.digests.setdefault(run, digest)
            for account in receipt["workers"] if run not in seen else []:
                barriers = [it["barrier"] for it in account["lines"] if it["credit"] in EARNED]
                worker, cost = account["worker"], sum(receipt["costs"][it] for it in barriers)
                sums[worker.lower()] += cost
                if run not in self.prices:
                    self.by_contract[worker.lower()][run] = cost
            seen.add(run)
            self.prices.setdefault(run, 1000 * price)
        tally = self.stage.json(f"tally --from 0 --signer {self.stage.signer}", *self.files())
        for worker, costs in [*tally["proved_cost"].items(), *tally["unproved_cost"].items()]:
            sums[worker.lower()] -= sum(costs.get(it, 0) for it in EARNED)
        assert not any(sums.values()), f"`tally` differs from the receipts by {sums}"
        self.cases["runs"] = len(self.prices)
        self.cases["runs that ended twice"] += len(tally["repeated"])

    def pay_claim(self, name):
        stage, signer = self.stage, f"--signer {self.stage.signer}"

        def has_all_notes():
            earnings = stage.json(f"earnings --dir {name} {signer} --claim claim --all", fine=(0, 1))
            assert not earnings["understated"] and not earnings["worthless_notes"], earnings
            return earnings["awaited"] == earnings["closed"]

        until(f"{name} has all its notes", has_all_notes)
        files = [*self.files(), *sorted(stage.dir.glob("paid-*.json"))]
        verdict = stage.json(f"claim claim {signer} --receipts", *files, fine=(0, 1))
        for owed in verdict["owed"]:
            self.by_hand[owed["worker"].lower()][owed["run"]] += owed["cost"]
            self.cases["claims"] += 1
        if verdict["owed"]:
            (stage.dir / f"paid-{self.cases['claims']:05}.json").write_text(json.dumps(verdict))

    def unannounced(self, record, worker):
        """The runs that the contract has paid by a receipt which was lost before its payslip came."""
        paid = self.by_contract[worker]
        lost = [run for run in paid if self.digests[run] not in self.feed]
        return [run for run in lost if paid[run] not in record.payslips[run]]

    def lose_books(self, name, worker):
        """Nobody has those receipts any more, so claims must pay whatever the books now lack of them."""
        self.stage.stake("collect", name)
        runs, paid = self.unannounced(Record(self.stage.dir / name), worker), self.by_contract[worker]
        # Books that were kept, or put back, may still have such a receipt.
        kept = {it["digest"] for it in self.receipts()}
        runs = [run for run in runs if self.digests[run] not in kept]
        feed, left = self.stage.json(f"receipts --token {token('market')}"), Counter()
        for receipt in (it["receipt"]["receipt"] for it in feed):
            for account in (it for it in receipt["workers"] if it["worker"].lower() == worker):
                lines = (it for it in account["lines"] if it["credit"] in EARNED)
                left[receipt["run"]] = sum(receipt["costs"][it["barrier"]] for it in lines)
        payslips = Record(self.stage.dir / name).payslips
        for run in runs:
            rest = min(paid[run], max([left[run], *payslips[run]]))
            self.forgotten[worker] += (paid[run] - rest) * self.prices[run]
            paid[run] = rest
        self.cases["receipts without payslips"] += len(runs)

    def check(self, name, worker):
        record, paid = Record(self.stage.dir / name), self.by_contract[worker]
        worth, total = record.worth, paid + self.by_hand[worker]
        # A restore has lost their last notes, so the worker's own list must bear their receipts out.
        for run in self.unannounced(record, worker):
            worth[run] += min(record.unconfirmed.get(run, 0), max(paid[run] - worth[run], 0))
        wrong = {run: (worth[run], total[run]) for run in worth | total if worth[run] != total[run]}
        assert not wrong, f"{name}'s record and its pay differ: {wrong}"
        wei = sum(cost * self.prices[run] for run, cost in paid.items())

        # Such a receipt's pay comes out of later pay.
        most = self.most[worker] = max(self.most[worker], wei)
        assert most - wei <= self.forgotten[worker], f"{name} has had {most} wei for {wei}"
        self.forgotten[worker] = most - wei

        def has_collected():
            self.stage.stake("collect", name)
            collected = int(self.stage.stake("status", name)["collected"])
            assert collected <= most, f"{name} has collected {collected} wei for {most}"
            earned = call(self.stage.counter, "GET", f"/v1/pay/{worker}")[1].get("earned", "-1")
            return (collected, int(earned, 0)) == (most, wei)

        until(f"{name} has earned and collected {wei} wei", has_collected)

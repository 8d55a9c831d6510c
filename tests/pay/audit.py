"""Holds each worker's own record against the market's receipts, the claims and the chain."""

import json
import time
from collections import Counter, defaultdict

from node import call
from stage import token, until

EARNED = ("used", "used_hedge", "spare", "redone")


def worth_by_record(folder):
    """For each run, the cost of all the answers that were accepted, or of its best payslip.

    A restore can lose a run's last notes too. So for each run that was called closed it also gives
    the cost of the answers that the worker has computed, and that no note has accepted.
    """
    accepted, computed, slips, closed = defaultdict(dict), defaultdict(dict), Counter(), set()
    for line in (folder / "earnings.jsonl").read_text().splitlines():
        try:
            entry = json.loads(line)
        except ValueError:
            continue
        if "answered" in entry:
            run, answers = entry["answered"]
            computed[run] |= {(chunk, request): cost for chunk, request, cost in answers}
        if "note" not in entry:
            continue
        note = entry["note"]["note"]
        run, says = note["job"]["run"], note["says"]
        for answer in says.get("accepted", []):
            accepted[run].setdefault(tuple(answer), note["terms"]["costs"][answer[1]])
        if slip := says.get("payslip"):
            cost = sum(slip["costs"][it[1]] for it in slip["lines"] if it[2] in EARNED)
            slips[run] = max(slips[run], cost)
        if "closed" in says:
            closed.add(run)
    unconfirmed = Counter()
    for run in closed - set(slips):
        known = {(chunk, request) for chunk, _, request in accepted[run]}
        unconfirmed[run] = sum(cost for it, cost in computed[run].items() if it not in known)
    return slips | Counter({run: sum(it.values()) for run, it in accepted.items()}), unconfirmed


class Auditor:
    def __init__(self, stage):
        self.stage, self.cases = stage, Counter()
        # By worker and run, in core-microseconds; and each run's price, in wei for one of those.
        self.by_contract, self.by_hand, self.prices = defaultdict(Counter), defaultdict(Counter), {}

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
        read = {it["digest"] for it in self.receipts()}
        return feed == before and all(it["receipt"]["digest"] in read for it in json.loads(feed))

    def read_books(self, price):
        until("the market has every receipt", self.is_quiet)
        sums, seen = Counter(), set()
        for receipt in (it["receipt"] for it in self.receipts()):
            run = receipt["run"]
            for account in receipt["workers"] if run not in seen else []:
                barriers = [it["barrier"] for it in account["lines"] if it["credit"] in EARNED]
                worker, cost = account["worker"], sum(receipt["costs"][it] for it in barriers)
                sums[worker.lower()] += cost
                if run not in self.prices:
                    self.by_contract[worker.lower()][run] = cost
                    self.cases["lots"] += sum(receipt["steps"][i] == "calculate" for i in barriers)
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

    def check(self, name, worker):
        worth, unconfirmed = worth_by_record(self.stage.dir / name)
        paid = self.by_contract[worker]
        total = paid + self.by_hand[worker]
        # Those answers count only as far as the run's receipt credits them.
        for run, cost in unconfirmed.items():
            worth[run] += min(cost, max(paid[run] - worth[run], 0))
        wrong = {run: (worth[run], total[run]) for run in worth | total if worth[run] != total[run]}
        assert not wrong, f"{name}'s record and its pay differ: {wrong}"
        wei = sum(cost * self.prices[run] for run, cost in paid.items())

        def has_collected():
            self.stage.stake("collect", name)
            collected = int(self.stage.stake("status", name)["collected"])
            assert collected <= wei, f"{name} has collected {collected} wei for {wei}"
            earned = call(self.stage.counter, "GET", f"/v1/pay/{worker}")[1].get("earned", "-1")
            return collected == wei == int(earned, 0)

        until(f"{name} has earned and collected {wei} wei", has_collected)

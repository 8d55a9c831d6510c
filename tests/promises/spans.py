"""Tenants whose batches are proved again as spans. `shardproof span` runs for each, and is killed again and again.

A tenant's spans are read as the batches of a tenant NAME.spans, so the promises about jobs and order judge them too.
"""

import subprocess
import time

from cluster import Cluster, now, sh
from programs import SHARDPROOF, SLOT_S, SPANS

from clients import LIVE, Caller, Tenant, World

BEHIND_A_GAP_S = 30 + 30  # The documented wait, and as much again for the proof.
FAR_AHEAD = 100_000  # A start at which no span can be made, so that it can be taken back.


def span_command(cluster: Cluster, who: str, urls: str, size: int, max_wait: int) -> list:
    options = ["--url", urls, "--token", cluster.tokens[who], "--from", 0, "--size", size, "--max-wait", max_wait]
    return [SHARDPROOF, "span", *options, *["--only"] * (World.SPANNING[who] == "only")]


class Series(Tenant):
    def __init__(self, owner: Tenant) -> None:
        super().__init__(owner.world, owner.name + SPANS, 0, 0)
        self.owner = owner

    def start(self) -> None:
        world = self.world
        world.series.append(self)
        for task in (self.follow_proofs, self.follow_events, self.watch):
            world.loop(world.readers, world.over, task, Caller(world, self.name, task.__name__))
        for name in ("span", "rival span"):
            world.loop(world.readers, world.over, self.run_command, Caller(world, self.owner.name, name))
        if World.SPANNING[self.owner.name] == "only":
            world.loop(world.writers, world.calm, self.leave_gaps, Caller(world, self.owner.name, "gap"))

    def leave_gaps(self, caller: Caller) -> None:
        if not self.world.calm.wait(caller.random.uniform(20, 120)) and self.world.writing.is_set():
            self.leave_gap(caller)

    def leave_gap(self, caller: Caller) -> bool:
        """Sends a batch behind one that stays missing. Returns False if another writer got in the way."""
        world, owner = self.world, self.owner
        gap, number = owner.numbers(2)
        job, t0 = owner.submit(caller, number, owner.fresh(caller.random), way="parts"), now()
        is_live, t1 = bool(job) and job["state"] in LIVE, t0
        while is_live and now() < t0 + BEHIND_A_GAP_S + 10 and world.writing.is_set():
            owner.busy[gap] = asked = now()
            status, job = caller.call("status", "GET", f"/v1/batches/{number}", batch=number, tries=1)
            if status in (200, 404):
                is_live, t1 = status == 200 and job["state"] in LIVE, asked
            time.sleep(0.5)
        is_open = caller.call("status", "GET", f"/v1/batches/{gap}", batch=gap)[0] == 404
        is_case = is_live or (is_open and isinstance(job, dict) and job.get("state") == "proved")
        if is_case:
            what = f"{owner.name}/{number} ends behind a missing batch"
            self.cluster.record.add(
                "expected", promise="P112", what=what, within=BEHIND_A_GAP_S, held=not is_live, t0=t0, t1=t1
            )
        for each in (gap, number):
            owner.busy.pop(each, None)
        return is_case

    def run_command(self, caller: Caller) -> None:
        c, rng, t0 = self.cluster, caller.random, now()
        command = c.cli.inside(*span_command(c, caller.who, c.urls(), rng.randint(2, 8), rng.choice([1, 3, 6])))
        try:
            done = sh(*command, check=False, env=c.env, timeout=rng.uniform(0.5, 20))
            c.record.add("span-exit", who=caller.who, code=done.returncode, said=done.stderr, t0=t0, t1=now())
        except subprocess.TimeoutExpired:
            pass
        time.sleep(rng.choice([0.2, 1, 6]))

    def watch(self, caller: Caller) -> None:
        time.sleep(0.3)
        number = max(0, self.frontier + caller.random.randint(-3, 1))
        self.list(caller, number, 8)
        caller.once("status", "GET", f"/v1/batches/{number}", batch=number)
        caller.once("proof", "GET", f"/v1/batches/{number}/proof", batch=number)

    def await_last(self) -> None:
        """The owner has stopped sending, and its last batch is not skipped."""
        caller, t0, state = Caller(self.world, self.owner.name, "last span", steady=True), now(), {}
        self.owner.list(caller, self.owner.frontier, 1)
        first, best = self.owner.frontier, (-1, t0)
        while best[0] < first and now() < best[1] + SLOT_S:  # A backlog may take longer, while it shrinks.
            status, state = caller.call("spanning", "GET", "/v1/spans")
            if status == 200 and state["next_batch"] > best[0]:
                best = state["next_batch"], now()
            time.sleep(0.3)
        what = f"spans reach {self.owner.name}'s batch {first}: {str(state)[:600]}"
        self.cluster.record.add("observed", promise="P102", what=what, held=best[0] >= first, t0=t0, t1=now())

    def sweep(self, caller: Caller) -> bool:
        return self.sweep_jobs(caller)

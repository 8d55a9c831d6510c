"""Scenes about time: a slow worker, a stream beside a cheater, and more work than the fleet can do.

They record only when each phase ran. `pace.py` judges them from the clients' calls.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster import SetupFailed, now
from pace import IN_FLIGHT, MARKED_WITHIN_S, ONE_IN, STREAM_GAP_S
from programs import SLOT_S
from scenes import Scenes

from clients import Batch, Caller, Circuit, Tenant, together

LOADS = ["slow-worker", "cheater", "overload"]
STREAM = "stream"
CROWD = [f"crowd{rank}" for rank in range(100)]
SHARES = [1 / (rank + 1) for rank in range(len(CROWD))]
STEPS = ["wires", "helper", "rounds", "table", "fold", "open"]
PHASE_S, EXCESS, BACKLOG = 20, 8, 1500


class Rollup(Tenant):
    """A tenant that sends true batches in order as they fall due, and follows its proofs."""

    def __init__(self, world, name, circuit):
        super().__init__(world, name, 0, 0)
        self.circuit, self.due, self.unsent = circuit, threading.Semaphore(0), None
        self.caller, self.is_sending = Caller(world, name, "sender", steady=True), False
        tries = (self.register(self.caller, circuit, fetch=False) for _ in range(20))
        self.id = next(filter(None, tries), None)
        if not self.id:
            raise SetupFailed(f"{name} could not register its circuit")

    def send(self, caller):
        """A refused batch waits until the next one is due. One in doubt is sent again at once."""
        if not self.is_sending and not self.due.acquire(timeout=1):
            return
        self.is_sending = True
        self.unsent = self.unsent or Batch(self.world, self.circuit, self.id, [self.circuit.witness()])
        path = f"/v1/batches/{self.top}/witness?circuit={self.id}"
        about = self.unsent.about(self.top) | {"way": "one"}
        status, _ = caller.call("submit", "PUT", path, self.unsent.files[0], **about)
        if status == 200:
            self.top, self.unsent = self.top + 1, None
        self.is_sending = status in (None, 503)

    def follow(self, caller):
        self.frontier = self.read_proofs(caller, self.frontier, wait=5000)

    def unpublished(self):
        return max(0, self.top + self.is_sending - self.frontier)

    def forget_due(self):
        while self.due.acquire(blocking=False):
            pass


class Load(Scenes):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.stream, self.crowd, self.kills = None, [], itertools.cycle([False, True])

    @contextmanager
    def running(self, rollups):
        threads, end = [], threading.Event()
        for each in rollups:
            self.world.loop(threads, end, each.send, each.caller)
            self.world.loop(threads, end, each.follow, each.caller.fork())
        try:
            yield
        finally:
            end.set()
            for thread in threads:
                thread.join()
            together(*(lambda each=each: each.sweep(each.caller) for each in rollups))

    def drain(self, rollups, rate):
        """Waits for twice the time that the backlog takes at that rate, and a slot more."""
        for each in rollups:
            each.forget_due()
        seconds = SLOT_S + 2 * sum(map(Rollup.unpublished, rollups)) / max(rate, 1)
        return self.expect(
            "P8", "every acknowledged batch is published", lambda: not any(map(Rollup.unpublished, rollups)), seconds
        )

    # A slow worker.

    def slow_worker(self):
        """A worker in good standing takes 2 s for each request, sits on one, is frozen, or dies."""
        [node] = self.cluster.extras["sitter"]
        for how in ("wait:2000", "wait:600000", "freeze", "hold"):
            with self.scene("slow-worker", how=how):
                self.cast(node, "honest")
                try:
                    self.until(self.logged(node, event="seen", step="open"), 10)
                    self.until(lambda: self.state_of(node) == "ready", 10)
                    self.slow_down(node, how)
                finally:
                    node.hold()

    def state_of(self, node):
        status, workers = self.market.call("workers", "GET", "/v1/workers")
        return status == 200 and next((each["state"] for each in workers if each["address"] == node.address), None)

    def slow_down(self, node, how):
        def watch():
            t0 = now()
            self.until(lambda: self.state_of(node) == "unresponsive", MARKED_WITHIN_S + 5, 0.1)
            self.record.add("slowed", address=node.address, how=how, t0=t0, t1=now())

        if undo := {"freeze": "thaw", "hold": "release"}.get(how):
            with self.paused([node], how, undo, staged=True):
                return watch()
        self.direct(node, how)
        time.sleep(0.2)  # A request that read the former behaviour is logged by then.
        if self.until(self.logged(node, event="seen"), 5) or self.state_of(node) == "unresponsive":
            watch()

    # A stream beside a cheater.

    def cheater(self):
        """A batch is due every two seconds. In every fifth, a worker with a clean record lies at another step."""
        c, [liar] = self.cluster, self.cluster.extras["liar"]
        self.stream = self.stream or Rollup(self.world, STREAM, Circuit(self.world, "rollup", 13, 8, "powers"))
        stream, others = self.stream, [node for node in c.workers if node.role == "liar"]
        with self.scene("cheater"), self.paused(others, "hold", "release", staged=True), self.running([stream]):
            self.world.writing.clear()  # Or the cheater would be convicted for another tenant's job.
            first, t0, count = stream.top, now(), ONE_IN * len(STEPS)

            def sleep_until(batch):
                time.sleep(max(0, t0 + batch * STREAM_GAP_S - now()))

            def send():
                for batch in range(count):
                    sleep_until(batch)
                    stream.due.release()

            def cheat():
                for turn, step in enumerate(self.random.sample(STEPS, len(STEPS))):
                    self.cast(liar, "honest")
                    sleep_until(turn * ONE_IN + 1.9)
                    self.direct(liar, f"lie:{step}")
                    sleep_until(turn * ONE_IN + 4.5)
                    liar.hold()

            together(send, cheat)
            self.until(lambda: stream.frontier >= first + count, SLOT_S)
            self.record.add("stream", who=STREAM, first=first, count=count, t0=t0, t1=now())
            self.world.writing.set()
            self.drain([stream], 1)

    # Overload.

    def overload(self):
        """The fleet is kept busy, then offered far more until a backlog has grown, then kept busy again."""
        if not self.crowd:
            circuits = [Circuit(self.world, "random", *shape) for shape in ((9, 8, "powers"), (8, 7, "pst"))]
            with ThreadPoolExecutor(10) as pool:
                self.crowd = list(pool.map(Rollup, itertools.repeat(self.world), CROWD, itertools.cycle(circuits)))
        with self.scene("overload"), self.running(self.crowd):
            before, rate = self.keep_busy()
            t0, offered, ebb = now(), 0, threading.Event()
            self.world.loop([], ebb, lambda _: ebb.wait(4) or self.send(self.tenant.fresh(self.caller.random)), None)
            while now() < t0 + (PHASE_S if sum(map(Rollup.unpublished, self.crowd)) >= BACKLOG else 4 * PHASE_S):
                for each in self.random.choices(self.crowd, SHARES, k=int((now() - t0) * EXCESS * rate) - offered):
                    each.due.release()
                    offered += 1
                time.sleep(0.02)
            ebb.set()
            flood, is_killed = [t0, now()], next(self.kills)
            if is_killed:
                with self.paused([self.nemesis.pick(self.random, ["leader"])], "hold", "release"):
                    pass
            is_drained = self.drain(self.crowd, rate)
            backlog = [flood[1], now()]
            busy = [before, self.keep_busy()[0]] if is_drained else [before]
            self.record.add(
                "overload", tenants=CROWD, busy=busy, flood=flood, backlog=backlog, offered=offered, killed=is_killed
            )
            if is_drained:
                self.drain(self.crowd, rate)

    def keep_busy(self):
        """A batch falls due whenever one is published. Returns the phase's span, and its proofs a second."""

        def published():
            return sum(each.frontier for each in self.crowd)

        t0, first = now(), published()
        while now() < t0 + PHASE_S:
            missing = IN_FLIGHT - sum(map(Rollup.unpublished, self.crowd))
            # Batches that queued behind a busy tenant's own call would leave the fleet idle.
            for each in set(self.random.choices(self.crowd, SHARES, k=missing)):
                if not each.is_sending:
                    each.due.release()
            time.sleep(0.02)
        return [t0, now()], (published() - first) / PHASE_S

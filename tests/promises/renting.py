"""An operator who drains workers, and `shardproof autoscale` with a provider that fails one command in five.

The provider's commands only note their orders in a folder. A machine that is stopped gets SIGKILL.
"""

import subprocess
import time
from contextlib import suppress

from cluster import RENTED, now
from programs import SHARDPROOF, SLOT_S

from clients import Caller, World

DRAIN_S = 6


class Renting:
    def __init__(self, world: World) -> None:
        self.world, self.cluster, self.record = world, world.cluster, world.cluster.record
        self.orders, self.running, self.is_over_the_ceiling = self.cluster.work / "orders", {}, False
        self.orders.mkdir()

    def start(self) -> None:
        world = self.world
        world.loop(world.writers, world.calm, self.drain, Caller(world, "market", "drains"))
        world.loop(world.writers, world.calm, self.scale, Caller(world, "operator", "autoscale"))
        world.loop(world.readers, world.over, self.provide, None)

    def drain(self, caller: Caller) -> None:
        """Drains a worker that logs its requests, and asks until it is idle."""
        if self.world.calm.wait(DRAIN_S + caller.random.uniform(1, 4)):
            return
        caller.call("capacity", "GET", "/v1/capacity")
        worker = caller.random.choice([node for node in self.cluster.workers if node.role == "witness"]).address
        for _ in range(10):
            order = {"workers": [worker], "seconds": DRAIN_S}
            status, reply = caller.once("drain", "POST", "/v1/drains", order, worker=worker, seconds=DRAIN_S)
            if status == 200 and worker in reply["idle"] or self.world.calm.wait(0.3):
                return

    def autoscale(self, least: int, most: int) -> subprocess.Popen:
        c, order = self.cluster, f"{self.orders}/$WORKER_ADDRESS"
        fails = "[ $(shuf -i 1-5 -n 1) != 1 ]"
        command = c.cli.inside(
            *(SHARDPROOF, "autoscale", "--url", c.urls(), "--token", c.tokens["operator"], "--dir", c.work / "scaler"),
            *("--start", f"cp $WORKER_DIR/identity {order}.new && mv {order}.new {order} && {fails}"),
            *("--stop", f"{fails} && rm -f {order}"),
            *("--cores", 1, "--min-machines", least, "--max-machines", most, "--timeout", 20),
        )
        with open(c.out / "logs" / "autoscale.log", "ab") as log:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=c.env)

    def scale(self, caller: Caller) -> None:
        """The fleet is larger than the load needs, so the limits are what makes machines come and go."""
        most = caller.random.randint(0, RENTED)
        process = self.autoscale(caller.random.choice([0, most, most]), most)
        self.world.calm.wait(caller.random.uniform(0.3, 25))
        process.kill()
        process.wait()
        time.sleep(0.3)  # Its commands end.

    def ordered(self) -> set[str]:
        return {path.name for path in self.orders.iterdir() if not path.suffix}

    def provide(self, _: None) -> None:
        time.sleep(0.1)
        ordered = self.ordered()
        if len(ordered) > RENTED and len(self.ordered()) > RENTED and not self.is_over_the_ceiling:
            self.is_over_the_ceiling = True
            self.record.add("observed", promise="P105", what=f"at most {RENTED} machines run: {ordered}", held=False)
        for address in self.running.keys() - ordered:
            self.running.pop(address).hold()
        free = [node for node in self.cluster.rented if node not in self.running.values()]
        for address, node in zip(ordered - self.running.keys(), free):
            with node.lock, suppress(FileNotFoundError):
                self.cluster.new_identity(node, "honest", (self.orders / address).read_bytes())
                self.running[address] = node
                node.release()

    def give_back(self) -> None:
        process, t0 = self.autoscale(0, 0), now()
        while self.ordered() and now() < t0 + 2 * SLOT_S:
            time.sleep(0.3)
        process.kill()
        process.wait()
        what = f"autoscale stops every machine that it has started: {self.ordered()}"
        self.record.add("observed", promise="P105", what=what, held=not self.ordered(), t0=t0, t1=now())

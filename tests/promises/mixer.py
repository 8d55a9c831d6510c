"""A Noir program, whose batches go as inputs to `shardproof submit --program`. The client calculates each statement without Noir."""

import json
import random
from pathlib import Path

from cluster import sh
from files import MODULUS
from programs import ROOT, SHARDPROOF

from clients import Batch, Caller, Circuit, Tenant, World, counter


class Mixer(Circuit):
    """Its kind is its layout."""

    def generate(self, count: int) -> None:
        self.dir.mkdir()
        self.program = self.dir / "program.json"
        sh("node", ROOT / "circuits/noir/compile.mjs", Path(__file__).with_name("mixer"), self.program)
        options = ("--layout", self.kind, "--witnesses", self.witnesses, "--out", self.dir / "circuit")
        sh(SHARDPROOF, "convert", "--circuit", self.program, *options)


class Inputs(Batch):
    way = "command"

    def public_of(self, file: bytes) -> list[int]:
        given = json.loads(file)
        x, items, index = int(given["x"]), list(map(int, given["items"])), given["index"]
        total = x + items[index & 7] + (index ^ given["mask"])
        for i in range(400):
            total = (total * total + items[i % 8]) % MODULUS
        return [x, total]

    def for_command(self, rng: random.Random) -> tuple[str, list[Path], list[str]]:
        paths = [self.world.cluster.work / f"{next(counter)}.json" for _ in self.files]
        for path, file in zip(paths, self.files, strict=True):
            path.write_bytes(file)
        return "--input", paths, [f"--program={self.circuit.program}"]


def draw(rng: random.Random, is_rejected: bool = False) -> bytes:
    x, *items = (str(rng.randrange(MODULUS)) for _ in range(9))
    index, mask = rng.sample(range(256), 2)
    return json.dumps({"x": x, "items": items, "index": index, "mask": index if is_rejected else mask}).encode()


class Noir:
    def __init__(self, world: World, tenant: Tenant) -> None:
        self.world, self.tenant = world, tenant
        self.circuits = [Mixer(world, "quintic", 9, 7, "powers", 4), Mixer(world, "lookups", 13, 10, "powers", 4)]

    def start(self) -> None:
        world = self.world
        world.loop(world.writers, world.calm, self.send, Caller(world, self.tenant.name, "noir"))

    def send(self, caller: Caller) -> None:
        """One batch in five first comes with an input that the program rejects."""
        world, tenant, rng = self.world, self.tenant, caller.random
        if world.calm.wait(rng.uniform(2, 6)) or not world.writing.is_set() or tenant.top - tenant.frontier > 25:
            return
        circuit = rng.choice(self.circuits)
        if not (circuit_id := tenant.register(caller, circuit, keep=False, fetch=False)):
            return
        files, [number] = [draw(rng) for _ in range(rng.randint(1, circuit.witnesses))], tenant.numbers(1)
        if rng.random() < 0.2:
            rejected = Inputs(world, circuit, circuit_id, [*files[1:], draw(rng, is_rejected=True)], "rejected")
            job = tenant.submit(caller, number, rejected)
            world.cluster.record.add(
                "observed", promise="P111", what=f"rejected inputs make no job: {job}", held=not job
            )
        tenant.submit(caller, number, Inputs(world, circuit, circuit_id, files))
        tenant.busy.pop(number, None)

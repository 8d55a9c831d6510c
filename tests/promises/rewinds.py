"""A tenant whose chain reorganizes, and that deletes what has settled.

It repeats each call until that is answered, so it knows what every later answer must be. The tries that got no answer
may arrive at any time.
"""

import time

from clients import Batch, Caller, Circuit, World

CHAIN = "chain"
FIRST = 1_204_331


class Ended(Exception):
    """The run is over."""


class Naming(Caller):
    generation = 0

    def headers(self, forward: bool, who: str | None = None) -> dict[str, str]:
        return super().headers(forward, who) | {"Shardproof-Generation": str(self.generation)}


class Chain:
    def __init__(self, world: World) -> None:
        self.world, self.caller = world, Naming(world, CHAIN, "sequencer")
        self.circuit, self.id = Circuit(world, "random", 9, 7, "powers"), ""
        self.generation, self.deleted = 0, FIRST
        self.batches: dict[int, Batch] = {}  # Those that stand, deleted or not.
        self.proofs: dict[str, str] = {}  # By statement.
        self.withdrawn: list[tuple[int, int, Batch]] = []  # Each with its generation and its number.

    def start(self) -> None:
        self.world.loop(self.world.writers, self.world.calm, self.turn, self.caller)

    def ask(self, method: str, path: str, body: bytes | dict | None = None, generation: int | None = None) -> dict:
        """The answer, or a refusal that is final."""
        self.caller.generation = self.generation if generation is None else generation
        while not self.world.calm.is_set():
            status, reply = self.caller.call("chain", method, path, body)
            if status not in (None, 429, 503) and reply.get("code") != "not_published":
                return reply
            time.sleep(0.2)
        raise Ended

    def hold(self, promise: str, what: str, held: bool, reply: dict) -> None:
        said = "" if held else f": {str(reply)[:200]}"
        self.world.cluster.record.add("observed", promise=promise, what=f"{CHAIN}'s {what}{said}", held=held)

    def turn(self, caller: Caller) -> None:
        try:
            if not self.id:
                self.begin()
            for _ in range(caller.random.randint(1, 3)):
                self.extend()
            caller.random.choice([self.rewind, self.delete])()
            self.look_back()
        except Ended:
            pass

    def begin(self) -> None:
        reply = {"state": ""}
        while reply.get("state") != "ready":
            reply = self.ask("POST", "/v1/circuits?chunk_size=128&scheme=powers", self.circuit.file)
            reply = self.ask("GET", f"/v1/circuits/{reply['id']}?wait_ms=3000")
        self.generation = self.ask("POST", "/v1/start", {"batch": FIRST, "after": 0})["number"]
        self.id = reply["id"]

    def end(self) -> int:
        return FIRST + len(self.batches)

    def fresh(self) -> Batch:
        return Batch(self.world, self.circuit, self.id, [self.circuit.witness()])

    def send(self, number: int, batch: Batch, generation: int | None = None) -> dict:
        return self.ask("PUT", f"/v1/batches/{number}/witness?circuit={self.id}", batch.files[0], generation)

    def check_proof(self, promise: str, number: int, batch: Batch, query: str = "") -> None:
        reply = self.ask("GET", f"/v1/batches/{number}/proof?wait_ms=5000{query}")
        is_its = reply.get("public") == batch.public
        held = is_its and self.proofs.setdefault(batch.digest, reply["proof"]) == reply["proof"]
        self.hold(promise, f"batch {number}{query} has its statement's one proof", held, reply)

    def extend(self) -> None:
        """Now and then with the statement of a deleted batch."""
        rng = self.caller.random
        repeats = self.deleted > FIRST and rng.random() < 0.2
        batch = self.batches[rng.randrange(FIRST, self.deleted)] if repeats else self.fresh()
        self.append("P153" if repeats else "P150", batch)

    def append(self, promise: str, batch: Batch) -> None:
        number = self.end()
        self.send(number, batch)
        self.check_proof(promise, number, batch)
        self.batches[number] = batch

    def rewind(self) -> None:
        """It withdraws a live batch too. The calls of the old generation then come again."""
        old, end, live = self.generation, self.end(), self.fresh()
        first = max(self.deleted, end - self.caller.random.randint(1, 4))
        self.send(end, live)
        call = "POST", "/v1/rewind", {"batch": first, "after": old}
        self.generation = self.ask(*call)["number"]
        self.withdrawn += [(old, number, self.batches.pop(number)) for number in range(first, end)]
        reply = self.send(first, live, old)
        self.hold("P150", f"late submission of batch {first} is refused", reply.get("code") == "forked", reply)
        self.extend()
        reply = self.ask("POST", "/v1/delete", {"before": first + 1}, old)
        self.hold("P150", f"late deletion of batch {first} is refused", reply.get("code") == "forked", reply)
        reply = self.ask(*call)
        self.hold("P150", "repeated rewind begins no other generation", reply.get("number") == old + 1, reply)
        if first < end:
            self.append("P155", self.withdrawn[-1][-1])

    def delete(self) -> None:
        before = max(self.deleted, self.end() - self.caller.random.randint(0, 3))
        reply = self.ask("POST", "/v1/delete", {"before": before})
        self.hold("P151", f"deletion ends at batch {before}", reply.get("before_batch") == before, reply)
        self.deleted = before

    def look_back(self) -> None:
        rng = self.caller.random
        for number in range(self.deleted, self.end()):
            self.check_proof("P151", number, self.batches[number])
        self.withdrawn = [each for each in self.withdrawn if each[1] >= self.deleted]
        for generation, number, batch in self.withdrawn[-4:]:
            self.check_proof("P150", number, batch, f"&generation={generation}")
        if self.deleted > FIRST:
            number = rng.randrange(max(FIRST, self.deleted - 8), self.deleted)
            for reply in (
                self.ask("GET", f"/v1/batches/{number}/proof?generation={rng.randint(1, self.generation)}"),
                self.ask("GET", f"/v1/proofs?from={number}"),
                self.send(number, self.batches[number]),
                self.ask("POST", "/v1/rewind", {"batch": number, "after": self.generation}),
            ):
                held = (reply.get("code"), reply.get("next")) == ("deleted", self.deleted)
                self.hold("P152", f"batch {number} is deleted, and {self.deleted} is next", held, reply)

"""Calls that race a span's proof. Each tenant with spans makes one kind, so that one breach hides no other."""

import time

from spans import FAR_AHEAD, Series

from clients import LIVE, Caller


class Racer:
    def __init__(self, series: Series) -> None:
        self.world, self.owner = series.world, series.owner
        self.reader = Caller(self.world, series.name, "racer", steady=True)

    def start(self) -> None:
        world, name = self.world, self.owner.name
        race, pause = {"thrifty": (self.cancel, 4), "fickle": (self.turn_off, 25), "settler": (self.stray, 2)}[name]

        def turn(caller: Caller) -> None:
            if not world.calm.wait(caller.random.uniform(0, pause)) and world.writing.is_set():
                race(caller)

        world.loop(world.writers, world.calm, turn, Caller(world, name, "racer", steady=True))

    def live_span(self, caller: Caller) -> dict | None:
        while self.world.writing.is_set() and not self.world.calm.wait(0.15):
            status, state = caller.call("spanning", "GET", "/v1/spans")
            if status == 200 and (latest := state["latest"]) and latest["job"] and latest["job"]["state"] in LIVE:
                return latest
        return None

    def cancel(self, caller: Caller) -> None:
        """Cancels a batch of a span, during its proof or just after. Then replaces, skips or retries that batch."""
        owner, rng = self.owner, caller.random
        other = owner.fresh(rng)
        if not (latest := self.live_span(caller)):
            return
        span, batches = latest["span"], latest["batches"]
        number = rng.randint(batches["first"], batches["last"])
        if rng.random() < 0.6:
            self.reader.once("proof", "GET", f"/v1/batches/{span}/proof?wait_ms=5000", batch=span)
        owner.steer(caller, "cancel", number)
        if (step := rng.choice(["replace", "replace", "skip", "retry"])) != "replace":
            owner.steer(caller, step, number)
        elif job := owner.submit(caller, number, other, way="parts"):
            status, state = caller.once("ask-span", "PUT", f"/v1/spans/{span}", batches)
            later_status, later = caller.call("status", "GET", f"/v1/batches/{number}", batch=number)
            if status == later_status == 200 and later["tries"] == job["tries"]:
                given = ((state["latest"] or {}).get("job") or {}).get("statement")
                what = f"{owner.name}'s span {span}, asked for again, has the new statement of batch {number}"
                owner.cluster.record.add("observed", promise="P3", what=what, held=given != latest["job"]["statement"])

    def turn_off(self, caller: Caller) -> None:
        """Turns spans off under a live one. Half the time it then starts them at a wrong batch, and takes that back."""
        if not self.live_span(caller):
            return
        if caller.random.random() < 0.5:
            self.restart(caller, FAR_AHEAD)
        while not self.restart(caller, 0) and not self.world.over.wait(1):
            pass

    def restart(self, caller: Caller, batch: int) -> bool:
        """The calls of `span --off` and `span --from`. Returns whether spans can go on."""
        caller.call("spans-off", "PUT", "/v1/spans", {"mode": "off"})
        time.sleep(caller.random.choice([0, 0.3, 1]))
        status, state = caller.call("spans-on", "PUT", "/v1/spans", {"mode": "both", "from": batch})
        return status == 200 and state["next_batch"] < FAR_AHEAD

    def stray(self, caller: Caller) -> None:
        """Asks for a span that starts too early or too late. Only skipped batches can make that right."""
        status, state = caller.call("spanning", "GET", "/v1/spans")
        if status == 200:
            first = max(0, state["next_batch"] + caller.random.choice([-1, 1, 1, 2]))
            batches = {"first": first, "last": first + caller.random.randrange(2)}
            caller.once("ask-span", "PUT", f"/v1/spans/{state['next_span']}", batches)

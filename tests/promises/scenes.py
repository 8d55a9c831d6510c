"""Faults that have to be staged. They come one at a time, beside any plain faults, and each says what it expects."""

import hashlib
import itertools
import json
import random
import shutil
import stat
import time
from contextlib import ExitStack, contextmanager, suppress

from aims import BY_THE_RECORD, acts_of
from clients import LIVE, Batch, Caller, Circuit
from cluster import Node, now, sh
from hostile import Hostile
from programs import SLOT_S, blake3
from starving import starved
from unreadable import unreadable

OF_A_GROUP = ["cut-first", "starved-leader"]
SCENES = ["hostile", "bad-blobs", "slow-store", "large-lie", "sitter", "passing-errors", *OF_A_GROUP]
BLOBS = ["pack", "shard", "cut_key", "copies", "slice_of_a_lie"]
KEPT_TWICE = ("archive/job/", "archive/receipt/", "proofs/", "receipts/", "evidence/")
ERRORS_S = 45
SLOW_LINK = "20mbit"


class Scenes:
    def __init__(self, nemesis, names, only, curtain):
        self.nemesis, self.world, self.cluster, self.record = nemesis, nemesis.world, nemesis.cluster, nemesis.record
        self.random, self.curtain = random.Random(f"{nemesis.seed} scenes"), curtain
        self.tenant = self.world.tenants[-1]
        self.caller, self.market = (
            Caller(self.world, who, "scenes", steady=True) for who in (self.tenant.name, "market")
        )
        self.attacker, self.large, self.large_keys = Hostile(self), None, None
        shuffled = lambda each: itertools.cycle(self.random.sample(each, len(each)))
        self.attacks, self.blobs = (
            shuffled([name for name in each if name in only] or each) for each in (Hostile.ATTACKS, BLOBS)
        )
        self.erring = shuffled([name for name in BLOBS[:4] if name in only] or BLOBS[:4])
        self.links = itertools.cycle(["workers", "bucket"])
        self.acts, self.judged, self.is_calm = acts_of(names, only), set(), not nemesis.plain
        self.crashes = itertools.cycle(["before the lie", "after the lie", "no cut"])
        self.turns = shuffled([name for name in names for _ in range({"hostile": 5, "bad-blobs": 2}.get(name, 1))])

    def play(self, _):
        if not self.curtain.wait(self.random.uniform(1, 3)):
            name = next(self.turns)
            kinds = {"hostile": self.attacks, "bad-blobs": self.blobs, "passing-errors": self.erring}.get(name)
            self.perform((name, next(kinds)) if kinds else (name,))

    def perform(self, act):
        getattr(self, act[0].replace("-", "_"))(*act[1:])
        if self.is_calm:
            self.judged |= self.acts.get(act, set()) & BY_THE_RECORD

    def play_the_rest(self):
        """In calm time, whatever was not reached or was excused. A scene can miss its cue, so it gets three tries."""
        self.is_calm = True
        for act, promises in [*self.acts.items()] * 3:
            if promises - self.judged:
                self.record.await_calm()
                self.perform(act)

    def is_over(self):
        return self.curtain.is_set()

    def until(self, condition, seconds, pause=0.2):
        end = now() + seconds
        while not (result := condition()) and now() < end:
            time.sleep(pause)
        return result

    def expect(self, promise, what, condition, seconds=SLOT_S):
        """The checker counts only the time that no other fault touched, so this waits somewhat longer."""
        t0, result = now(), self.until(condition, seconds + 20)
        self.record.add("expected", promise=promise, what=what, within=seconds, held=bool(result), t0=t0, t1=now())
        if self.is_calm or now() - t0 <= seconds:
            self.judged.add(promise)
        return result

    def observe(self, promise, what, held):
        self.record.add("observed", promise=promise, what=what, held=held)

    def scene(self, what, **more):
        return self.nemesis.fault(what, [], staged=True, **more)

    # An honest tenant's part.

    def circuit(self, *shape):
        """Registers a circuit that the tenant's writers do not draw. Returns a maker of batches, or None."""
        circuit = Circuit(self.world, *shape)
        if circuit_id := self.until(lambda: self.tenant.register(self.caller, circuit, keep=False), 30):
            return lambda: Batch(self.world, circuit, circuit_id, [circuit.witness()])

    def send(self, batch, way="parts"):
        """Returns the number under which it was acknowledged, or None."""
        [number] = self.tenant.numbers(1)
        job = self.tenant.submit(self.caller, number, batch, way=way)
        self.tenant.busy.pop(number, None)
        return number if job else None

    def job(self, number):
        status, job = self.caller.call("status", "GET", f"/v1/batches/{number}?wait_ms=300", batch=number)
        return job if status == 200 else {"state": "queued"}

    def proves(self, batch):
        """A condition that sends the batch until it is proved: the tenant's other writers may cancel or skip it."""
        number = None

        def is_proved():
            nonlocal number
            if number is None and (number := self.send(batch)) is None:
                return False
            job = self.job(number)
            if job["state"] in LIVE:
                return False
            number = None
            return job["state"] in ("proved", "published") and job["statement"] == batch.digest

        return is_proved

    # A hostile tenant.

    def hostile(self, attack):
        with self.scene("hostile", name=attack, attack=attack):
            with getattr(self.attacker, attack)(self.attacker.withdraw()):
                self.expect(
                    "P71",
                    f"another tenant's batch is proved beside {attack}",
                    self.proves(self.tenant.fresh(self.random)),
                )
            self.attacker.withdraw()

    # Blobs that give errors.

    def stored(self, prefix):
        c = self.cluster
        if not c.embedded:
            return c.s3_list(self.random.choice(c.garage), prefix) or []
        top = c.coordinators[0].dir / "blobs"
        with suppress(OSError):
            return sorted(str(path.relative_to(top)) for path in (top / prefix).rglob("*") if path.is_file())
        return []

    def read(self, key):
        c = self.cluster
        if not c.embedded:
            return next((data for status, data in (c.s3(node, "GET", key) for node in c.garage) if status == 200), b"")
        with suppress(OSError):
            return (c.coordinators[0].dir / "blobs" / key).read_bytes()
        return b""

    def damage(self, key, is_destroyed=False, **about):
        """A bad sector under a blob: Garage's block has a flipped bit on every node, or the file gives EIO.

        Errors prove no loss, so a file that is to be destroyed is removed."""
        c, data, t0, hits = self.cluster, self.read(key), now(), 0
        if c.embedded:
            with suppress(OSError):
                path = c.coordinators[0].dir / "blobs" / key
                path.unlink() if is_destroyed else path.chmod(path.stat().st_mode | stat.S_ISVTX)
                hits += 1
        block = hashlib.blake2b(data[: 1 << 20]).hexdigest()[:64]  # Garage keeps a small blob in its table instead.
        for node in c.garage:
            with suppress(OSError), open(node.dir / "data" / block[:2] / block[2:4] / block, "r+b") as file:
                file.write(bytes([data[0] ^ 1]))
                hits += 1
        self.record.add("damage", key=key, hits=hits, is_destroyed=is_destroyed, t0=t0, **about)
        return hits

    def forget_caches(self):
        nodes = self.cluster.coordinators
        with self.nemesis.fault("kill", nodes, name="caches lost"):
            self.nemesis.hold(nodes)
            for node in nodes:
                shutil.rmtree(node.dir / "key-cache", ignore_errors=True)
                node.release()

    def bad_blobs(self, kind):
        with self.scene("bad-blobs", name=f"bad {kind}"):
            if kind == "copies":
                return self.damage_first_copies()
            if kind == "slice_of_a_lie":
                return self.convict_for_a_lost_slice()
            if not (fresh := self.circuit("random", 12, 5 if kind == "cut_key" else 10, "powers")):
                return
            batch = fresh()
            known, path = self.world.slicer.known, f"/v1/circuits/{batch.id}"
            if kind == "cut_key":  # It is stored twice, so nothing may fail.
                self.until(self.proves(fresh()), 30)
                self.damage(f"keys/{known[path]['cut_key']}")
                self.forget_caches()
            elif self.world.slicer.slice(batch):
                with self.paused(self.cluster.workers):
                    if kind == "shard":
                        self.damage(f"keys/{blake3(known[f'{path}/shards/0'])}", loses=batch.id)
                    before, number = set(self.stored("_uploads/")), self.send(batch, "slices")
                    largest = max((data for _, data in batch.sliced["slices"].values()), key=len)
                    for key in set(self.stored("_uploads/")) - before if kind == "pack" else ():
                        if largest in self.read(key):
                            self.damage(key, loses=batch.digest)
                    self.forget_caches()
                if number is not None:
                    # Garage names a corrupt block. A file's errors prove no loss, so that job may wait.
                    is_told = lambda job: job["state"] not in LIVE or self.cluster.embedded and "unreadable" in job
                    self.expect("P76", f"a job whose {kind} gives errors ends", lambda: is_told(self.job(number)))
                if kind == "shard":
                    mend = lambda: self.tenant.register(self.caller, batch.circuit, keep=False)
                    self.expect("P76", "a circuit whose shard gives errors is registered again", mend)
            self.expect("P76", f"a batch is proved after its {kind} gave errors", self.proves(batch))

    def passing_errors(self, kind):
        """A new leader and its workers get errors for every copy of one kind of blob, and then no more. No byte is lost."""
        if not (fresh := self.circuit("random", 12, 10, "powers")) or not self.world.slicer.slice(batch := fresh()):
            return
        known, path = self.world.slicer.known, f"/v1/circuits/{batch.id}"
        if kind != "shard":  # The workers would keep that.
            self.until(self.proves(fresh()), 30)
        with self.scene("passing-errors", name=f"errors on {kind}", disturbs=True), ExitStack() as errors:
            with self.paused(self.cluster.workers + self.cluster.rented, "hold", "release"):
                before, number = set(self.stored("_uploads/")), self.send(batch, "slices")
                prefixes = {
                    "pack": set(self.stored("_uploads/")) - before,
                    "shard": [f"keys/{blake3(known[f'{path}/shards/0'])}"],
                    "cut_key": [f"keys/{known[path]['cut_key']}"],
                    "copies": KEPT_TWICE,
                }[kind]
                hits = errors.enter_context(unreadable(self.cluster, tuple(prefixes)))
                self.forget_caches()
            time.sleep(ERRORS_S)
        self.record.add("errors", blob=kind, hits=len(hits))
        if hits and number is not None:  # P14 judges how the job ends.
            has_ended, proves = lambda: self.job(number)["state"] not in LIVE, self.proves(fresh())
            what = f"a job ends and its circuit proves another, after passing errors on {kind}"
            self.expect("P118", what, lambda: has_ended() and proves())

    def convict_for_a_lost_slice(self) -> None:
        """The witness is never sent again. The liar stays, since it may have the only copy, and hands that back."""
        [liar] = self.cluster.extras["liar"]
        try:
            if self.lie_about_a_lost_slice(liar):
                is_convict = lambda: self.listed(liar).get("state") == "faulty"
                self.expect("P117", "a liar is convicted though its slice was lost", is_convict)
        finally:
            liar.holds or liar.hold()

    def lie_about_a_lost_slice(self, liar: Node) -> bool:
        """Whether it has given a false opening, at a time when only the workers still had the witness."""
        c = self.cluster
        if not (fresh := self.circuit("random", 14, 10, "powers")) or not self.world.slicer.slice(batch := fresh()):
            return False
        with self.paused(c.workers[2:], "hold", "release"):
            self.world.writing.clear()  # Or it would be convicted for another job.
            try:
                self.cast(liar, "honest")
                for _ in range(2):
                    self.until(self.proves(fresh()), 20)
                is_busy = self.logged(liar)
                self.until(lambda: (time.sleep(5), not is_busy())[1], 20)  # With the last spans.
                self.direct(liar, "wait:20")
                job, before = {"tenant": self.tenant.name, "batch": self.tenant.top}, set(self.stored("_uploads/"))
                has_slice, has_lied = self.logged(liar, **job, step="rounds"), self.logged(liar, **job, event="lie")
                if self.send(batch, "slices") is None or not self.until(has_slice, 6, 0.002):
                    return False
                with self.paused(c.workers + c.rented + [liar]):
                    self.direct(liar, "lie:open")
                    for key in set(self.stored("_uploads/")) - before:
                        pack = self.read(key)
                        if any(data in pack for _, data in batch.sliced["slices"].values()):
                            self.damage(key, is_destroyed=True, loses=batch.digest)
                    self.forget_caches()
                return bool(self.until(has_lied, 20, 0.02))
            finally:
                self.direct(liar, "honest")
                self.world.writing.set()

    def damage_first_copies(self):
        """Of what cannot be made again. The readers and the last sweep must find all of it."""
        for prefix in KEPT_TWICE:
            keys = [key for key in self.stored(prefix) if not key.endswith(".copy")]
            hits = filter(self.damage, self.random.sample(keys, min(len(keys), 20)))
            list(itertools.islice(hits, 3))

    @contextmanager
    def paused(self, nodes, begin="freeze", undo="thaw", **more):
        with self.nemesis.fault("pause" if begin == "freeze" else "kill", nodes, name="staging", **more):
            for node in nodes:
                getattr(node, begin)()
            try:
                yield
            finally:
                for node in nodes:
                    getattr(node, undo)()

    # A link that is cut before an election.

    def cut_first(self):
        """A standby loses its workers or its bucket, and is then the only candidate. The others come back healthy."""
        c, link, leader = self.cluster, next(self.links), self.cluster.leader()
        victim = self.random.choice([node for node in c.coordinators if node is not leader])
        ends = c.bucket if link == "bucket" else [node for node in c.servers if node.kind == "worker"]
        pairs = {("packets", *pair) for node in ends for pair in itertools.permutations((victim.ip, node.ip))}
        with self.scene("cut-first", name=f"cut from {link}, then elected", node=victim.name):
            c.cut(pairs, +1)
            try:
                time.sleep(10)  # Its sessions end.
                with self.paused([node for node in c.coordinators if node is not victim], "hold", "release"):
                    is_elected = self.until(lambda: c.leader() is victim, 15)
                if is_elected or link == "bucket":
                    what = f"a batch is proved though {victim.name} lost its {link} before an election"
                    self.expect("P119", what, self.proves(self.tenant.fresh(self.random)))
            finally:
                c.cut(pairs, -1)

    def starved_leader(self):
        """The leader gets a seventh of a core, which is enough to renew its lease."""
        c, victim = self.cluster, self.cluster.leader()
        if process := victim and victim.process:
            with self.scene("starved-leader", node=victim.name), starved(process.pid):
                what = f"the starved {victim.name} makes way"
                self.expect("P142", what, lambda: all(c.leader_of(cell) not in (victim, None) for cell in c.cells))
                self.expect("P142", "a batch is proved after that", self.proves(self.tenant.fresh(self.random)))

    # A slow store.

    @contextmanager
    def slow(self):
        """Each coordinator, and the operator, has a steady link to S3. A single coordinator has a slow disk."""
        c = self.cluster
        ends = [end for node in c.coordinators + [c.cli] for end in ((node.inside(), "eth0"), ([], f"v{node.name}"))]
        c.slow_disk.touch()
        for inside, device in () if c.embedded else ends:
            sh(
                *inside,
                "tc",
                "-batch",
                "-",
                input=f"qdisc add dev {device} root handle 1: htb\n"
                f"class add dev {device} parent 1: classid 1:1 htb rate 1gbit\n"
                f"qdisc add dev {device} parent 1:1 tbf rate {SLOW_LINK} burst 32k latency 100ms\n",
            )
            rules = "\n".join(f"tcp {port} 3900 meta priority set 1:1" for port in ("sport", "dport"))
            sh(
                *inside,
                "nft",
                "-f",
                "-",
                input=f"table ip slow {{\nchain out {{\ntype filter hook postrouting priority 0\n{rules}\n}}\n}}\n",
            )
        try:
            yield
        finally:
            c.slow_disk.unlink()
            for inside, device in () if c.embedded else ends:
                sh(*inside, "tc", "qdisc", "del", "dev", device, "root")
                sh(*inside, "nft", "delete", "table", "ip", "slow", check=False)

    def slow_store(self):
        """The first time, 70 MB of keys are registered over it. Each time, they are backed up."""
        is_first = not self.large_keys
        self.large_keys = self.large_keys or Circuit(self.world, "random", 18, 14, "powers")
        folder = self.cluster.work / "slow-backup"
        with self.scene("slow-store", disturbs=True), self.slow():
            if is_first:
                register = lambda: self.tenant.register(self.caller, self.large_keys, keep=False, fetch=False)
                self.expect("P77", "a circuit is registered on a slow store", register, 2 * SLOT_S)
            self.expect("P77", "a batch is proved on a slow store", self.proves(self.tenant.fresh(self.random)))
            if not self.is_over():
                done = self.nemesis.operate("backup", "--out", folder)
                self.record.add("slow-backup", **done)
        shutil.rmtree(folder, ignore_errors=True)

    # Workers with a part to play.

    def cast(self, node, behaviour):
        """Starts a worker under a new key, and waits until it has joined."""
        self.cluster.new_identity(node, "honest")
        self.direct(node, behaviour)
        node.release()
        self.until(lambda: self.listed(node).get("connected"), 10)

    def listed(self, node: Node) -> dict:
        """What the market is told of this worker, if anything."""
        status, workers = self.market.call("workers", "GET", "/v1/workers")
        return next((each for each in workers if each["address"] == node.address), {}) if status == 200 else {}

    def direct(self, node, behaviour):
        draft = node.control.with_suffix(".new")
        draft.write_text(behaviour)
        draft.rename(node.control)

    def logged(self, node, **fields):
        """A condition on what a rogue logs from now on."""
        path = self.cluster.out / "lies" / f"{node.address}.jsonl"
        offset = path.read_bytes().rfind(b"\n") + 1 if path.exists() else 0

        def is_there():
            nonlocal offset
            with suppress(FileNotFoundError), open(path, "rb") as file:
                file.seek(offset)
                lines = [text for text in file.read().splitlines(keepends=True) if text.endswith(b"\n")]
                offset += sum(map(len, lines))
                return any(fields.items() <= json.loads(text).items() for text in lines)

        return is_there

    def large_lie(self):
        """A worker lies in a barrier of 256 chunks, whose replies go to the bucket. The leader dies, and the liar leaves."""
        c, liar, when = self.cluster, self.cluster.extras["liar"][0], next(self.crashes)
        self.large = self.large or self.circuit("rollup", 14, 6, "pst")
        if not self.large:
            return
        others = [node for node in c.workers if node.role in ("liar", "staller")]
        with self.scene("large-lie", cut=when, disturbs=True), self.paused(others, "hold", "release"):
            self.world.writing.clear()  # Or it would be convicted for another job's small barrier.
            self.cast(liar, "honest")
            try:
                for _ in range(2):
                    self.until(self.proves(self.large()), 20)
                leader = self.nemesis.pick(self.random, ["leader"])
                with self.paused(c.workers + [liar]):
                    self.direct(liar, "lie:table")
                    is_asked, has_lied = self.logged(liar, event="seen", step="table"), self.logged(liar, event="lie")
                    number, undo = self.send(self.large()), None
                # No barrier passes without the bucket, so the cut waits for the one with the lie.
                if when == "before the lie" and self.until(is_asked, 6, 0.002):
                    with self.paused(c.workers + [liar]):
                        undo = self.keep_from_bucket(leader)
                self.until(has_lied, 6, 0.002)
                if when == "after the lie":
                    undo = self.keep_from_bucket(leader)
                time.sleep(1.5 if undo else self.random.uniform(0, 0.2))
            finally:
                liar.hold()
                self.world.writing.set()
            with self.nemesis.fault("kill", [leader], name="staging"):
                leader.hold()
                undo and undo()
                leader.release()
            if number is not None:
                self.expect("P8", "a job ends after a lie and a crash", lambda: self.job(number)["state"] not in LIVE)

    def keep_from_bucket(self, leader):
        """Returns what undoes it."""
        c, pairs = self.cluster, {("packets", leader.ip, node.ip) for node in self.cluster.garage}
        if c.embedded:
            self.nemesis.let_bucket_write(False)
            return lambda: self.nemesis.let_bucket_write(True)
        c.cut(pairs, +1)
        return lambda: c.cut(pairs, -1)

    def sitter(self):
        """Two far workers always owe an answer. A near one works well, and then sits on a new circuit's only chunk."""
        c, [sitter], far = self.cluster, self.cluster.extras["sitter"], self.cluster.extras["far"]
        makers = [self.circuit("random", 9, 9, "powers") for _ in range(3)]
        with self.scene("sitter") as line, self.paused(c.workers, "hold", "release", staged=True):
            for node in far:
                self.cast(node, "far:600")
            try:
                time.sleep(5)
                self.cast(sitter, "wait:20")
                time.sleep(2)
                for fresh in filter(None, makers):
                    job = {"event": "seen", "tenant": self.tenant.name, "batch": self.tenant.top}
                    is_home, sits = (self.logged(sitter, **job, step=step) for step in ("helper", "rounds"))
                    number = self.send(fresh(), "one")
                    if number is not None and self.until(is_home, 3, 0.002):
                        self.direct(sitter, "wait:600000")
                        self.until(sits, 1, 0.002)
                        time.sleep(0.05)
                        self.direct(sitter, "wait:600")  # The other jobs go on, and so keep the fleet busy.
                        line["sat"] = number
                        self.expect(
                            "P69",
                            "a job ends though a worker sits on it, and the others are busy",
                            lambda: self.job(number)["state"] not in LIVE,
                        )
                        break
            finally:
                self.nemesis.hold(far + [sitter])

"""Disasters, which come one at a time between spells of plain faults, and the operator who answers them by the book."""

import json
import random
import shutil
import subprocess
import threading
import time
import traceback
import urllib.request

from answers import feed_of
from cluster import S3_KEY, now, sh
from faults import Faults
from programs import SHARDPROOF, SLOT_S
from spans import FAR_AHEAD, span_command

DISASTERS = ["backup", "etcd-lost", "bucket-rollback", "both-back"]


class Nemesis(Faults):
    def __init__(self, world, seed, names):
        super().__init__(world, seed, names)
        self.disasters, self.has_faults = (
            [name for name in names if name in DISASTERS],
            bool(set(names) - {"drill", "none"}),
        )
        self.beside_storms = [self.drill] * ("drill" in names)

    def run(self, seconds):
        end, rng, turn = now() + seconds, random.Random(f"{self.seed} disasters"), 0
        while turn < len(self.disasters) or self.disasters and now() < end - 40:
            self.storm(rng.uniform(15, 25))
            self.settle()
            getattr(self, self.disasters[turn % len(self.disasters)].replace("-", "_"))(
                rng, (self.seed + turn // len(self.disasters))
            )
            turn += 1
        self.storm(max(end - now(), 15))
        self.leave_none_out()

    def drill(self):
        """Takes backups while things break, and restores each on a spare machine, to see what it holds."""
        folder = self.cluster.work / "drill-backup"
        while not self.end.wait(1):
            shutil.rmtree(folder, ignore_errors=True)
            done = self.operate("backup", "--out", folder)
            self.record.add("backup", during_faults=self.has_faults, **done)
            try:
                done["code"] or self.record.add("drill", keeps=done["t0"], **self.rehearse(folder))
            except Exception:
                self.record.add("harness-error", error=traceback.format_exc())

    def rehearse(self, folder):
        c, node = self.cluster, self.cluster.drill
        # Each rehearsal is another service, which `span` would refuse if it remembered the last.
        env = c.env | {"SHARDPROOF_CACHE": str(node.dir / "cache")}
        node.replace_disk(None)
        trial = ["--rehearsal"] * ("--rehearsal" in sh(SHARDPROOF, "restore", "--help").stdout)
        restored = sh(SHARDPROOF, "restore", *trial, "--from", folder, "--dir", node.dir / "data", check=False, env=env)
        if restored.returncode:
            return {"error": restored.stderr[-600:]}
        commands = [
            [
                SHARDPROOF,
                "coordinator",
                "--dir",
                node.dir / "data",
                "--api",
                f"{node.ip}:7400",
                "--advertise",
                "http://drill",
                "--gateway",
                f"{node.ip}:7401",
                "--srs",
                c.work / "powers.srs",
                "--srs",
                c.work / "pst.srs",
                "--allow-insecure-setup",
                "--open-admission",
                "--tenants",
                c.config / "tenants.toml",
                "--receipt-key",
                c.config / "receipts.key",
                "--tls-cert",
                c.config / "coordinator.pem",
                "--tls-key",
                c.config / "coordinator.key",
            ]
        ]
        commands += [
            [
                SHARDPROOF,
                "worker",
                "--dir",
                node.dir / name,
                "--coordinators",
                f"https://{node.ip}:7401",
                "--ca",
                c.config / "ca.pem",
                "--threads",
                1,
            ]
            for name in "ab"
        ]
        with open(c.out / "logs" / "coordinator-of-drills.log", "ab") as log:
            processes = [
                subprocess.Popen(node.inside(*command), stdout=log, stderr=log, env=env) for command in commands
            ]

        def get(who, path, tries=50, put=None):
            for _ in range(tries):
                try:
                    with opener.open(
                        urllib.request.Request(
                            f"http://{node.ip}:7400{path}",
                            put,
                            {"Authorization": f"Bearer {c.tokens[who]}", "Content-Type": "application/json"},
                            method="PUT" if put else "GET",
                        ),
                        timeout=30,
                    ) as answer:
                        return json.load(answer) if "json" in answer.headers["Content-Type"] else answer.read()
                except OSError as error:
                    problem = error.read().decode() if hasattr(error, "read") else repr(error)
                    time.sleep(0.2)
            raise LookupError(f"{path}: {problem}")

        def pages(who, path, of, start=0):
            while page := of(get(who, f"{path}from={start}")):
                yield from page
                start = page[-1].get("number", page[-1].get("batch")) + 1

        def span(tenant):
            """Spans go on from where the backup has them, or from the start if it has them off."""
            if get(tenant.name, "/v1/spans")["next_batch"] >= FAR_AHEAD:
                get(tenant.name, "/v1/spans", put=b'{"mode": "off"}')
            command = span_command(c, tenant.name, f"http://{node.ip}:7400", size=8, max_wait=1)
            with open(c.out / "logs" / "span-of-drills.log", "ab") as log:
                processes.append(subprocess.Popen(node.inside(*command), stdout=log, stderr=log, env=env))

        def await_spans(name, own):
            """Returns the batch that they must reach: no span passes a failed or missing one."""
            frontier = get(name, "/v1/batches")["next_batch"]
            ended = (job["batch"] + 1 for job in own if job["state"] != "skipped" and job["batch"] < frontier)
            due, reached, end = max(ended, default=0), -1, now() + SLOT_S
            while reached < due and now() < end:
                if (at := get(name, "/v1/spans")["next_batch"]) > reached:
                    reached, end = at, now() + SLOT_S
                time.sleep(0.3)
            return due

        def listed(name, query=""):
            return list(pages(name, f"/v1/batches?limit=1000&{query}", lambda page: page["jobs"]))

        try:
            opener, jobs, spans = urllib.request.build_opener(urllib.request.ProxyHandler({})), [], {}
            for tenant in (tenant for tenant in self.world.tenants if tenant.name in self.world.SPANNING):
                span(tenant)
            for tenant in self.world.tenants:
                end, frontier = now() + 60, get(tenant.name, "/v1/batches")["next_batch"]
                while now() < end and any(
                    job["state"] in ("queued", "proving")
                    for job in get(tenant.name, f"/v1/batches?from={frontier}&limit=1000")["jobs"]
                ):
                    time.sleep(0.3)
                jobs += (own := listed(tenant.name))
                list(pages(tenant.name, "/v1/proofs?", lambda page: page["proofs"], max(0, frontier - 40)))
                if tenant.name in self.world.SPANNING:
                    due = await_spans(tenant.name, own)
                    proofs = pages(tenant.name, "/v1/proofs?spans=true&", lambda page: page["proofs"])
                    proofs = [each | {"proof": self.record.blob(bytes.fromhex(each["proof"]))} for each in proofs]
                    spans[tenant.name] = {"due": due, "proofs": proofs}
                    jobs += listed(tenant.name, "spans=true&")
            held = {key: self.record.blob(json.dumps(it).encode()) for key, it in (("jobs", jobs), ("spans", spans))}
            for cell in c.cells:
                query = f"cell={cell}&" * (len(c.cells) > 1)
                verdicts = list(pages("market", f"/v1/verdicts?{query}", list))
                for verdict in verdicts[-20:]:
                    get("market", f"/v1/evidence/{verdict['evidence']}", 3)
                held[feed_of("verdicts", cell)] = len(verdicts)
                held[feed_of("receipts", cell)] = sum(1 for _ in pages("market", f"/v1/receipts?{query}", list))
            return held
        except LookupError as error:
            return {"error": str(error)}
        finally:
            for process in processes:
                process.kill()
                process.wait()

    def settle(self):
        self.cluster.await_stores()
        for lock in self.lost_disk.values():
            if lock.acquire(timeout=60):
                lock.release()
        for _ in range(120):
            if now() - self.world.answered < 0.5:
                break
            time.sleep(0.5)
        time.sleep(3)

    def operate(self, *arguments):
        c, t0 = self.cluster, now()
        done = sh(*c.cli.inside(SHARDPROOF, *arguments, "--json", *c.stores()), check=False, timeout=400, env=c.env)
        return {"t0": t0, "t1": now(), "code": done.returncode, "said": (done.stdout + done.stderr)[-900:]}

    def save_metadata(self):
        """Returns a time before the snapshot, and the snapshot."""
        c, t0 = self.cluster, now()
        if c.embedded:
            return t0, c.coordinators[0].copy_disk("metadata")
        path = c.work / "copies" / "etcd.snapshot"
        c.etcd_revision(c.etcd[0])  # A quorum read, after which that member has everything from before t0.
        sh("etcdctl", "--endpoints", f"{c.etcd[0].ip}:2379", "snapshot", "save", path, env=c.env)
        return t0, path

    def put_back_metadata(self, snapshot):
        c = self.cluster
        if c.embedded:
            for name in ("metadata.redb", "metadata.copy.redb"):
                (c.coordinators[0].dir / name).unlink()
                if snapshot:
                    shutil.copy(snapshot / name, c.coordinators[0].dir)
            return
        self.hold(c.etcd)
        for node in c.etcd:
            node.replace_disk(None)
        self.release(c.etcd, ["restore", snapshot] if snapshot else ["found"])

    def cut_history(self, kind, **line):
        self.world.writing.clear()
        self.record.add(kind, **line)
        self.world.era += 1

    def start_without_restore(self, how, keeps, promise, **more):
        """The stores have gone back, and nobody has said so. Returns whether the service refuses them; the coordinators are then held."""
        c = self.cluster
        self.cut_history("rollback", how=how, keeps=keeps, promise=promise, **more)
        c.await_stores()
        t0 = now()
        self.release(c.coordinators)
        time.sleep(12)
        refused = now() - self.world.answered > 4 or len(c.cells) > 1 and not c.await_leaders(4)
        self.record.add("after-rollback", how=how, refused=refused, answered=self.world.answered > t0)
        if refused:
            self.hold(c.coordinators)
        else:
            self.resume()
        return refused

    def restore(self, how, keeps, promise, *arguments, **more):
        """Only stores that went back together may need --accept-loss, and those must not be restored without it."""
        self.cluster.await_stores()
        options = sh(SHARDPROOF, "restore", "--help").stdout  # The check also runs on earlier commits.
        accept = ["--accept-loss"] * ("--accept-loss" in options)
        if how == "backup" and "--rehearsal" in options:
            arguments = (*arguments, "--replace")
        if how == "both-back" and accept:
            asked = self.operate("restore", *arguments)
            what = f"restore names the loss and exits with 1, when both stores are back: {asked['said']}"
            self.record.add("observed", promise="P64", what=what, held=asked["code"] == 1)
            arguments = (*arguments, *accept)
        for _ in range(3):  # "It can be killed and run again."
            done = self.operate("restore", *arguments)
            if not done["code"]:
                break
            self.record.add("restore-failed", **done)
        else:  # That is reported as a broken promise. The run goes on, to see what was lost.
            done["t1"] = self.operate("restore", *dict.fromkeys((*arguments, *accept)))["t1"]
        self.cut_history("restore", how=how, keeps=keeps, promise=promise, **done, **more)
        self.release(self.cluster.coordinators)
        self.resume()
        if "--confirm" in options:
            self.record.add("confirm", **self.operate("restore", "--confirm"))

    def resume(self):
        for _ in range(120):
            if now() - self.world.answered < 0.5:
                break
            time.sleep(0.5)
        self.world.sweep("after a disaster")
        for tenant in self.world.tenants:
            tenant.top = tenant.frontier
        self.world.writing.set()

    def backup(self, rng, variant):
        """A backup under load. Later every disk is lost, or only the metadata store's, and the backup is restored."""
        c, folder, keep_bucket = self.cluster, self.cluster.work / "backup", variant % 2 == 1
        for turn in range(3):
            shutil.rmtree(folder, ignore_errors=True)
            storm = threading.Thread(target=self.storm, args=(6,)) if self.plain and turn == 0 else None
            if storm:
                storm.start()
                time.sleep(rng.uniform(1, 5))
            done = self.operate("backup", "--out", folder)
            self.record.add("backup", during_faults=bool(storm), **done)
            if storm:
                storm.join()
                self.settle()
            if not done["code"]:
                break
        else:
            return
        time.sleep(rng.uniform(3, 12))
        with self.fault("backup", ["etcd"] if keep_bucket else ["every disk"]):
            self.hold(c.coordinators)
            self.put_back_metadata(None)
            if not keep_bucket:
                self.hold(c.garage)
                for node in c.garage + c.coordinators:
                    node.replace_disk(None)
                self.release(c.garage, ["found"])
                if c.found:
                    self.start_on_nothing()
            self.restore(
                "backup", done["t0"], "P65" if keep_bucket else None, "--from", folder, bucket_kept=keep_bucket
            )

    def start_on_nothing(self):
        """A service manager starts the coordinators on empty stores, before the operator has restored them."""
        c = self.cluster
        c.await_stores()
        t0 = now()
        self.release(c.coordinators)
        time.sleep(8)
        is_refused = not c.leader() and self.world.answered < t0 + 1
        self.hold(c.coordinators)
        self.record.add("observed", promise="P92", what="nobody leads on empty stores without --found", held=is_refused)

    def etcd_lost(self, rng, variant):
        """All of the metadata store is lost, and the bucket is whole. It comes back empty, or from a snapshot."""
        keeps, snapshot = self.save_metadata() if variant % 2 else (0, None)
        time.sleep(rng.uniform(4, 15))
        with self.fault("etcd-lost", ["etcd"], snapshot=bool(snapshot)):
            self.hold(self.cluster.coordinators)
            self.put_back_metadata(snapshot)
            if self.start_without_restore("etcd-lost", keeps, "P63"):
                self.restore("etcd-lost", keeps, "P65", bucket_kept=True)

    def let_bucket_write(self, allowed):
        c = self.cluster
        if c.embedded:
            blobs = c.coordinators[0].dir / "blobs"
            return sh("umount", "-l", blobs) if allowed else sh("mount", "--bind", "-o", "ro", blobs, blobs)
        for node in c.garage:
            change = ["bucket", "allow" if allowed else "deny", "--write", "shardproof", "--key", S3_KEY]
            sh(*node.inside("shardproof-garage", "-c", node.dir / "garage.toml", *change), env=c.env)

    def bucket_rollback(self, rng, variant):
        """The bucket refuses writes for a while, and then the metadata store goes back to the start of that time."""
        c = self.cluster
        with self.fault("bucket-rollback", ["bucket", "etcd"]):
            for node in c.workers:  # So that jobs are live when the writes stop, and end afterwards.
                node.freeze()
            time.sleep(2.5)
            self.let_bucket_write(False)
            time.sleep(0.3)
            keeps, snapshot = self.save_metadata()
            for node in c.workers:
                node.thaw()
            time.sleep([6, 9, 14][variant % 3])
            self.hold(c.coordinators)
            self.put_back_metadata(snapshot)
            self.let_bucket_write(True)
            if self.start_without_restore("bucket-rollback", keeps, "P63"):
                self.restore("bucket-rollback", keeps, "P65", bucket_kept=True)

    def both_back(self, rng, variant):
        """Both stores go back to one moment. Of the coordinators' own disks, none, all but one, or all go back with them."""
        c = self.cluster
        stores = c.etcd + c.garage
        with self.fault("snapshot", c.coordinators + stores):
            keeps = now()
            for node in c.coordinators + stores:
                node.freeze()
            copies = {node: node.copy_disk("together") for node in c.coordinators + stores}
            for node in c.coordinators + stores:
                node.thaw()
        self.settle()
        time.sleep(rng.uniform(4, 10))
        forgetful = c.coordinators if c.embedded else c.coordinators[: (0, 2, 3)[variant % 3]]
        with self.fault("both-back", stores + forgetful):
            self.hold(c.coordinators + stores)
            for node in stores + forgetful:
                node.replace_disk(copies[node])
            self.release(stores)
            if self.start_without_restore("both-back", keeps, "P64", remembering=len(c.coordinators) - len(forgetful)):
                self.restore("both-back", keeps, None)

"""A tenant who stays within every documented limit, and tries to stop or burden the others.

The service may refuse any of this. What is judged is what the other tenants see meanwhile.
"""

import hashlib
import http.client
import itertools
import os
import socket
import subprocess
import sys
import time
import urllib.parse
from contextlib import contextmanager, suppress

import files
from clients import LIVE, Caller, Circuit, together
from cluster import now, sh
from programs import SHARDPROOF, blake3

HOSTILE = "mallory"
MIB = 1 << 20

# In a process of its own, so that the honest clients keep their interpreter.
FLOOD = r"""
import asyncio, itertools, sys
hosts, token, call, first = sys.argv[1].split(","), sys.argv[2], sys.argv[3], int(sys.argv[4])
numbers = itertools.count(first)
async def repeat(host):
    while True:
        try:
            reader, writer = await asyncio.open_connection(host, 7400)
            while True:
                writer.write(f"{call.format(next(numbers))} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(head.lower().split(b"content-length: ")[1].split(b"\r")[0]))
                await asyncio.sleep(0.02 if head[9:12] == b"200" else 0.5)
        except (OSError, EOFError):
            await asyncio.sleep(0.5)
async def main():
    await asyncio.gather(*(repeat(hosts[index % len(hosts)]) for index in range(256)))
asyncio.run(main())
"""


class Hostile:
    """Each attack is a context, inside which the others must be served."""

    ATTACKS = [
        "poisoned_packs",
        "revoked_token",
        "unread_refusals",
        "dear_jobs",
        "first_to_register",
        "flood_of_reads",
        "dear_witnesses",
        "one_slice_named_often",
        "many_chunks",
        "flood_of_skips",
    ]

    def __init__(self, scenes):
        self.scenes, self.world, self.cluster = scenes, scenes.world, scenes.cluster
        self.caller, self.circuits = Caller(self.world, HOSTILE, "attacks", steady=True), {}
        self.values = itertools.count(256)

    def ask(self, method, path, body=None, caller=None, **more):
        status, reply = (caller or self.caller).call("hostile", method, path, body, **more)
        return reply if status == 200 else None

    def register(self, file, chunk, scheme="powers"):
        """With the nearest chunk size that the service takes, so that it is held to its own limits."""
        key = blake3(file), chunk
        for size in sorted((1 << log for log in range(15)), key=lambda size: max(size / chunk, chunk / size)):
            if key in self.circuits or self.scenes.is_over():
                break
            status, reply = self.caller.call("hostile", "POST", f"/v1/circuits?chunk_size={size}&scheme={scheme}", file)
            end = now() + 60
            while status == 200 and reply["state"] != "ready" and now() < end:
                status, reply = self.caller.call("hostile", "GET", f"/v1/circuits/{reply['id']}?wait_ms=2000")
            if status == 200 and reply["state"] == "ready":
                self.circuits[key] = reply
            elif status != 400:
                break
        return self.circuits.get(key)

    def withdraw(self):
        """Cancels and skips all its batches, and returns the next number."""
        first = (self.ask("GET", "/v1/batches?from=0&limit=1") or {"next_batch": 0})["next_batch"]
        jobs = (self.ask("GET", f"/v1/batches?from={first}&limit=1000") or {"jobs": []})["jobs"]
        for job in jobs:
            if job["state"] in LIVE:
                self.ask("POST", f"/v1/batches/{job['batch']}/cancel", tries=2)
        states = {job["batch"]: job["state"] for job in jobs}
        for batch in range(first, max(states, default=first - 1) + 1):
            if states.get(batch) not in ("skipped", "proved", "published") and not self.ask(
                "POST", f"/v1/batches/{batch}/skip", tries=2
            ):
                break
        return max(states, default=first - 1) + 1

    def open(self, batch, circuit, witnesses=1):
        public = [str(next(self.values)) for _ in range(witnesses)]
        reply = self.ask(
            "POST", "/v1/uploads", {"batch": batch, "circuit": circuit["id"], "public": public, "witnesses": witnesses}
        )
        return (f"/v1/uploads/{reply['upload']['id']}" if reply and "upload" in reply else None), public

    def connect(self, request, token=None, length=0):
        """A call whose body is yet to be sent, and whose answer need not be read."""
        link = socket.socket()
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        link.settimeout(5)
        link.connect(((self.cluster.leader() or self.cluster.coordinators[0]).ip, 7400))
        headers = (
            f"Host: x\r\nAuthorization: Bearer {token or self.cluster.tokens[HOSTILE]}\r\nContent-Length: {length}"
        )
        link.sendall(f"{request} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
        return link

    @contextmanager
    def flood(self, call, first=0):
        hosts = (self.cluster.leader() or self.cluster.coordinators[0]).ip
        process = subprocess.Popen([sys.executable, "-c", FLOOD, hosts, self.cluster.tokens[HOSTILE], call, str(first)])
        try:
            time.sleep(8)
            yield
        finally:
            process.kill()
            process.wait()

    def put(self, url, body, headers):
        url = urllib.parse.urlsplit(url)
        with suppress(OSError, http.client.HTTPException):
            link = http.client.HTTPConnection(url.netloc, timeout=5)
            link.request("PUT", f"{url.path}?{url.query}", body, headers)
            link.getresponse().read()

    @contextmanager
    def poisoned_packs(self, first):
        """Its slices have false digests, and it stores them again with a header that S3 clients cannot read."""
        circuit, batches = self.register(files.idle(1), 64), []
        for batch in range(first, first + 4) if circuit else ():
            path, public = self.open(batch, circuit)
            blob = files.pack((chunk, 0, b"junk") for chunk in range(circuit["chunks"]))
            names = [{"chunk": chunk, "digest": os.urandom(32).hex(), "bytes": 4} for chunk in range(circuit["chunks"])]
            pack = {"digest": blake3(blob), "slices": names}
            if url := path and (self.ask("POST", f"{path}/grants", pack) or {}).get("url"):
                self.put(url, blob, {})
                self.ask("POST", f"{path}/stored", pack)
                self.put(url, blob, {"Content-Language": "é".encode()})
            elif path:
                names = self.ask("PUT", f"{path}/slices", blob) or names
            if path and self.ask("POST", f"{path}/submit", {"public": public, "witness": {"slices": names}}):
                batches.append(batch)
        time.sleep(2)
        yield
        for batch in batches[:1]:
            has_ended = lambda: (self.ask("GET", f"/v1/batches/{batch}?wait_ms=1000") or {}).get("state") == "failed"
            self.scenes.expect("P8", "a job of junk slices fails", has_ended)
            for _ in range(20):
                self.ask("POST", f"/v1/batches/{batch}/retry", tries=1)
                time.sleep(0.1)
                self.ask("POST", f"/v1/batches/{batch}/cancel", tries=1)

    @contextmanager
    def revoked_token(self, first):
        """It opens a stream and a submission with a second token, which is then revoked."""
        tenants, circuit, links = self.cluster.config / "tenants.hashed.toml", self.register(files.idle(1), 1024), []
        token = sh(SHARDPROOF, "token", "add", "--tenant", HOSTILE, "--tenants", tenants).stdout.split()[-1]
        self.cluster.tokens["thief"] = token
        thief, witness = Caller(self.world, "thief", "attacks", steady=True), files.witness(next(self.values))
        answers = lambda status: lambda: thief.call("hostile", "GET", "/v1/circuits")[0] == status
        with suppress(OSError):
            if circuit and self.scenes.until(answers(200), 10):
                links.append(self.connect(f"GET /v1/events?from={first}", token))
                links.append(
                    self.connect(f"PUT /v1/batches/{first + 1}/witness?circuit={circuit['id']}", token, len(witness))
                )
                links[1].sendall(witness[:10])
        time.sleep(0.5)
        sh(SHARDPROOF, "token", "revoke", "--tenants", tenants, "sha256:" + hashlib.sha256(token.encode()).hexdigest())
        if self.scenes.expect("P74", "a revoked token is refused", answers(401), 10) and len(links) == 2:
            time.sleep(5)
            self.ask("PUT", f"/v1/batches/{first}/witness?circuit={circuit['id']}", files.witness(next(self.values)))
            heard = [b"", b""]
            for index, rest in enumerate((b"", witness[10:])):
                with suppress(OSError):
                    links[index].sendall(rest)
                    time.sleep(1.5)
                    heard[index] = links[index].recv(1 << 16)
            self.scenes.observe(
                "P74", "a revoked token reads no later job", f'"batch":{first},'.encode() not in heard[0]
            )
            self.scenes.observe(
                "P74",
                "a revoked token makes no job",
                not heard[1].startswith(b"HTTP/1.1 200") and not self.ask("GET", f"/v1/batches/{first + 1}"),
            )
        for link in links:
            link.close()
        yield

    @contextmanager
    def unread_refusals(self, _):
        """It sends large bodies that a refusal might quote, and never reads the answers."""
        body, links = b'{"batch":"' + b"\x7f" * (16 * MIB - 16) + b'"}', []
        with suppress(OSError):
            for _ in range(24):
                links.append(self.connect("POST /v1/uploads", length=len(body)))
                links[-1].sendall(body)
        yield
        for link in links:
            link.close()

    @contextmanager
    def dear_jobs(self, first):
        """A few bytes of slices ask for minutes of every worker."""
        circuit = self.register(files.dear(4), 1 << 14)
        for batch in range(first, first + 12) if circuit else ():
            path, public = self.open(batch, circuit, circuit["max_witnesses"])
            slices = (
                (chunk, at, b"SPslice1\2\2" + int(value).to_bytes(2, "little"))
                for chunk in range(circuit["chunks"])
                for at, value in enumerate(public)
            )
            if names := path and self.ask("PUT", f"{path}/slices", files.pack(slices)):
                self.ask("POST", f"{path}/submit", {"public": public, "witness": {"slices": names}})
        time.sleep(3)
        yield

    @contextmanager
    def dear_witnesses(self, first):
        """Witnesses of 140 bytes ask for much of the leader's slicer."""
        circuit, links = self.register(files.dear(4), 1 << 14), []
        with suppress(OSError):
            for batch in range(first, first + 12) if circuit else ():
                witness = files.witness(next(self.values))
                links.append(
                    self.connect(f"PUT /v1/batches/{batch}/witness?circuit={circuit['id']}", length=len(witness))
                )
                links[-1].sendall(witness)
        time.sleep(2)
        yield
        for link in links:
            link.close()

    @contextmanager
    def one_slice_named_often(self, first):
        """One large slice stands for all of a batch's witnesses, the last time with a false digest."""
        circuit = self.register(files.idle(3, local=126), 1 << 14)
        path, public = self.open(first, circuit, circuit["max_witnesses"]) if circuit else (None, None)
        blob = files.pack([(0, 0, bytes(40 * MIB))])
        if names := path and self.ask("PUT", f"{path}/slices", blob, timeout=30, tries=1):
            names = [names[0] | {"witness": at} for at in range(len(public))]
            names[-1]["digest"] = "00" * 32
            for name in names[1:]:
                self.ask("POST", f"{path}/stored", {"digest": blake3(blob), "slices": [name]}, tries=1)
            self.ask("POST", f"{path}/submit", {"public": public, "witness": {"slices": names}})
            time.sleep(5)
        yield

    @contextmanager
    def many_chunks(self, first):
        """Ten jobs of 2,048 chunks each."""
        circuit = self.register(files.idle(1), 2)
        send = lambda batch: self.ask(
            "PUT",
            f"/v1/batches/{batch}/witness?circuit={circuit['id']}",
            files.witness(next(self.values)),
            self.caller.fork(),
            tries=1,
            timeout=20,
        )
        together(*(lambda batch=batch: send(batch) for batch in range(first, first + 10) if circuit))
        yield

    @contextmanager
    def first_to_register(self, _):
        """It registers another tenant's file first, under the other scheme and in tiny chunks."""
        circuit, tenant = Circuit(self.world, "random", 9, 8, "powers"), self.scenes.tenant
        self.register(circuit.file, 8, "pst")
        tenant.register(self.scenes.caller, circuit, keep=False)
        yield

    @contextmanager
    def flood_of_reads(self, _):
        self.register(files.idle(2, fixed=256, wired=64), 4096)
        with self.flood("GET /v1/circuits"):
            yield

    @contextmanager
    def flood_of_skips(self, first):
        with self.flood("POST /v1/batches/{}/skip", first):
            yield

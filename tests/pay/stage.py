"""Two cells that admit by stake, a market, three judges and anvil, each a process of its own."""

import json
import os
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path

from node import Node, call

HERE = Path(__file__).resolve().parent
REPO = HERE.parent.parent
BIN = Path(os.environ.get("SHARDPROOF_BIN", REPO / "target/release")).resolve()
TENANTS = ("north", "south")
JUDGES = ("judge0", "judge1", "judge2")


def token(who):
    return f"token-of-{who}-0123456789"


def free_port():
    """Below the range of outgoing connections, so that it is still free at a restart."""
    while True:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", random.SystemRandom().randrange(12000, 30000)))
                return probe.getsockname()[1]
            except OSError:
                continue


def until(what, check, seconds=120):
    end = time.time() + seconds
    while not (found := check()):
        assert time.time() < end, f"it never happened that {what}"
        time.sleep(0.3)
    return found


class Stage:
    def __init__(self, folder):
        self.dir, self.children, self.commands = folder, {}, {}
        self.api, self.gateway, self.counter = (free_port() for _ in range(3))
        self.env = {"PATH": os.environ["PATH"], "NO_COLOR": "1", "TOKIO_WORKER_THREADS": "2"}
        self.env |= {"RAYON_NUM_THREADS": "2", "SHARDPROOF_CACHE": str(folder / "cache")}
        self.env["SHARDPROOF_URL"] = f"http://127.0.0.1:{self.api}"
        self.env["SHARDPROOF_MARKET_URL"] = f"http://127.0.0.1:{self.counter}"

    def run(self, words, *more, program=BIN / "shardproof", fine=(0,)):
        command = [program, *words.split(), *more]
        setting = {"text": True, "timeout": 300, "env": self.env, "cwd": self.dir}
        done = subprocess.run(command, check=False, capture_output=True, **setting)
        assert done.returncode in fine, f"{words}: {done.stdout[-300:]} {done.stderr[-600:]}"
        return done.stdout

    def json(self, words, *more, fine=(0,)):
        return json.loads(self.run(words, *more, "--json", fine=fine) or "{}")

    def start(self, name, words=None, program=BIN / "shardproof"):
        """Kills any process of that name. Without `words` it starts as it did before."""
        self.kill(name)
        if words:
            self.commands[name] = [program, *words.split()]
        with open(self.dir / f"{name}.log", "ab") as log:
            self.children[name] = subprocess.Popen(
                self.commands[name], stdout=log, stderr=log, env=self.env, cwd=self.dir
            )

    def kill(self, name):
        if child := self.children.pop(name, None):
            child.kill()
            child.wait()

    def identity(self, words):
        return self.run(f"identity {words}").split()[-1].lower()

    def set(self, rng):
        port, anvil = free_port(), next(REPO.glob("node_modules/@foundry-rs/anvil-*/bin/anvil"))
        self.start("anvil", f"--port {port} --block-time 1 --config-out anvil.json", anvil)
        until("anvil starts", lambda: "Listening" in (self.dir / "anvil.log").read_text())
        accounts = json.loads((self.dir / "anvil.json").read_text())
        self.keys, self.node = accounts["private_keys"], Node(port, rng)
        judges = [self.identity(f"--create {it}.key") for it in JUDGES]
        for judge in judges:
            self.node.anvil("anvil_setBalance", judge, hex(10**18))
        self.env["RPC_URL"], payer = f"http://127.0.0.1:{port}", accounts["available_accounts"][1]
        terms = f"{REPO}/examples/market.mjs --ether 0.1 --window 10 --payer {payer}"
        self.env["SHARDPROOF_CONTRACT"] = self.run(terms, *judges, program="node").split()[0]
        self.env["RPC_URL"] = self.node.url
        self.found()
        for it in JUDGES:
            words = f"judge --key {it}.key --dir {it} --poll-every 2 --token {token('judge')}"
            self.start(it, words)

    def found(self):
        self.run("setup --insecure-seed 1 --scheme powers --gates 2^14 --out srs")
        self.run("configure --hosts 127.0.0.1 --out config")
        roles = [f'{it}s = ["{token(it)}"]' for it in ("operator", "market", "judge")]
        tenants = [f'{it} = ["{token(it)}"]' for it in TENANTS]
        (self.dir / "tenants.toml").write_text("\n".join([*roles, "[tenants]", *tenants]))
        self.signer = self.identity("config/receipts.key")
        words = f"""coordinator --dir data --cells 2 --srs srs --allow-insecure-setup
            --market {self.identity("--create market.key")} --tenants tenants.toml
            --api 127.0.0.1:{self.api} --advertise http://127.0.0.1:{self.api}
            --gateway 127.0.0.1:{self.gateway} --receipt-key config/receipts.key --slicing-threads 2
            --tls-cert config/coordinator.pem --tls-key config/coordinator.key --found"""
        self.start("coordinator", words)
        self.await_leaders()
        self.commands["coordinator"].remove("--found")
        shutil.copy(HERE / "chain.circom", self.dir)
        self.run("chain.circom --r1cs --wasm", program=REPO / "node_modules/.bin/circom2")
        words = """register --circuit chain.r1cs --calculator chain_js/chain.wasm --witnesses 16
            --chunk-size 64 --token"""
        self.circuits = {it: self.json(words, token(it))["id"] for it in TENANTS}

    def await_leaders(self):
        def leads(cell):
            path = f"/v1/workers?cell={cell}"
            return call(self.api, "GET", path, token=token("operator"))[0] == 200

        until("each cell has a leader", lambda: leads(0) and leads(1))

    def restore(self, backup):
        self.kill("coordinator")
        shutil.rmtree(self.dir / "data")
        self.run(f"restore --replace --accept-loss --from {backup} --dir data")
        self.start("coordinator")

    def start_market(self, price):
        paid = "".join(f" --paid {it}" for it in sorted(self.dir.glob("paid-*.json")))
        words = f"""market --key market.key --signer {self.signer} --price-gwei {price} --dir books
            --listen 127.0.0.1:{self.counter} --pay-every 2 --poll-every 1 --confirmations 1
            --token {token("market")} --private-key {self.keys[1]} {paid}"""
        self.start("market", words)

    def stake(self, verb, name, *more):
        """Repeats the command until the node lets it through."""

        def attempt():
            key = [] if verb == "status" else ["--private-key", self.keys[2]]
            said = self.json(f"stake {verb} --dir {name}", *more, *key, fine=(0, 2))
            return "error" not in said and said

        return until(f"`stake {verb}` works for {name}", attempt)

    def enrol(self, name, behaviour=None):
        address = self.stake("deposit", name, "--ether", "0.1")["worker"].lower()
        words = f"""--dir {name} --threads 1 --ca config/ca.pem
            --coordinators https://127.0.0.1:{self.gateway}"""
        if behaviour:
            self.start(name, f"rogue --behaviour {behaviour} {words}", BIN / "shardproof-lab")
        else:
            self.start(name, f"worker {words}")
        return address

    def close(self):
        for name in list(self.children):
            self.kill(name)

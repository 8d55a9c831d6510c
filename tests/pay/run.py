#!/usr/bin/env python3
"""Each honest worker must be paid exactly what its own record says, whatever happens.

Two cells prove batches, beside liars, three judges and a market, behind a bad node.
Each act has kills, a backup and a restore, and ends with an audit. Between two acts the price
changes, or the market's books are lost or come back from a backup.
"""

import argparse
import random
import shutil
import tempfile
import threading
import time
from pathlib import Path

from audit import Auditor
from node import call
from stage import JUDGES, TENANTS, Stage, token, until

PRIME = 21888242871839275222246405745257275088548364400416034343698204186575808495617
HONEST = ("honest0", "honest1", "honest2")
LIES = ("lie:open", "lie:wires", "garbage")


def public(x):
    y = x * x
    for _ in range(199):
        y = (y * y + x) % PRIME
    return [str(y), str(x)]


def submit(stage, tenant, stop):
    """Keeps a batch under way until `stop`. After a restore it goes back to the first that is lost."""

    def ask(method, path, body=None):
        return call(stage.api, method, f"/v1/batches/{path}", body, token(tenant))

    batch = 0
    while True:
        status, job = ask("GET", f"{batch}?wait_ms=500")
        if job.get("state") == "published":
            batch += 1
        elif job.get("state") == "failed":
            ask("POST", f"{batch}/retry")
        elif status == 404 and batch and ask("GET", batch - 1)[1].get("state") != "published":
            batch -= 1
        elif status == 404 and stop.is_set():
            return
        elif status == 404:
            xs = range(100 * batch + 2, 100 * batch + 10)
            body = {
                "inputs": [{"x": x} for x in xs],
                "public": [it for x in xs for it in public(x)],
            }
            ask("PUT", f"{batch}/stated-inputs?circuit={stage.circuits[tenant]}", body)
        time.sleep(0.1)


def play(stage, rng, act):
    stop = threading.Event()
    senders = [
        threading.Thread(target=submit, args=(stage, it, stop), daemon=True) for it in TENANTS
    ]
    for sender in senders:
        sender.start()
    kills = ["coordinator", "coordinator", "market", rng.choice(HONEST), rng.choice(JUDGES)]
    faults, recovery = [*kills, "lag", "lag", "recovery", "recovery"], ["restore", "backup"]
    for fault in rng.sample(faults, len(faults)):
        stage.await_leaders()
        time.sleep(rng.uniform(2, 7))
        stage.node.behind = rng.randrange(1, 20) if fault == "lag" else 0
        if fault in kills:
            stage.start(fault)
        elif fault == "recovery" and recovery.pop() == "backup":
            stage.run(f"backup --dir data --out backup{act}")
        elif fault == "recovery":
            stage.restore(f"backup{act}")
    stage.node.behind = 0
    stop.set()
    until("each batch is published", lambda: not any(it.is_alive() for it in senders))


def main(stage, rng, acts):
    stage.set(random.Random(rng.random()))
    auditor, price, books = Auditor(stage), 5, stage.dir / "books"
    stage.start_market(price)
    honest, liars = {it: stage.enrol(it) for it in HONEST}, {}
    for act in range(acts):
        liars[stage.enrol(f"liar{act}", LIES[act % len(LIES)])] = f"liar{act}"
        play(stage, rng, act)
        auditor.read_books(price)
        for name in honest:
            auditor.pay_claim(name)
        stage.start_market(price)
        for name, worker in honest.items():
            auditor.check(name, worker)
        for verdict in stage.json(f"verdicts --token {token('market')}"):
            name = liars[verdict["worker"].lower()]
            until("it is slashed", lambda it=name: stage.stake("status", it)["standing"] == "slashed")
            auditor.cases[f"{name} slashed"] = 1
        gone = [it for it, child in stage.children.items() if child.poll() is not None]
        assert set(gone) <= set(liars.values()), f"{gone} have exited"
        print(f"act {act} holds: {dict(auditor.cases)}", flush=True)

        stage.kill("market")
        if act % 3 == 0:
            shutil.copytree(books, stage.dir / f"books{act}")
            price = rng.choice([2, 3, 10, 20])
        else:
            shutil.rmtree(books)
            if act % 3 == 1:
                shutil.copytree(stage.dir / f"books{act - 1}", books)
        stage.start_market(price)
        anyone = f"/v1/pay/{honest[HONEST[0]]}"
        until("the books have a post", lambda it=anyone: call(stage.counter, "GET", it)[0] == 200)
        for name, worker in honest.items():
            auditor.lose_books(name, worker)
            auditor.pay_claim(name)
        stage.start_market(price)
        for name, worker in honest.items():
            auditor.check(name, worker)
    assert auditor.cases["claims"], "too little has happened"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--acts", type=int, default=4)
    options, folder = parser.parse_args(), Path(tempfile.mkdtemp(prefix="shardproof-pay-"))
    print(f"seed {options.seed}, in {folder}, which stays if it fails", flush=True)
    whole = Stage(folder)
    try:
        main(whole, random.Random(options.seed), options.acts)
    finally:
        whole.close()
    shutil.rmtree(folder)

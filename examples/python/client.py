#!/usr/bin/env python3
"""Proves one batch through Shardproof's HTTP API, with nothing but the standard library.

Set SHARDPROOF_URL (one address, or several with commas) and SHARDPROOF_TOKEN.
Every call here is safe to repeat, so a failure that may pass is simply tried again.
"""
import argparse
import http.client
import itertools
import json
import os
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

TRANSIENT = {"not_leader", "not_published", "queue_full", "unavailable"}
POLL_MS = 20_000
PATIENCE_S = 120


def call(method, route, file=None):
    """The body of a successful answer. Only the leader gives one, so each address is tried in turn."""
    give_up = time.monotonic() + PATIENCE_S
    for url in itertools.cycle(os.environ["SHARDPROOF_URL"].split(",")):
        pause_ms = 500
        try:
            return send(method, url + route, file)
        except urllib.error.HTTPError as refusal:
            error = json.load(refusal)
            if error["code"] not in TRANSIENT:
                sys.exit(f"{error['code']}: {error['message']}")
            reason, pause_ms = error["message"], error["retry_after_ms"] or pause_ms
        except (OSError, http.client.HTTPException) as failure:
            reason = failure
        if time.monotonic() > give_up:
            sys.exit(f"giving up: {reason}")
        time.sleep(pause_ms / 1000)


def send(method, url, file):
    headers = {"Authorization": f"Bearer {os.environ['SHARDPROOF_TOKEN']}"}
    if file:
        headers |= {"Content-Type": "application/octet-stream", "Content-Length": file.stat().st_size}
    request = urllib.request.Request(url, blocks(file) if file else None, headers, method=method)
    with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
        return response.read()


def blocks(file):
    """A witness can be a gigabyte, so it is streamed."""
    with file.open("rb") as reader:
        while block := reader.read(1 << 20):
            yield block


def register(file):
    """The circuit's id, once its keys are ready."""
    circuit = json.loads(call("POST", "/v1/circuits", file))
    while circuit["state"] != "ready":
        circuit = json.loads(call("GET", f"/v1/circuits/{circuit['id']}?wait_ms={POLL_MS}"))
    return circuit["id"]


def prove(circuit, batch, witness):
    """The answer to the PUT is the acknowledgement: from then on the job survives any crash."""
    job = json.loads(call("PUT", f"/v1/batches/{batch}/witness?circuit={circuit}", witness))
    while job["state"] not in ("published", "failed", "skipped"):
        job = json.loads(call("GET", f"/v1/batches/{batch}?wait_ms={POLL_MS}"))
    if job["state"] != "published":
        sys.exit(job["failure"]["reason"] if job["failure"] else f"batch {batch} was skipped")
    return json.loads(call("GET", f"/v1/batches/{batch}/proof"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--circuit", type=Path, required=True, help="a .r1cs file")
    parser.add_argument("--batch", type=int, required=True)
    parser.add_argument("--witness", type=Path, required=True, help="a .wtns file")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the key, proof and inputs")
    args = parser.parse_args()
    for file in (args.circuit, args.witness):
        if not file.is_file():
            parser.error(f"{file} is not a file")

    circuit = register(args.circuit)
    published = prove(circuit, args.batch, args.witness)
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "verifying.key").write_bytes(call("GET", f"/v1/circuits/{circuit}/verifying-key"))
    (args.out / "proof.bin").write_bytes(bytes.fromhex(published["proof"]))
    (args.out / "public.json").write_text(json.dumps(published["public"]))
    print(f"batch {args.batch} is published; its proof is in {args.out}")


if __name__ == "__main__":
    main()

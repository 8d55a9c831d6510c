"""A tenant's program on the installed package. crates/service/cli/tests/clients.rs runs it, as it does tenant.mts."""

import itertools
import json
import os
import pickle
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path

from shardproof import Client, NotPublished, Refused, Unreachable

client = Client()


def fails(kind: type[Exception], text: str, call: Callable[[], object]) -> None:
    try:
        call()
    except kind as error:
        assert text in str(error), error
        assert isinstance(error, OSError) or str(pickle.loads(pickle.dumps(error))) == str(error)
    else:
        raise AssertionError(f"no error with {text}")


match sys.argv[1:]:
    case ["register"]:
        circuit = client.register("circuit", chunk_size=1 << 10)["id"]
        Path("verifying.key").write_bytes(client.verifying_key(circuit))
        print(circuit)
    case ["prove", circuit, batch, *witnesses]:
        job = client.submit(circuit, int(batch), *witnesses)
        published = client.proof(job)
        assert client.proof(int(batch)) == published
        job["statement"] = "0" * 64
        fails(NotPublished, "another statement", lambda: client.proof(job))
        Path("proof.bin").write_bytes(bytes.fromhex(published["proof"]))
        inputs = published["public"]
        Path("public.json").write_text(json.dumps([inputs[at : at + 2] for at in range(0, len(inputs), 2)]))
    case ["inputs"]:
        circuit = client.register("unused_inputs.r1cs", calculator="unused_inputs_js/unused_inputs.wasm")["id"]
        job = client.submit_inputs(circuit, 3, {"secret": [1, 2]})
        fails(NotPublished, "Too many values for input signal secret", lambda: client.proof(job))
        job = client.submit_inputs(circuit, 3, "inputs", {"recipient": 2**70, "secret": 1, "fee": 2, "nonce": 3})
        stated = client.proof(job)["public"][:4]
        wrong = client.submit_inputs(circuit, 4, "inputs/10.json", public=stated)
        fails(NotPublished, "not the stated", lambda: client.proof(wrong))
        again = client.submit_inputs(circuit, 4, "inputs/9.json", public=map(int, stated))
        assert client.proof(again)["public"] == stated
        client.call("POST", "/v1/uploads", body={"batch": 9, "circuit": circuit, "public": ["1"] * 4})
        fails(Refused, "in use by upload", lambda: client.retire(circuit))
        for upload in client.open_uploads():
            client.delete_upload(upload["id"])
        others = [info for info in client.circuits() if info["id"] != circuit]
        assert client.retire(circuit) == others == client.circuits()
        print(*client.proof(job)["public"][1::4])
    case ["rewind", circuit]:
        stale, old, follower = Client(generation=0), client.proof(2), client.proofs(2)
        assert next(follower) == old
        assert client.rewind(0)["number"] == 1
        assert client.start(1_204_331) == client.generation() == client.generations()[2]
        fails(Refused, "forked", lambda: list(itertools.islice(follower, 9)))
        fails(Refused, "forked", lambda: stale.submit(circuit, 1_204_331, "1.wtns"))
        fails(Refused, "forked", lambda: stale.skip(1_204_331))
        fails(Refused, "forked", lambda: stale.call("POST", "/v1/batches/1204331/skip"))
        assert client.proof(client.submit(circuit, 1_204_331, "2.wtns"))["proof"] == old["proof"]
        assert Client().skip(1_204_332)["state"] == "skipped"
        assert client.proof_in(0, 2) == old and next(Client().proofs())["batch"] == 1_204_331
    case ["spans", circuit]:
        first = 1_204_333
        fails(Refused, "not_found", lambda: client.proof(0, spans=True))
        assert client.set_spans("only", first)["next_batch"] == first
        early = ThreadPoolExecutor().submit(lambda: client.proof(0, spans=True))
        jobs = [client.submit(circuit, first + at, f"{at}.wtns") for at in (0, 1)]
        assert client.spanning()["next"] == {"state": "ready", "batches": {"first": first, "last": first + 1}, "can_grow": True}
        client.submit_span(0, first, first + 1)
        span = early.result()
        assert span["witnesses"] == 2 and span["batches"] == {"first": first, "last": first + 1}
        job = client.status(0, spans=True)
        assert job["batches"] == span["batches"] and client.proof(job) == span == next(client.proofs(spans=True))
        fails(NotPublished, "that of span 0", lambda: client.proof(jobs[1]))
        stale, before = Client(generation=client.generation()["number"]), client.rewind(first)["number"] - 1
        fails(Refused, "forked", lambda: next(client.proofs(spans=True)))
        fails(Refused, "forked", lambda: stale.submit_span(0, first, first + 1))
        assert client.proof_in(before, 0, spans=True)["proof"] == span["proof"]
    case ["delete"]:
        fails(Refused, "forked", lambda: Client(generation=0).delete_before(1_204_332))
        assert client.delete_before(1_204_332) == client.deleted() == {"before_batch": 1_204_332, "before_span": 0}
        fails(Refused, "deleted", lambda: client.proof(1_204_331))
        try:
            sys.exit(f"it gave {next(client.proofs())}")
        except Refused as error:
            assert (error.code, error.next) == ("deleted", 1_204_332)
        (used,) = client.usage(date(2020, 1, 1))
        assert used["tenant"] == "tollgate" and used["batches"] >= 2 and used["worker_us"] > 0
        assert client.usage(until="2020-01-01") == []
    case ["follow", count]:
        for published in itertools.islice(client.proofs(), int(count)):
            print(published["batch"], flush=True)
    case ["mistakes", circuit]:
        fails(Refused, "conflict", lambda: client.submit(circuit, 0, "2.wtns"))
        fails(ValueError, "not a .wtns file", lambda: client.submit(circuit, 1, "circuit"))
        fails(ValueError, "must be its header", lambda: client.submit(circuit, 1, "swapped.wtns"))
        fails(ValueError, "too short", lambda: client.submit(circuit, 1, "short.wtns"))
        client.submit(circuit, 1, "spoiled.wtns")
        fails(NotPublished, "gate", lambda: client.proof(1))
        assert client.skip(1)["state"] == client.status(1)["state"] == "skipped"
        fails(Refused, "conflict", lambda: client.retry(1))
        fails(Refused, "conflict", lambda: client.cancel(0))
        assert client.call("GET", f"/v1/circuits/{circuit}", {"check": True})["state"] == "ready"
        fails(Refused, "unauthenticated", lambda: Client(token="wrong").register("large"))
        fails(Unreachable, "127.0.0.1:1", lambda: Client("https://127.0.0.1:1", patience=0).status(0))
        del os.environ["SHARDPROOF_CA"]
        fails(ValueError, "SHARDPROOF_CA", lambda: Client().status(0))
    case unknown:
        sys.exit(f"unknown arguments: {unknown}")

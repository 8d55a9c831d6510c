"""A witness that is changed through a mapping, and changed back, while `submit` slices it must not fail its job."""

import json
import mmap
import os
import shlex
import socket
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

PROGRAM = Path(os.environ["SHARDPROOF_BIN"]).resolve() / "shardproof"


def show(folder, settings):
    def run(words, check=True):
        command = [PROGRAM, *words.split(), "--json"]
        environment = os.environ | settings | {"SHARDPROOF_CACHE": "cache"}
        done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
        assert not check or done.returncode == 0, done
        return done

    run("generate --kind random --gates 2^6 --out made")
    circuit = json.loads(run("register --circuit made/circuit").stdout)["id"]
    (witness,) = Path(folder, "made").glob("*.wtns")
    with witness.open("r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    # The file's times change only at the first write to each page.
    mapping[:] = true = mapping[:]
    leader = ("127.0.0.1", int(settings["SHARDPROOF_URL"].rsplit(":", 1)[1]))

    def pass_on(source, sink):
        with suppress(OSError):
            while piece := source.recv(1 << 16):
                if piece.startswith(b"POST /v1/uploads "):
                    mapping[-512:] = bytes(512)
                if b"/sources/" in piece:  # The client has found a broken gate, and asks for its name.
                    mapping[:] = true
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    def serve(listener):
        while True:
            pair = listener.accept()[0], socket.create_connection(leader)
            for ends in pair, pair[::-1]:
                threading.Thread(target=pass_on, args=ends, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=[listener], daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    done = run(f"submit --url {url} --circuit {circuit} --batch 0 --slicing client --witness {witness}", check=False)
    return mapping[:] == true and done.returncode == 1 and json.loads(done.stdout)["failure"]["reason"]


with tempfile.TemporaryDirectory() as folder:
    up = subprocess.Popen([PROGRAM, *"up --dir up --gates 2^6 --workers 1".split()], cwd=folder, stdout=subprocess.DEVNULL)
    try:
        while not (file := Path(folder, "up/tenant.env")).exists():
            assert up.poll() is None
            time.sleep(0.05)
        reason = show(folder, dict(word.split("=", 1) for word in shlex.split(file.read_text()) if "=" in word))
    finally:
        up.terminate()
        up.wait()
if reason:
    print(f"BUG: a true witness has failed its job: {reason}")
    sys.exit(1)

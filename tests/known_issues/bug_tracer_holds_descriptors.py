"""The tracer that outlives `prove` keeps the descriptors that `prove` inherited, beyond the first three."""

import fcntl
import os
import select
import subprocess
import sys
import tempfile
from pathlib import Path

SHARDPROOF = Path(os.environ["SHARDPROOF_BIN"]) / "shardproof"
CIRCOM = Path(__file__).resolve().parents[2] / "node_modules/.bin/circom2"
# Its trace takes about a second of CPU at the lowest priority, and its proof some milliseconds.
SOURCE = """pragma circom 2.1.0;
function busy(a) { var n = 0; while (n != a) { n++; } return n; }
template T() { signal input a; signal output b; signal c <-- busy(a); b <== c * a; }
component main = T();
"""


def holds_a_pipe(folder):
    def run(program, arguments, **more):
        command = [program, *arguments.split()]
        subprocess.run(command, cwd=folder, check=True, capture_output=True, **more)

    (folder / "busy.circom").write_text(SOURCE)
    (folder / "input.json").write_text('{"a": 6000000}')
    run(CIRCOM, "busy.circom --r1cs --wasm")
    run(SHARDPROOF, "setup --insecure-seed 1 --gates 1024 --out srs")
    run(SHARDPROOF, "keygen --srs srs --circuit busy.r1cs --out keys")
    reading, writing = os.pipe()
    files = "--keys keys --calculator busy_js/busy.wasm --input input.json --cache cache"
    run(SHARDPROOF, f"prove {files} --proof proof --public public", pass_fds=[writing])
    os.close(writing)
    has_ended = select.select([reading], [], [], 0)[0]
    with next(folder.glob("cache/compiled/*.tape")).open("rb") as tape:
        assert tape.read(1) == b"", "the trace ended before the command"
        # The tracer holds this lock.
        fcntl.flock(tape, fcntl.LOCK_SH)
    return not has_ended


with tempfile.TemporaryDirectory() as name:
    if holds_a_pipe(Path(name)):
        print("BUG: a pipe that was given to `prove` stayed open after it had ended")
        sys.exit(1)

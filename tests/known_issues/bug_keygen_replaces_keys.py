"""`keygen` into a folder that has another circuit's keys must leave them alone."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

SHARDPROOF = Path(os.environ["SHARDPROOF_BIN"]).resolve() / "shardproof"

with tempfile.TemporaryDirectory() as folder:

    def run(line, check=True):
        subprocess.run([SHARDPROOF, *line.split()], cwd=folder, check=check, capture_output=True)

    run("setup --insecure-seed 1 --gates 2^8 --out srs")
    for seed in 1, 2:
        run(f"generate --kind random --gates 2^8 --seed {seed} --out {seed}")
    run("keygen --srs srs --circuit 1/circuit --out keys")
    key = Path(folder, "keys/verifying.key")
    before = key.read_bytes()
    run("keygen --srs srs --circuit 2/circuit --out keys", check=False)
    if key.read_bytes() != before:
        print("BUG: another circuit's verifying key was replaced")
        sys.exit(1)

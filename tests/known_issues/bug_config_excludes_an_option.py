"""A key of `--config` is not overridden by an option on the command line that excludes it."""

import os
import subprocess
import sys
from pathlib import Path

SHARDPROOF = Path(os.environ["SHARDPROOF_BIN"]) / "shardproof"

line = f"submit --config /dev/stdin --input absent --url http://127.0.0.1:1 --token none --batch 0 --circuit {0:064}"
said = subprocess.run([SHARDPROOF, *line.split()], input="witness = 'w'", capture_output=True, text=True, check=False)
if "cannot be used with" in said.stderr:
    print("BUG: the command is refused")
    sys.exit(1)

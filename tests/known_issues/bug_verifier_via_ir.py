"""The verifier of a key with slots does not compile under solc's `viaIR`.

The key is from `keygen --layout six --witnesses 8`, under powers of tau.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
SHARDPROOF = Path(os.environ["SHARDPROOF_BIN"]) / "shardproof"
COMPILE = 'console.log(require("solc").compile(require("fs").readFileSync(0, "utf8")))'

with tempfile.TemporaryDirectory() as folder:
    source = Path(folder) / "Verifier.sol"
    key = HERE / "six-with-slots.key"
    subprocess.run([SHARDPROOF, "contract", "--key", key, "--out", source], check=True)
    sources = {"it": {"content": source.read_text()}}
outputs = {"*": {"Verifier": ["evm.bytecode.object"]}}
settings = {"viaIR": True, "optimizer": {"enabled": True}, "outputSelection": outputs}
request = json.dumps({"language": "Solidity", "sources": sources, "settings": settings})
said = subprocess.check_output(["node", "-e", COMPILE], input=request, text=True, cwd=HERE)
if "too deep in the stack" in said:
    print("BUG: the stack is too deep")
    sys.exit(1)

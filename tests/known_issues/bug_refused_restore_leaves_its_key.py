"""A restore that refuses another deployment's backup must not keep the right one from being used."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAM = Path(os.environ["SHARDPROOF_BIN"]).resolve() / "shardproof"

with tempfile.TemporaryDirectory() as folder:

    def run(words, check=True):
        done = subprocess.run([PROGRAM, *words.split()], cwd=folder, capture_output=True, text=True)
        assert not check or done.returncode == 0, done
        return done

    for name in "ours", "other":
        run(f"configure --hosts localhost --tenants alice --out {name}")
        run(f"restore --dir {name} --accept-loss")  # Founds a deployment on empty stores.
        run(f"backup --dir {name} --out {name}-backup")
    Path(folder, "ours/receipts.key").unlink()

    wrong = run("restore --dir ours --from other-backup", check=False)
    assert wrong.returncode and "deployment" in wrong.stderr, wrong
    right = run("restore --dir ours --from ours-backup", check=False)
if "is not the key that signed" in right.stderr:
    print(f"BUG: the right backup is refused: {right.stderr}")
    sys.exit(1)
assert right.returncode == 0, right

"""`/v1/events` from before a batch that a restore gave up ends with no event and no error."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

SHARDPROOF = Path(os.environ["SHARDPROOF_BIN"]) / "shardproof"
RECORD = f"job/tollgate/{1:020}"


def call(cluster: dict, method: str, path: str) -> str:
    request = Request(cluster["urls"][0] + path, method=method, headers={"Authorization": f"Bearer {cluster['token']}"})
    return build_opener(ProxyHandler({})).open(request, timeout=60).read().decode()


def events(cluster: dict, blobs: Path) -> str:
    for batch in range(600):
        call(cluster, "POST", f"/v1/batches/{batch}/skip")
        if (blobs / f"archive/job/tollgate/{20:020}").exists():
            break
        time.sleep(0.2)
    for name in (f"archive/{RECORD}", f"archive/copy/{RECORD}"):
        (blobs / name).write_text("damaged")
    (blobs / "given-up/archive" / RECORD).mkdir(parents=True)
    (blobs / "given-up/archive" / RECORD / "note").touch()
    return call(cluster, "GET", "/v1/events?from=0")


with tempfile.TemporaryDirectory() as folder:
    flags = ["--workers=0", "--gates=2^10", "--coordinator-flags=--recent-batches 1"]
    with subprocess.Popen([SHARDPROOF, "up", "--json", "--dir", folder, *flags], stdout=subprocess.PIPE) as up:
        try:
            heard = events(json.loads(up.stdout.readline()), Path(folder) / "coordinator-0/blobs")
        finally:
            up.terminate()
if "event: job" not in heard:
    print("BUG: not even batch 0 is reported")
    sys.exit(1)

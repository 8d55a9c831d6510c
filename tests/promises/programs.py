"""The programs under test, and what a client computes or verifies for itself."""

import functools
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import blake3 as _blake3

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("SHARDPROOF_BIN", ROOT / "target/release")).resolve()
SHARDPROOF, LAB = str(BIN / "shardproof"), str(BIN / "shardproof-lab")
DEPLOY = BIN if (BIN / "etcd-member").exists() else ROOT / "deploy"  # A bundle has its own scripts.
SLOT_S = 90  # What a rollup has for a proof.
SPANS = ".spans"  # After a tenant's name, the tenant of its spans.


def owner_of(tenant):
    return tenant.removesuffix(SPANS)


def has_command(name):
    """The check also runs on earlier commits."""
    return not subprocess.run([SHARDPROOF, name, "--help"], capture_output=True).returncode


def blake3(data):
    return _blake3.blake3(data).hexdigest()


def statement_digest(circuit, witnesses, public):
    """As docs/service.md defines it."""
    letter, width = (b"1", 0) if witnesses == 1 else (b"n", 1) if witnesses < 256 else (b"w", 2)
    head, count = b"shardproof statement " + letter, witnesses.to_bytes(width, "big") if width else b""
    return blake3(head + bytes.fromhex(circuit) + count + b"".join(int(x).to_bytes(32, "big") for x in public))


@functools.cache
def tool(files, *arguments):
    """Runs shardproof in a fresh folder that has these files."""
    with tempfile.TemporaryDirectory() as folder:
        for name, data in files:
            Path(folder, name).write_bytes(data)
        done = subprocess.run([SHARDPROOF, *arguments], cwd=folder, capture_output=True, text=True, timeout=120)
        return done.returncode, done.stdout


@functools.cache
def second_verifier(cases):
    python = ROOT / ".tools/python/bin/python"
    with tempfile.TemporaryDirectory() as top:
        for index, files in enumerate(cases):
            os.mkdir(f"{top}/{index}")
            for name, data in files:
                Path(top, str(index), name).write_bytes(data)
        one = lambda index: subprocess.run(
            [python, "-B", "-c", "import sys, verifier; print(verifier.outcome(sys.argv[1]))", f"{top}/{index}"],
            env=os.environ | {"PYTHONPATH": ROOT / "tests/python"},
            capture_output=True,
            text=True,
            check=True,
        ).stdout.strip()
        return list(ThreadPoolExecutor(4).map(one, range(len(cases))))

"""A witness that is rewritten through an open mapping, once a call has begun, must not be sent."""

import mmap
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/src"))
from shardproof.transport import Source  # noqa: E402

with tempfile.NamedTemporaryFile() as file:
    file.truncate(4)
    with mmap.mmap(file.fileno(), 4) as mapping:
        mapping[:] = b"this"
        source = Source(file.name)
        mapping[:] = b"next"
        try:
            sent = b"".join(source.read(0))
        except ValueError:
            sys.exit(0)
if sent != b"this":
    print(f"BUG: {sent} was sent")
    sys.exit(1)

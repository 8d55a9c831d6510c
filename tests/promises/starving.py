"""A process that must share one core with busy neighbours, as on a crowded host."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

NEIGHBOURS = 6  # With many more, a leader loses its lease, and so makes way without noticing anything.


def confine(pid: int, cores: set[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


@contextmanager
def starved(pid: int) -> Iterator[None]:
    cores = os.sched_getaffinity(0)
    # Linux may share a core among sessions, and not among processes.
    busy = [subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True) for _ in range(NEIGHBOURS)]
    try:
        for each in [pid, *(neighbour.pid for neighbour in busy)]:
            confine(each, {max(cores)})
        yield
    finally:
        for neighbour in busy:
            neighbour.kill()
            neighbour.wait()
        confine(pid, cores)

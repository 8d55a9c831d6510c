"""Sending a batch's .wtns files, and going on from where a broken connection left them."""

from typing import Any

from .transport import PASSING, Files, Refused, Source, Transport, Unreachable
from .types import JobStatus, NewUpload

# In a .wtns file, after the header and the constant 1.
PUBLIC_INPUTS_AT = 76 + 32
FIRST_SECTION_AT, VALUES_SECTION = 12, 2


def public_inputs(source: Source, count: int) -> list[str]:
    length, start = PUBLIC_INPUTS_AT + 32 * count, b""
    for block in source.read(0):
        if len(start := start + block) >= length:
            break
    if not start.startswith(b"wtns") or len(start) < length:
        raise ValueError(f"{source.path} is not a .wtns file for this circuit")
    if start[FIRST_SECTION_AT] == VALUES_SECTION:
        raise ValueError(f"the first section of {source.path} must be its header, and is its values")
    return [str(int.from_bytes(start[at : at + 32], "little")) for at in range(PUBLIC_INPUTS_AT, length, 32)]


class Upload:
    def __init__(self, transport: Transport, new: NewUpload, sources: list[Source], headers: dict[str, str]):
        self._once, self._new, self._sources = transport.once, new, sources
        self._repeat, self._headers = transport.repeat, headers
        self._route: str | None = None
        self._furthest = 0

    def _offset(self, route: str) -> int | None:
        """Where the upload stands, or None if that is further than ever before."""
        offset: int = self._once("GET", route)["offset"]
        if offset > self._furthest:
            self._furthest = offset
            return None
        return offset

    def _send_rest(self, route: str) -> Any:
        if (offset := self._offset(route)) is None:
            return None
        try:
            return self._once("PUT", f"{route}/witness", {"offset": offset}, Files(self._sources, offset))
        except (Refused, Unreachable) as error:
            # The time in which it moved may have used up the patience, so asking how far it came has its own.
            is_final = isinstance(error, Refused) and error.code not in PASSING
            if is_final or self._repeat(lambda: self._offset(route)) is not None:
                raise
            return None

    def go_on(self) -> JobStatus | None:
        """Returns the job, or None if more has arrived than ever before, which earns fresh patience."""
        if not self._route:
            answer = self._once("POST", "/v1/uploads", body=self._new, headers=self._headers)
            if "job" in answer:
                return answer["job"]
            self._route = f"/v1/uploads/{answer['upload']['id']}"
        try:
            if (answer := self._send_rest(self._route)) is None:
                return None
        except Refused as error:
            if error.code != "not_found":
                raise
            # It has expired, or became a job whose acknowledgement was lost. Opening it again tells which.
            self._route = None
            raise Unreachable(str(error)) from error
        if "job" in answer:
            return answer["job"]
        if answer["upload"]["offset"] >= Files(self._sources).length():
            raise ValueError("the witnesses are too short for this circuit")
        raise Unreachable("the leader lost the start of the upload")

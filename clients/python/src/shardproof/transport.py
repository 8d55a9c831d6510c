"""One call to a coordinator, and repeating it until the leader answers."""

import http.client
import json
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from .types import ApiError

T = TypeVar("T")
PAUSE_S = 0.2


class Refused(Exception):
    """The service said no. `code` is stable, and the message is not."""

    def __init__(self, error: ApiError):
        super().__init__(f"{error['code']}: {error['message']}")
        self.code = error["code"]
        self.retry_after_ms = error.get("retry_after_ms")


class Unreachable(Exception):
    """No answer came. The call may or may not have taken effect, and is safe to repeat."""


@dataclass
class Files:
    """A body of files laid end to end, from some offset on. A witness can be a gigabyte, so it is streamed."""

    paths: Sequence[Path]
    offset: int = 0

    def length(self) -> int:
        return max(0, sum(path.stat().st_size for path in self.paths) - self.offset)

    def __iter__(self) -> Iterator[bytes]:
        skip = self.offset
        for path in self.paths:
            with path.open("rb") as file:
                skip -= file.seek(min(skip, path.stat().st_size))
                while block := file.read(1 << 20):
                    yield block


class Transport:
    def __init__(self, urls: Sequence[str], token: str, ca: str | Path | None, patience: float, timeout: float):
        self._urls = [urlsplit(url) for url in urls]
        if not urls or any(url.scheme not in ("http", "https") or not url.hostname for url in self._urls):
            raise ValueError("give each coordinator's address, such as https://host:7400, or set SHARDPROOF_URL")
        if not token:
            raise ValueError("give a token, or set SHARDPROOF_TOKEN")
        self._token, self._patience, self._timeout = token, patience, timeout
        self._current = 0
        self._tls = ssl.create_default_context()
        if ca:
            self._tls.load_verify_locations(ca)

    def repeat(self, attempt: Callable[[], T]) -> T:
        """Only the leader answers, so after an outage the next coordinator is tried."""
        give_up = None
        while True:
            pause = PAUSE_S
            try:
                return attempt()
            except (Refused, Unreachable) as error:
                if isinstance(error, Unreachable) or error.code in ("not_leader", "unavailable"):
                    self._current = (self._current + 1) % len(self._urls)
                elif error.code == "queue_full":
                    pause = max(pause, (error.retry_after_ms or 0) / 1000)
                else:
                    raise
                give_up = give_up or time.monotonic() + self._patience
                if time.monotonic() + pause > give_up:
                    raise
            time.sleep(pause)

    def once(self, method: str, path: str, query: dict[str, Any] | None = None, body: Any = None) -> Any:
        """Returns the answer's JSON value, or else its bytes. `body` is `Files` or a JSON value."""
        url = self._urls[self._current]
        headers = {"Authorization": f"Bearer {self._token}"}
        if isinstance(body, Files):
            headers |= {"Content-Type": "application/octet-stream", "Content-Length": str(body.length())}
        elif body is not None:
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        given = {name: value for name, value in (query or {}).items() if value is not None}
        text = urlencode({name: json.dumps(it) if isinstance(it, bool) else it for name, it in given.items()})
        target = url.path.rstrip("/") + path + (text and f"?{text}")

        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=self._timeout, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=self._timeout)
        )
        try:
            with closing(connection):
                connection.connect()
                # A refusal can come before the whole body is sent, and is then still there to read.
                with suppress(ConnectionError, ssl.SSLEOFError):
                    connection.request(method, target, body, headers)
                response = connection.getresponse()
                content = response.read()
        except ssl.SSLCertVerificationError as error:
            error.strerror = f"{url.netloc}: {error.verify_message}; check `ca` or SHARDPROOF_CA"
            raise
        except (OSError, http.client.HTTPException) as error:
            raise Unreachable(f"{url.netloc}: {error}") from error

        is_json = response.headers.get_content_type() == "application/json"
        answer = json.loads(content) if is_json else content
        if response.status == 200:
            return answer
        if isinstance(answer, dict) and {"code", "message"} <= answer.keys():
            raise Refused(answer)  # type: ignore[arg-type]
        if response.status >= 500:
            raise Unreachable(f"{url.netloc}: a proxy said {response.status}")
        raise ValueError(f"{url.netloc} said {response.status}; is that the address of the API?")

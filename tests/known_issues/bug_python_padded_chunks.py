"""An answer that breaks off within a chunk's size, after a leading zero, must not pass for whole."""

import socket
import sys
import threading
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += map(str, [ROOT / "clients/python/src", *ROOT.glob(".tools/clients/lib/*/site-packages")])
from shardproof.transport import Transport, Unreachable  # noqa: E402


def proxy(listener):
    with listener.accept()[0] as connection, connection.makefile("rb") as request:
        while request.readline().strip():
            pass
        connection.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n004\r\nhalf\r\n0")


with socket.create_server(("127.0.0.1", 0)) as listener:
    threading.Thread(target=proxy, args=[listener], daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    try:
        answer = Transport([url], "token", None, patience=0, timeout=60).once("GET", "/")
    except Unreachable:
        sys.exit(0)
    print(f"BUG: {answer} passed for the whole answer")
    sys.exit(1)

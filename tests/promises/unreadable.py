"""Errors that pass, on reads of some blobs. The bytes stay as they are."""

import socket
import socketserver
import stat
import threading
import urllib.parse
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

from cluster import Cluster, sh

BODY = b"<Error><Code>InternalError</Code><Message>Try again.</Message></Error>"
ERROR = b"HTTP/1.1 500 Internal Server Error\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY)
READ = b"GET /shardproof/"
SO_ORIGINAL_DST = 80


def unreadable(cluster: Cluster, prefixes: tuple[str, ...]) -> AbstractContextManager[list]:
    """Gives a list of the reads that were refused, or of the files that give EIO."""
    return (bad_files if cluster.embedded else bad_bucket)(cluster, prefixes)


@contextmanager
def bad_files(cluster: Cluster, prefixes: tuple[str, ...]) -> Iterator[list]:
    top, marked = cluster.coordinators[0].dir / "blobs", []
    for key in sh("find", top, "-type", "f", "-printf", "%P\n", check=False).stdout.split():
        with suppress(OSError):
            if key.startswith(prefixes):
                (top / key).chmod((top / key).stat().st_mode | stat.S_ISVTX)  # See bad_disk.c.
                marked.append(top / key)
    try:
        yield marked
    finally:
        for path in marked:
            with suppress(OSError):
                path.chmod(path.stat().st_mode & ~stat.S_ISVTX)


@contextmanager
def bad_bucket(cluster: Cluster, prefixes: tuple[str, ...]) -> Iterator[list]:
    """New connections of coordinators and workers to Garage pass a proxy, which answers 500 to those reads."""
    proxy = Proxy((cluster.client_ips[0], 0), Link)
    proxy.prefixes, proxy.refused = prefixes, []
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    readers = [node for node in cluster.servers if node.kind in ("coordinator", "worker")]
    sources, nodes = (", ".join(node.ip for node in each) for each in (readers, cluster.garage))
    host, port = proxy.server_address
    rule = f"ip saddr {{ {sources} }} ip daddr {{ {nodes} }} tcp dport 3900 dnat to {host}:{port}"
    sh("nft", "-f", "-", input=f"table ip errors {{\nchain in {{\ntype nat hook prerouting priority 0\n{rule}\n}}\n}}\n")
    try:
        yield proxy.refused
    finally:
        proxy.prefixes = ()
        sh("nft", "flush", "chain", "ip", "errors", "in")  # Open connections still need the chain.
        proxy.shutdown()
        proxy.server_close()


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 1024


class Link(socketserver.BaseRequestHandler):
    """A client sends a request only after the last answer, so each request starts a read."""

    def handle(self) -> None:
        with suppress(OSError):
            node = socket.inet_ntoa(self.request.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)[4:8])
            with socket.create_connection((node, 3900)) as store:
                for end in (store, self.request):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.answer, args=(store,), daemon=True).start()
                while data := self.request.recv(1 << 20):
                    self.request.sendall(ERROR) if self.refuses(data) else store.sendall(data)
                store.shutdown(socket.SHUT_RDWR)

    def refuses(self, data: bytes) -> bool:
        key = urllib.parse.unquote(data[len(READ) :].split(b" ")[0]) if data.startswith(READ) else ""
        if is_hit := key.startswith(self.server.prefixes):
            self.server.refused.append(key)
        return is_hit

    def answer(self, store: socket.socket) -> None:
        with suppress(OSError):
            while data := store.recv(1 << 20):
                self.request.sendall(data)
        with suppress(OSError):
            self.request.shutdown(socket.SHUT_RDWR)

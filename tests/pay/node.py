"""A hosted Ethereum node in front of anvil: it limits calls, falls behind, and loses answers."""

import http.client
import http.server
import json
import threading
import time


def call(port, method, path, body=None, token=None):
    """The status and the JSON of the answer. The status is 0 if none came."""
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        link.request(method, path, body and json.dumps(body), headers)
        answer = link.getresponse()
        is_json = "json" in answer.getheader("Content-Type", "")
        return answer.status, json.loads(answer.read()) if is_json else {}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        link.close()


class Node(http.server.ThreadingHTTPServer):
    CALLS_A_SECOND = 60
    request_queue_size = 256

    def __init__(self, anvil_port, rng):
        super().__init__(("127.0.0.1", 0), Handler)
        self.anvil_port, self.rng, self.lock = anvil_port, rng, threading.Lock()
        self.second, self.calls, self.behind = 0, 0, 0
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def anvil(self, method, *params):
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        return call(self.anvil_port, "POST", "/", request)[1]["result"]

    def answer(self, request):
        with self.lock:
            now = int(time.time())
            self.second, self.calls = now, self.calls + 1 if now == self.second else 0
            if self.calls > self.CALLS_A_SECOND:
                return 429, {"error": {"code": -32005, "message": "request rate exceeded"}}
        if self.behind and "latest" in request.get("params", []):
            old = hex(max(int(self.anvil("eth_blockNumber"), 16) - self.behind, 0))
            request["params"] = [old if it == "latest" else it for it in request["params"]]
        status, answer = call(self.anvil_port, "POST", "/", request)
        loss = 0.2 if request["method"] == "eth_sendRawTransaction" else 0.01
        return (status, answer) if status and self.rng.random() > loss else (502, {})

    def handle_error(self, *_):
        """Callers are killed in mid-call."""


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status, answer = self.server.answer(request)
        data = json.dumps(answer | {"jsonrpc": "2.0", "id": request["id"]}).encode()
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

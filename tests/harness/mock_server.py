"""A threaded HTTP server on loopback, for the services that a node calls."""

import json
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def dispatch_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body, headers = self.server.handle_mock_request(self)
        if isinstance(body, Iterator):  # Of parts, which need a content-length in `headers`.
            parts, body = body, b""
        else:
            parts = ()
        if not isinstance(body, bytes):
            body, headers = (
                json.dumps(body).encode(),
                {"content-type": "application/json"} | headers,
            )
        self.send_response_only(status)
        for name, value in ({"content-length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
        self.wfile.writelines(parts)

    do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = dispatch_request


class MockServer(ThreadingHTTPServer):
    """`handle_request` maps a `RequestHandler` to a status, a body and lowercase headers."""

    request_queue_size = 256

    def __init__(self, handle_request, ssl_context=None):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.handle_mock_request = handle_request
        if ssl_context:
            self.socket = ssl_context.wrap_socket(
                self.socket, server_side=True, do_handshake_on_connect=False
            )
        self.url = f"{'https' if ssl_context else 'http'}://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

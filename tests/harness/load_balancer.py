"""A round-robin HTTP proxy that records requests and can alter responses."""

import itertools
import sys

from harness.mock_server import MockServer


class LoadBalancer(MockServer):
    """`alter_response` maps a request and its status, body and headers to new ones, or None."""

    def __init__(self, nodes, alter_response=lambda *_: None, ssl_context=None):
        self.nodes = itertools.cycle(nodes)
        self.alter_response = alter_response
        self.lookup_count = 0
        super().__init__(self.forward_request, ssl_context)

    def handle_error(self, request, client_address):
        # A client closes the connection of an attempt that lost to a hedge.
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)

    def forward_request(self, request):
        self.lookup_count += request.command == "POST"
        headers = {name: request.headers[name] for name in ("Accept", "Authorization")}
        reply = next(self.nodes).send_request(
            request.command, request.path, headers=headers, data=request.body
        )
        del reply.headers["content-length"]
        response = reply.status_code, reply.content, dict(reply.headers.lower_items())
        return self.alter_response(request, *response) or response

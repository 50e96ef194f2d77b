"""A round-robin HTTP proxy that records requests and can alter responses."""

import itertools

from harness.mock_server import MockServer


class LoadBalancer(MockServer):
    """`alter_response` maps a request and its status, body and headers to new ones, or None."""

    def __init__(self, nodes, alter_response=lambda *_: None, ssl_context=None):
        self.nodes = itertools.cycle(nodes)
        self.alter_response = alter_response
        self.lookup_count = 0
        super().__init__(self.forward_request, ssl_context)

    def forward_request(self, request):
        self.lookup_count += request.command == "POST"
        headers = {name: request.headers[name] for name in ("Accept", "Authorization")}
        reply = next(self.nodes).send_request(
            request.command, request.path, headers=headers, data=request.body
        )
        del reply.headers["content-length"]
        response = reply.status_code, reply.content, dict(reply.headers.lower_items())
        return self.alter_response(request, *response) or response

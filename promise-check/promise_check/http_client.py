"""One HTTP request to a node or a gateway on loopback."""

import collections
import http.client
import json
import socket
import struct
from typing import Any

from promise_check.runtime import scale_timeout

# Counts each (HTTP status, code) that a node has answered.
ERROR_RESPONSES: collections.Counter[tuple[int, str]] = collections.Counter()
# The client ports of the nodes that lie. Only gateways and commands use them, because the raw clients verify
# few certificates.
LYING_PORTS: set[int] = set()


def send_request(
    port: int,
    path: str,
    body: Any = None,
    timeout_s: float = 3,
    headers: dict[str, str] | None = None,
    is_node: bool = True,
    method: str | None = None,
    is_json: bool = True,
) -> tuple[int, Any]:
    """Returns (HTTP status, parsed body).

    The status is 0 after a transport error. Without `is_json`, a 200 has (headers, bytes).
    """
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=scale_timeout(timeout_s))
    try:
        if port in LYING_PORTS:
            raise ConnectionRefusedError
        connection.request(
            method or ("GET" if body is None else "POST"),
            path,
            body if body is None or isinstance(body, bytes) else json.dumps(body),
            {"Content-Type": "application/json", **(headers or {})},
        )
        response = connection.getresponse()
        content = response.read()
        if port in LYING_PORTS:
            raise ConnectionRefusedError
        answer: Any = (
            json.loads(content) if is_json or response.status != 200 else (response.headers, content)
        )
        if is_node and response.status != 200:
            ERROR_RESPONSES[response.status, answer.get("code")] += 1
        return response.status, answer
    except (OSError, http.client.HTTPException, ValueError) as error:
        return 0, {"code": type(error).__name__}
    finally:
        if connection.sock:
            # A reset leaves no socket in TIME_WAIT, so the load cannot exhaust the ephemeral ports.
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()

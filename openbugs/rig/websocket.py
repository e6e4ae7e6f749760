"""A bare WebSocket, for cases that decide when each frame is read."""

import json
import socket
from typing import Any

from . import hrana


class Socket:
    def __init__(self, port: int, tenant: str, protocol: str) -> None:
        self.conn = socket.create_connection(("127.0.0.1", port), 40)
        self.incoming = self.conn.makefile("rb")
        self.conn.sendall(
            f"GET /db/{tenant}/ HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: {protocol}\r\n\r\n".encode()
        )
        while self.incoming.readline().strip():
            pass

    def send(self, *messages: hrana.Json) -> None:
        texts = [json.dumps(message).encode().ljust(126) for message in messages]  # so that each length takes two bytes
        self.conn.sendall(b"".join(b"\x81\xfe" + len(text).to_bytes(2) + bytes(4) + text for text in texts))

    def answer_pings(self) -> None:
        """Returns once another frame has come."""
        while self.incoming.peek(1)[0] == 0x89:
            ping = self.incoming.read(self.incoming.read(2)[1])
            self.conn.sendall(bytes([0x8A, 0x80 | len(ping)]) + bytes(4) + ping)

    def receive(self) -> Any:
        message, flags = b"", 0
        while not flags & 0x80:  # which marks its last frame
            flags, size = self.incoming.read(2)
            message += self.incoming.read(size if size < 126 else int.from_bytes(self.incoming.read(2)))
        return json.loads(message)

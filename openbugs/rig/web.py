"""HTTP, with a connection for each request."""

import http.client
import json
import time
from collections.abc import Callable, Container
from dataclasses import dataclass
from email.message import Message
from functools import cached_property
from typing import Any

from rig import hrana

Body = hrana.Json | bytes | None


@dataclass
class Reply:
    status: int  # 0 if no answer came
    body: bytes
    headers: Message
    seconds: float

    @cached_property
    def json(self) -> Any:
        return json.loads(self.body)

    @property
    def ok(self) -> bool:
        return self.status // 100 == 2

    @cached_property
    def results(self) -> list[hrana.Result]:
        """A pipeline's results. If it was refused, that is the only one."""
        return hrana.results(self.json) if self.ok else [str(self)]

    @property
    def error(self) -> str:
        """A pipeline's first error, if any."""
        return next((result for result in self.results if isinstance(result, str)), "")

    @property
    def good(self) -> bool:
        return not self.error

    @property
    def rows(self) -> hrana.Rows:
        """The last statement's rows. No statement may have failed."""
        assert self.good, self.error
        last = self.results[-1]
        assert not isinstance(last, str)
        return last

    def __str__(self) -> str:
        if self.ok and b'"results":[' in self.body[:20000]:
            return f"{self.status} {self.results}"[:240]
        return f"{self.status} {self.body[:240].decode(errors='replace')}"


def connect(port: int, timeout: float = 40) -> http.client.HTTPConnection:
    return http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)


def start(
    conn: http.client.HTTPConnection, method: str, path: str, token: str, body: Body = None, headers: dict[str, str] | None = None
) -> http.client.HTTPResponse:
    """Sends a request, and returns its answer with the body unread."""
    data = json.dumps(body, separators=(",", ":")).encode() if isinstance(body, dict) else body
    conn.request(method, path, data, {"Authorization": "Bearer " + token, **(headers or {})})
    return conn.getresponse()


def send(
    port: int, method: str, path: str, token: str, body: Body = None, headers: dict[str, str] | None = None, timeout: float = 40
) -> Reply:
    began, conn = time.monotonic(), connect(port, timeout)
    try:
        answer = start(conn, method, path, token, body, headers)
        return Reply(answer.status, answer.read(), answer.headers, time.monotonic() - began)
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, repr(error).encode(), Message(), time.monotonic() - began)
    finally:
        conn.close()


def retry(request: Callable[[], Reply], statuses: Container[int], seconds: float) -> Reply:
    """Repeats a request until it gets none of the statuses, or the time is up."""
    end = time.monotonic() + seconds
    while (reply := request()).status in statuses and time.monotonic() < end:
        time.sleep(0.3)
    return reply

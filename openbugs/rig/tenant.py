"""A tenant's clients."""

import uuid
from dataclasses import dataclass

from rig import hrana, web
from rig.hrana import Json, Result, Rows, Statement
from rig.web import Reply


@dataclass
class Tenant:
    name: str
    token: str
    ports: list[int]  # of the workers, which `via` counts

    @property
    def path(self) -> str:
        return "/v1/tenants/" + self.name

    def using(self, token: str) -> "Tenant":
        return Tenant(self.name, token, self.ports)

    def post(self, body: web.Body, via: int = 0, headers: dict[str, str] | None = None, timeout: float = 40, to: str = "pipeline") -> Reply:
        return web.send(self.ports[via], "POST", f"/db/{self.name}/v3/{to}", self.token, body, headers, timeout)

    def sql(self, *statements: Statement, via: int = 0, headers: dict[str, str] | None = None, timeout: float = 40) -> Reply:
        """Runs the statements in one request, on a new stream."""
        return self.post(hrana.pipeline(*statements), via, headers, timeout)

    def do(self, *statements: Statement, via: int = 0) -> Rows:
        """Runs statements that must succeed, and returns the last one's rows."""
        return self.insist(*statements, via=via).rows

    def insist(self, *statements: Statement, via: int = 0, seconds: float = 30) -> Reply:
        """Sends the statements under one key, until they are run or the time is up."""
        return self.deliver(hrana.pipeline(*statements), via, seconds)

    def deliver(self, body: web.Body, via: int = 0, seconds: float = 30, key: str = "") -> Reply:
        """Sends a request under one key, until it is run or the time is up."""
        headers = {"Idempotency-Key": key or uuid.uuid4().hex}
        return web.retry(lambda: self.post(body, via, headers), (0, 429, 503, 504), seconds)


@dataclass
class Stream:
    """Requests that each carry the baton of the last answer."""

    tenant: Tenant
    via: int = 0
    baton: str | None = None

    def send(self, *requests: Json, headers: dict[str, str] | None = None) -> Reply:
        reply = self.tenant.post({"baton": self.baton, "requests": requests}, self.via, headers)
        if reply.ok:
            self.baton = reply.json["baton"]
        return reply

    def sql(self, *statements: Statement, headers: dict[str, str] | None = None) -> Reply:
        return self.send(*map(hrana.execute, statements), headers=headers)

    def do(self, *statements: Statement) -> Rows:
        return self.sql(*statements).rows

    def last(self, *statements: Statement) -> Result:
        return self.sql(*statements).results[-1]

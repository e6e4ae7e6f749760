"""On S3, one head that can't be read fails the listing of all tenants."""

from email.message import Message

from rig import Verdict, World
from rig.bucket import Answer, Bucket


class Archiving(Bucket):
    archived = ""

    def call(self, method: str, key: str, headers: Message, body: bytes) -> Answer:
        if method == "GET" and key == self.archived:
            return 403, b"<Error><Code>InvalidObjectState</Code></Error>"
        return super().call(method, key, headers, body)


def check(w: World) -> Verdict:
    bucket = Archiving(lambda _: None)
    cluster = w.plan(bucket=bucket.url).start()
    for name in ("acme", "bolt"):
        cluster.must("PUT", cluster.as_admin(name).path)
    if not w.control:
        bucket.archived = "live/heads/acme"
    listing = w.cli(cluster, "tenant", "list")
    return "bolt" in listing.out, f"`tenant list` gave {listing}"

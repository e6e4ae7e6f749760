"""On S3, one head that can't be read fails the status of migrations."""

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
    w.must(cluster, "migrate", "add", w.migration("1_table", "CREATE TABLE t(x)"))
    if not w.control:
        bucket.archived = "live/heads/acme"
    status = w.cli(cluster, "migrate", "status")
    return "1_table" in status.out, f"`migrate status` gave {status}"

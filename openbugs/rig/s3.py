"""S3 in memory, with conditional writes, ranges and listings."""

import hashlib
import threading
import time
import urllib.parse
from datetime import UTC, datetime
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.sax.saxutils import escape

from rig.waiting import background

Answer = tuple[int, bytes, dict[str, str]]
PREFIX = "books/"


def stamp(seconds: float) -> str:
    """Writes a Unix time as RFC 3339 does."""
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def refusal(status: int, code: str) -> Answer:
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


def etag(body: bytes) -> str:
    return f'"{hashlib.md5(body).hexdigest()}"'


class S3:
    """One bucket. Its keys are given here without the cluster's prefix, as in files/acme/."""

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.written: dict[str, float] = {}
        self.lock = threading.RLock()
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve(self) -> None:
                size = int(self.headers.get("Content-Length", 0))
                body = self.rfile.read(size)
                if len(body) < size:
                    raise ConnectionError
                status, answer, headers = bucket.answer(self.command, self.path, self.headers, body)
                self.send_response_only(status)
                for name, value in (headers | {"Content-Length": str(len(answer))}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else answer)

            do_PUT = do_GET = do_HEAD = do_DELETE = serve

        class Server(ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_: object) -> None:
                """Says nothing, since workers hang up when they are killed or give up."""

        server = Server(("127.0.0.1", 0), Handler)
        background(server.serve_forever)
        self.url = f"s3://bucket/{PREFIX[:-1]}?endpoint=http://127.0.0.1:{server.server_port}"

    def files(self, tenant: str) -> dict[str, bytes]:
        with self.lock:
            return {key: body for key, body in self.objects.items() if key.startswith(f"files/{tenant}/")}

    def size(self, tenant: str) -> int:
        return sum(map(len, self.files(tenant).values()))

    def answer(self, method: str, target: str, headers: Message, body: bytes) -> Answer:
        url = urllib.parse.urlparse(target)
        key, query = urllib.parse.unquote(url.path).removeprefix("/bucket/" + PREFIX), dict(urllib.parse.parse_qsl(url.query))
        with self.lock:
            old = self.objects.get(key)
            if url.query.startswith("versioning"):
                return 200, b"<VersioningConfiguration/>", {}
            if "list-type" in query:
                return 200, self.listing(query).encode(), {}
            if method == "DELETE":
                self.objects.pop(key, None)
                return 204, b"", {}
            if old is None and (method != "PUT" or headers["If-Match"]):
                return refusal(404, "NoSuchKey")
            if method == "PUT":
                if old is not None and (headers["If-None-Match"] or headers["If-Match"] not in (None, etag(old))):
                    return refusal(412, "PreconditionFailed")
                self.objects[key], self.written[key] = body, time.time()
                return 200, b"", {"ETag": etag(body)}
        assert old is not None
        if not headers["Range"]:
            return 200, old, {"ETag": etag(old)}
        first, last = headers["Range"].removeprefix("bytes=").split("-")
        part = old[int(first) : int(last or len(old)) + 1]
        return 206, part, {"Content-Range": f"bytes {first}-{int(first) + len(part) - 1}/{len(old)}"}

    def listing(self, query: dict[str, str]) -> str:
        after, most = query.get("continuation-token", query.get("start-after", "")), int(query.get("max-keys", 1000))
        keys = sorted(key for key in self.objects if (PREFIX + key).startswith(query.get("prefix", "")) and PREFIX + key > after)
        page = "".join(
            f"<Contents><Key>{PREFIX}{escape(key)}</Key><Size>{len(self.objects[key])}</Size>"
            f"<LastModified>{stamp(self.written[key])}</LastModified></Contents>"
            for key in keys[:most]
        )
        if more := len(keys) > most:
            page += f"<NextContinuationToken>{PREFIX}{escape(keys[most - 1])}</NextContinuationToken>"
        return f"<ListBucketResult><IsTruncated>{str(more).lower()}</IsTruncated>{page}</ListBucketResult>"

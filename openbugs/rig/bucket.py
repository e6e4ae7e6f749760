"""As much of S3 as workers need, in memory."""

import hashlib
import threading
from collections.abc import Callable
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

Answer = tuple[int, bytes]
MISSING: Answer = 404, b"<Error><Code>NoSuchKey</Code></Error>"


class Bucket:
    def __init__(self, before_put: Callable[[str], None]) -> None:
        """The hook is given each key that is to be written, and may hold that up."""
        self.objects: dict[str, bytes] = {}
        bucket, lock = self, threading.Lock()

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve(self) -> None:
                url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
                key, query = unquote(url.path).removeprefix("/books/"), dict(parse_qsl(url.query))
                if self.command == "PUT":
                    before_put(key)
                with lock:
                    status, body = bucket.listing(query) if "list-type" in query else bucket.call(self.command, key, self.headers, body)
                    tag = bucket.tag(key)
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("ETag", tag)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_DELETE = serve

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: object) -> None:
                """Workers hang up on calls that they no longer need."""

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever).start()
        self.url = f"s3://books/live?endpoint=http://127.0.0.1:{server.server_port}"

    def tag(self, key: str) -> str:
        return f'"{hashlib.md5(self.objects.get(key, b"")).hexdigest()}"'

    def call(self, method: str, key: str, headers: Message, body: bytes) -> Answer:
        exists = key in self.objects
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        if not exists and (method == "GET" or "If-Match" in headers):
            return MISSING
        if headers.get("If-Match", self.tag(key)) != self.tag(key) or (exists and "If-None-Match" in headers):
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
        if method == "PUT":
            self.objects[key] = body
            return 200, b""
        if "Range" in headers:
            first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
            return 206, self.objects[key][first : last + 1]
        return 200, self.objects[key]

    def listing(self, query: dict[str, str]) -> Answer:
        """Gives every key in one page."""
        keys = sorted(key for key in self.objects if key.startswith(query.get("prefix", "")) and key > query.get("start-after", ""))
        rows = "".join(f"<Contents><Key>{key}</Key><Size>{len(self.objects[key])}</Size></Contents>" for key in keys)
        return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>".encode()

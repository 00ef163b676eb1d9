"""An S3 server in this process, which a test can make slow, silent or wrong at any request."""

import hashlib
import http.server
import re
import sys
import threading
import time
import uuid
from collections.abc import Callable
from typing import Any
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape


class FaultyS3(http.server.ThreadingHTTPServer):
    """As much of S3 as embank uses, in memory, with one bucket of any name.

    `fault(method, key, stage)` may return a status, which is then the answer. The stage is "before" the
    request has had its effect, or "after". `answer(method, key, query, body)` may return a status, a body and
    headers, and the request then has no effect.
    """

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects: dict[str, bytes] = {}
        self.uploads: dict[str, dict[int, bytes]] = {}
        self.lock = threading.Lock()
        self.bytes_a_second: int | None = None  # Of each download.
        self.fault: Callable[[str, str, str], int | None] = lambda *_: None
        self.answer: Callable[..., tuple[int, bytes, dict[str, object]] | None] = lambda *_: None
        self.ignores_conditions = False
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": "not-a-secret",
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(request, client_address)


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FaultyS3

    def log_message(self, *_: object) -> None:
        pass

    def handle_any(self) -> None:
        url = urlsplit(self.path)
        key = unquote(url.path).lstrip("/").partition("/")[2]
        query = {name: it[0] for name, it in parse_qs(url.query, keep_blank_values=True).items()}
        body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
        answer, status = self.server.answer(self.command, key, query, body), None
        if not answer and not (status := self.server.fault(self.command, key, "before")):
            with self.server.lock:
                answer = self.carry_out(key, query, body)
            status = self.server.fault(self.command, key, "after")
        if status or answer is None:
            answer = status, b"<Error><Code>InternalError</Code></Error>", {}
        status, body, headers = answer
        self.send_response(status)
        stamps = {"Last-Modified": "Fri, 01 Jan 2100 00:00:00 GMT", "Content-Length": len(body)}
        for name, value in (stamps | headers).items():
            self.send_header(name, str(value))
        self.end_headers()
        rate = self.server.bytes_a_second
        piece = rate // 10 if rate else max(len(body), 1)
        for start in range(0, 0 if self.command == "HEAD" else len(body), piece):
            time.sleep(0.1 if start else 0)
            self.wfile.write(body[start : start + piece])

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_any

    def carry_out(self, key: str, query: dict[str, str], body: bytes) -> tuple[int, bytes, dict[str, object]]:
        objects, uploads = self.server.objects, self.server.uploads
        tag = {"ETag": f'"{hashlib.md5(body).hexdigest()}"'}
        if "list-type" in query:
            prefix = query.get("prefix", "")
            below = {it for it in objects if it.startswith(prefix)}
            deeper = {it for it in below if "delimiter" in query and "/" in it[len(prefix) :]}
            names = sorted(below - deeper)
            listed = "".join(
                f"<Contents><Key>{escape(it)}</Key><Size>{len(objects[it])}</Size>"
                "<LastModified>2100-01-01T00:00:00.000Z</LastModified></Contents>"
                for it in names
            )
            for it in sorted({it[: it.index("/", len(prefix)) + 1] for it in deeper}):
                listed += f"<CommonPrefixes><Prefix>{escape(it)}</Prefix></CommonPrefixes>"
            return 200, f"<ListBucketResult>{listed}</ListBucketResult>".encode(), {}
        if "delete" in query:
            names = re.findall("<Key>(.*?)</Key>", body.decode())
            for name in names:
                objects.pop(name, None)
            gone = "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in names)
            return 200, f"<DeleteResult>{gone}</DeleteResult>".encode(), {}
        if "uploads" in query:
            uploads[upload := uuid.uuid4().hex] = {}
            return 200, f"<Result><UploadId>{upload}</UploadId></Result>".encode(), {}
        if "uploadId" in query:
            if query["uploadId"] not in uploads:
                return 404, b"<Error><Code>NoSuchUpload</Code></Error>", {}
            if self.command == "PUT":
                uploads[query["uploadId"]][int(query["partNumber"])] = body
                return 200, b"", tag
            parts = uploads.pop(query["uploadId"])
            if self.command == "DELETE":
                return 204, b"", {}
            objects[key] = b"".join(parts[number] for number in sorted(parts))
            return 200, b"<Result><ETag>whole</ETag></Result>", {}
        if self.command == "PUT":
            is_conditional = self.headers.get("If-None-Match") == "*" and not self.server.ignores_conditions
            if is_conditional and key in objects:
                return 412, b"<Error><Code>PreconditionFailed</Code></Error>", {}
            objects[key] = body
            return 200, b"", tag
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b"", {}
        if key not in objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        whole = objects[key]
        if wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            start, end = int(wanted[1]), min(int(wanted[2]) + 1, len(whole))
            return 206, whole[start:end], tag | {"Content-Range": f"bytes {start}-{end - 1}/{len(whole)}"}
        return 200, whole, tag

# An HTTP/1.0 request for an export or a long cursor got a chunked body

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** It got 200, and a file that began `8000\r\nSQLite format 3`. The proxy did the same.

**Cause.** Every streamed answer went out in chunks, whatever the request's version.

**Fix.** Such a request is refused, with a message that asks for HTTP/1.1. A body that ends with its connection was rejected, since a killed worker would then
leave a short export that looks whole. Answers of known length, short cursors among them, still go to HTTP/1.0, and the proxy now keeps a long one's length. For
a POST the proxy's refusal is a 504, since it can't tell that nothing was written.

**Test.** `TestHTTP10GetsNoStreamedAnswer` in `worker/front/httpapi`, and `TestHTTP10GetsALongAnswerOnlyIfItsLengthIsKnown` in `clients/proxy`.

# Queries that queue on one WebSocket stream share one `result_bytes`

Status: open
Area: clients
Severity: refusal

- Symptom: A query whose own result is within `result_bytes` gets `RESPONSE_TOO_LARGE`
- Trigger: Several are sent on one WebSocket stream without waiting, and their results pass the limit together
- Remedy: Await each large query before you send the next, or raise the limit

An independent tester (a model) found it, with five queries of 12 MB. 0.6.0 has it too.

**Cause** A stream joins up to 64 queued requests into one call, and the writer holds that call's whole answer to the limit.

**What we considered** We have built no fix. A limit for each request would let one answer take 64 times the memory. Sending each request alone would cost every queued statement a round trip to the writer, since the socket doesn't read SQL, and so can't tell which give rows.
The writer should end a joined call once its answer is large, and say which requests it hasn't run. That changes the protocol, and what a resend is answered with.

**Test** The expected failure [`joined_socket_requests_share_result_limit.py`](../../openbugs/cases/joined_socket_requests_share_result_limit.py).

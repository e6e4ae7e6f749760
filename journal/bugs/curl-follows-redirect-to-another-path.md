# An old curl follows a stopping server's redirect to another path

Status: open
Area: clients
Severity: refusal

- Symptom: A call by `curl -L` gets 404 or 400, and was not run
- Trigger: A stopping proxy or worker redirects it, and its libcurl is as old as 7.88
- Remedy: Send an `Idempotency-Key`, which gets a 503 in place of the redirect, and retry

**Found** by an independent tester (a model). It came with [the fix of a worse bug](proxy-restart-redirects-write-to-another-tenant.md).

**Cause** The redirect is only a fragment, so that it names the client's own URL behind any gateway. That libcurl drops the path's last part for it.

**What we weighed** The path's last part, as 0.6.0 sent it, leads to another tenant behind a gateway that maps `/books/acme` to a pipeline. A lone `?` drops a query by which a gateway may route, and Java's `URI.resolve` drops the last part for it.
Only the fragment is right by the standard for every URL, so we kept it.

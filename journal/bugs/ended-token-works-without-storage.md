# An ended token works for up to an hour at a worker that lacks storage

Status: open
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A worker is cut off from storage and from the worker that revokes a named token. The command fails and names it. The token still writes there. The case shows the first seconds.

**Cause.** A worker checks tokens by its last cluster record until its term ends. That takes 30 s, or up to `--outlast-storage` while coordinators renew it.

**What was tried.** No fix was attempted. We checked the argument, and it holds for a worker that hears nothing: it can't tell this from an outage of storage, in which it must serve. It doesn't hold for the whole hour. Coordinators could refuse to renew the term of a worker whose record is behind, or peers could hand it the record. The first stops workers if storage fails just after any change of the record. The second would spread [the record of a lost history](returning-worker-keeps-lost-record.md). Both change rules that the model would have to check first.

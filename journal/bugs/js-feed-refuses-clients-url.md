# A JavaScript feed fails on a URL that the SQL client takes

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it. With `ws://` or `libsql://`, it tried for a minute, and then failed.

**Cause.** It gave the origin to `fetch` as it was.

**Fix.** Both feeds turn those schemes into HTTP or HTTPS, also for `workers`, and refuse any other at once.

**Test.** "a feed takes every URL that an SQL client does, and refuses others at once", in `clients/js`.

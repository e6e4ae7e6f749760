# `paddock-fetch` dropped a URL's parameters, so `?at_txid=` read the present

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model).

**Cause** It sends only the path, so the server's refusal never applied.

**Fix** It gives that refusal itself.

**Test** "declares its key, refuses a URL's parameters, and asks the past for no lease", in `clients/js`.

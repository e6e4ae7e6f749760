# `PRAGMA data_version` answers 0 after a write and a `BEGIN` in one request

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model). A client that keyed a cache on it saw the same 0 for different contents.

**Cause.** The PRAGMA read the version that names the connection's page cache, which is zero while the pages have a draft.

**Fix.** A binding has the txid in a field of its own, so the answer is the txid that the request started from. `TestTheDataVersionOutlastsAWriteInItsRequest` shows it.

# A restart gave a provider's withdrawn key another five minutes

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** After a rolling restart, all workers took a key 325 s after its withdrawal.

**Cause.** The first fetch came up to five minutes after the start, and a failed one was repeated only after five more.

**Fix.** A fetch is due by the age of the keys. A worker uses keys from before its start only once it has asked the provider, or has waited 0.8 s for it. So its first such token may wait that long. A failed fetch is repeated after half a minute.

**Test.** `TestAWorkerThatStartsAsksTheIssuerBeforeItTrustsStoredKeys`.

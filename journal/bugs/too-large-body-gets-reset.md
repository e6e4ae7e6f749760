# A body of over 32 MiB got a reset in place of 413

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model), with Python's `http.client`, which sends all of a body before it reads.

**Cause** After a refusal the server waited half a second without reading, so such a client was still writing when the connection closed.

**Fix** It reads and drops up to 128 MiB for up to 10 s, while the body keeps coming. That covers every refusal that comes before a body. A larger upload can still get a reset.

**Test** `TestAClientThatSendsAllOfItsBodyFirstGetsItsRefusal`.

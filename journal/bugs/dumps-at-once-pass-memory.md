# Twelve imports at once took a worker of 512 MB to 1.5 GB

Status: fixed
Area: overload
Severity: outage

**Found** by a developer (a model), with a test that floods each route. Each dump had one value of 25 MB.

**Cause** An import claimed a statement's memory only once it had read the whole statement. Those that then had to wait each held several copies of it.

**Fix** It claims as the bytes arrive, and beside what its connection takes. The worker now peaks at 413 MB. An upload with long statements stands still while it waits for the others.

**Test** `TestNoDownloadOrImportTakesAWorkerPastItsMemory`.

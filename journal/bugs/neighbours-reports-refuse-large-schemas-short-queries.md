# Neighbours' reports held up a short query whose tenant had to read a large schema

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model), before the release. It came with [another fix](tenants-own-schemas-pass-memory.md).

**How it showed** Beside 20 tenants' reports on a worker of 512 MB, the first query of a sleeping tenant with 1,000 tables took 6 to 9 s, or got 429.

**Cause** Reading the schema claimed from the pool of running statements. So a few milliseconds of work queued behind reports of many seconds.

**Fix** Reading has a pool of its own, and gives its memory back as soon as the schema is read. That may add a sixteenth of `--memory` to the heap, and one larger claim.

**Test** `TestReadingASchemaWaitsForNoStatement`.

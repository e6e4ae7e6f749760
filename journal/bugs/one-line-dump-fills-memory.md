# A dump of one long line took 2.4 GB of a worker's memory

Status: fixed
Area: imports
Severity: outage

**Found** by an independent tester (a model). It was 60 MB of `a;`, or 260 kB with gzip.

**Cause** All the statements of a line were gathered before the first one ran.

**Fix** At most 1,024 wait for the end of their line.

**Test** `TestALineOfManyStatementsTakesBoundedMemory`.

# Watching temporary files made a large import five times slower

Status: fixed
Area: imports
Severity: minor

A developer (a model) found it by rerunning an earlier tester's restore of 11 GB, which took over 380 s in place of 74 s. No release had it.

**Cause** [The fix for hung disks](hung-disk-holds-large-requests.md) handed each call on a temporary file to another goroutine. That was timed at 1.5 µs. But an import's check reads a page at a time,
probably on a goroutine that is tied to its thread, where a hand-over costs far more.

**Fix** A read first asks for what the kernel has cached, which can't hang. Filling, backing up and restoring 1 GB then took 7 s, against 34 s, in one run each. Writes are still handed over.

No test shows it, since it is a matter of speed.

# A cancelled request runs again if its writer fails before it has answered

Status: open
Area: operations
Severity: wrong

An independent tester (a model) saw it by reading, beside [another bug](cancelled-write-commits.md). The expected failure [`cancel_dies_with_its_writer.py`](../../openbugs/cases/cancel_dies_with_its_writer.py) shows it on the real program: the cancel lists the `INSERT`, which then gets 200 and commits.

**Cause** A cancel is only in the writer's memory. If the writer dies or is cut off before its refusal has left, whoever forwarded the request sends it to the next writer. An interactive transaction is lost with its writer, so it isn't affected.

**Not yet tried** The cancel could append a receipt for the request's key before it answers. That needs the write turn, which the cancelled request holds, and so a new kind of record.

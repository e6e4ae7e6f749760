# A replaced host that starts while it is cut off from the whole cluster later ends its replacement

Status: open
Area: cluster
Severity: outage

A developer (a model) noted this remainder of [another bug](unheard-replacement-is-ousted.md). No commit is lost.

**Cause** A node asks only at its start whether it has been replaced, and only at level 3. If no coordinator or store answers, it must start, as the first node after a power cut does. It then counts as the newer process.
So does one that starts while its replacement is between a stop and a start.

**Not yet tried** Such a node could greet no peer until one has answered its question. That would slow every start of a whole cluster. And a worker on S3 takes its name in the bucket, which must work with the coordinators down, so the enrolment would need the same check.

**Test** The expected failure [`cut_off_host_ousts_its_replacement.py`](../../openbugs/cases/cut_off_host_ousts_its_replacement.py) shows it.

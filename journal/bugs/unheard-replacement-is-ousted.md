# A replaced host ends a replacement that it can't reach

Status: open
Area: cluster
Severity: outage

A developer (a model) noted this remainder of [another bug](replaced-host-ousts-its-replacement.md). No commit is lost.

**Cause** An old host refuses to start only if its replacement answers, and only at level 3. A replacement that is paused or cut off looks like one that the operator has stopped, in order to bring the old directory back.

**Not yet tried** Bringing a directory back could take a step of its own, so that silence would mean a refusal.

**Test** The expected failure [`unheard_replacement_is_ousted.py`](../../openbugs/cases/unheard_replacement_is_ousted.py) shows it.

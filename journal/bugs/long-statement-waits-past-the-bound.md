# A long statement can still wait for over 10 s

Status: open
Area: overload
Severity: outage

This is what [the fix of heavy requests' waits](heavy-request-waits-past-the-bound.md) leaves, as its developer (a model) noted. No test is expected to fail for it.

**Cause** A statement may wait for a core or for memory for 9 s, plus as long as it has run. A strict bound would refuse a report of 20 s for sharing its core with one other.

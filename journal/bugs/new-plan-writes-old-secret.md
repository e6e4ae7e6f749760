# After the secret was replaced, the next plan wrote the leaked one back

Status: fixed
Area: access
Severity: leak

**Found** by an independent tester (a model), following the manual's steps for a leak.

**Cause** A plan read only its own copy of the secret, and overwrote the hosts'.

**Fix** It refuses if a host's differs, before it writes any. It can't see a change made only on the hosts, so the manual now names the plan's files.

**Test** `TestANewPlanPutsNoOldSecretBack`.

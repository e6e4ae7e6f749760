# A replaced host that starts again ends its replacement

Status: open
Area: cluster
Severity: outage

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A worker is replaced under its name, with a new directory and address. Its old host boots, and the healthy replacement exits.

**Cause.** The start that enrolled last counts as the newer. No commit is lost, since a member in another directory counts as lost (T2).

**What was tried.** No fix was attempted. We checked [the argument](../floors.md#what-still-passes) that this looks like an operator who brings the real directory back. It holds only while the replacement is down. An enrolment could list its former directories, and a start on one could be refused while the present start answers, so that the operator must stop that first. Peers also order starts without storage, and would need the same rule. That is a change of the protocol, and the model has to check it first.

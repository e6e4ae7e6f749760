# A replaced host that started again ended its replacement

Status: fixed
Area: cluster
Severity: outage

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it showed.** A worker was replaced under its name, with a new directory and address. Its old host booted, and the healthy replacement exited.

**Cause.** The process that starts last counts as the newer. No commit was lost, since a member in another directory counts as lost (T2).

**Fix.** Before it listens, a node of any role whose directory has run before asks the coordinators and stores where its name runs. If a process answers there, it exits and says so.
At first it spared a process whose directory had the same number, and a tester (a model) showed that a node which was moved by copying was then still ousted.
A start on an empty directory still replaces the running one, and an operator who wants the old directory back stops the replacement first.

We had meant to list former directories in the enrolment. But to read that, a worker greets the stores, and the greeting alone ends the replacement. So the question is a greeting with no start, which counts for nothing.
It can only keep a process from starting, which the protocol bears anyway, so no rule changed.

**Cost.** A restart takes two more handshakes in a row, or a second if nodes are silent. It needs level 3. An old host that starts while it can't reach its replacement still took the name, until [a later fix](unheard-replacement-is-ousted.md).

**Test.** `TestAReplacedNodeStartsOnlyOnceItsReplacementHasStopped`.

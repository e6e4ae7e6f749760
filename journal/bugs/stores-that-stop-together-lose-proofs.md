# Stores that stop at the same moment can lose their proofs

Status: open
Area: storage
Severity: outage

**Found** by an independent tester (a model).

**How it shows** All three stores of a group get SIGTERM within a few milliseconds, and only two start again. In 4 of 12 tries the group served nothing until the third returned, as it always did in 0.3.0. Seven of the 36 stops logged "may have left no ticket". Nothing is lost.

**Cause** A store asks whether a peer would hold its ticket, erases its witness, and then sends the ticket (P7). A peer that stops between the two calls takes none, so the store has no proof.

**A possible fix** Have a store wait, before it stops, for a ticket that it has just agreed to hold. Or write the witness again after a refusal that is certain, which needs the model first.

# Stores that stop at the same moment can lose their proofs

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model).

**How it shows** All three stores of a group get SIGTERM within a few milliseconds, and only two start again. In 4 of 12 tries the group served nothing until the third returned, as it always did in 0.3.0. Seven of the 36 stops logged "may have left no ticket". Nothing is lost.

**Cause** A store asks whether a peer would hold its ticket, erases its witness, and then sends the ticket (P7). A peer that stops between the two calls takes none, so the store has no proof.

**Fix** A store now announces its ticket. A peer that agrees stays for up to 2 s to take it, and one that is already stopping refuses. No rule changed.
That alone would leave tickets with peers that stop a moment later, and may not return. So a store also waits 100 ms before it asks. Stores that get their signals together then all keep their witnesses.

A ticket with the very peer that stays away is still no proof, and neither is a witness after a reboot. P7 allows only one proof.

**Test** `TestAStoreThatStopsStillTakesTheTicketThatItAgreedToHold`.

# An answer could leave unproved on its caller's word

Status: fixed
Area: replication
Severity: minor

**Found by** a reviewer (a model), who read the code. It wasn't shown on real processes.

**Cause.** The answers of a sleep, a deletion and a move skipped the proof of the lease because of their kind alone. We found none that was stale, but nothing checked that the work had happened.

**Fix.** The exit now checks that the tenure's last head is settled, or that a later lease gave the answer. Any other answer needs a standby's word.

**Test.** `TestTheExitTakesNobodysWordThatOthersHaveProvedAnAnswer`.

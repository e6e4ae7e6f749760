# A full store logged nothing, and was listed as catching up

Status: fixed
Area: storage
Severity: minor

**Found by** a run on real machines.

**How it showed.** A group's disks filled, and requests hung for minutes. The list of nodes said `catching-up`, and the stores' logs said nothing. Only the status named the cause.

**Cause.** A store gave its troubles only in the report that the status reads.

**Fix.** A store logs each trouble that won't pass by itself, and its end. The list of nodes has it too, and so has the error of a call that a full store refuses.

**Test.** `TestAFullStoreSaysSo`.

# A move turns a committed write with a large answer into a 504

Status: fixed
Area: replication
Severity: refusal

**Found** by an independent tester (a model). A request inserted a row and selected 16 MB, through a standby, while its tenant was moved. The row was committed, but the client got 504.

**Cause.** The writer left the last part of the answer's wait to the standby (C8, R5). The tenure ended while the answer travelled, so nobody could finish that wait. The request was sent again, and a receipt keeps no answer over 1 MB.

**Fix.** The writer does the whole wait for an answer of over 500 kB, and for every answer while its tenant is being moved. That costs those answers up to one round trip to a standby.
`TestAnAnswerThatCouldNotBeRepeatedIsNotDelegated` shows it.

**Rejected.** A standby could remember its dropped replicas, and go on vouching for their commits. That changes a rule of the protocol, only to save a round trip beside a long transfer.

# A node's links freeze when a connection becomes its own twin

Status: fixed
Area: replication
Severity: outage

A run of the full tests on another machine found it: two tests of the coordinator never ended. 0.5.0 has it too. A node stopped sending to one peer, stopped watching all its links, and couldn't shut down. No commit was at risk.

**Wrong guess.** Both tests stop every coordinator, so etcd's shutdown was the first suspect. Sixteen copies of the tests at once hung twice in 96 runs, and the goroutines' stacks showed a connection that waited for its own lock.

**Cause.** A connection that a peer dialled is opened first, and then offered to its link. If the node's own dial to that peer failed between the two steps, the link took up any open connection, and so this one.
The offer then found a current connection, and made the new one its twin, without seeing that they were the same. At the next echo it changed over to itself. That needs two nodes that dial each other while one is starting, as a whole cluster's start has.

**Fix.** A connection is never its own twin.

**Test.** `TestAConnectionThatWasTakenUpBeforeItsAdoptionIsNotItsOwnTwin`.

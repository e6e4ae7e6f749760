# A replaced host that starts while it is cut off from the whole cluster can later end its replacement

Status: open
Area: cluster
Severity: outage

- Symptom: A host's replacement exits
- Trigger: The replaced host starts again while it is cut off, and runs two nodes or starts twice. Or it starts before `upgrade finish`
- Remedy: Disable Paddock on the old host, or keep that off for good

A developer (a model) noted this remainder of [another bug](unheard-replacement-is-ousted.md). No commit was lost.

**Cause** A node asked only at its start whether it had been replaced. If no coordinator or store answers, it must start, as the first node after a power cut does. It then counted as the newer process.

**Partly fixed** Such a node still starts, and asks once more just before its first greeting, when TLS has shown that some node is there. It asks that node too, and exits by the same rule as at a start. Meanwhile it answers others' questions, so two such nodes don't wait for each other.
A worker on S3 may reach the bucket and no node. So its enrolment now has its address and the time of its start, and an unheard worker judges those before it enrols. 0.4.0 ignores both fields.
With the operator's own etcd, a node likewise judges the last announcement under its name before it makes its own. An independent tester (a model) found that path.

We had thought of greeting nobody until a coordinator or store has answered. But workers on S3 must find each other with the coordinators down.

**Cost** The first connection of a node that started unheard takes two more handshakes in a row, or a second if nodes are silent. So may its enrolment, and its first announcement to the operator's etcd, which also takes one more read.

**Limits** It needs level 3, and a node that is configured with coordinators or stores. An old host that finds nothing listening at its replacement's address still takes the name, since that is how an operator goes back to it.

**What is left** The same tester found two more ways.

1. The old host runs two nodes, such as a worker and a store. Each asks the other, whose stale view names the asker's own address, and that ends the doubt. When the link heals, both replacements exit.
2. The old node starts twice while it is cut off, and its replacement is silent when the link heals. The first start has saved its time, so the replacement no longer looks like the later process.

**What we tried** For the first, a developer (a model) had each answer say whether its node was in touch with the coordinators. Without such an answer, a node asked every peer before it greeted it, until the coordinators had taken it in.
That mended the tester's case in two runs of two. But the longer doubt also binds the rightful node. In a unit test, a replacement that had restarted with no coordinator asked a peer with a stale view, was sent to the old host, found a process there and exited, where today it runs on.
It also added two handshakes to each connection after a power cut, for as long as the coordinators were down. We didn't keep it. Both processes have a directory that has run, so telling them apart seems to need a count of replacements.

For the second we built nothing. Saving the time only once the doubt is over would make a node that changes its address twice, with the coordinators down, take its own silent former address for a replacement.

**Test** The expected failure [`cut_off_host_ousts_its_replacement.py`](../../openbugs/cases/cut_off_host_ousts_its_replacement.py) shows the first way. The fixed parts have `TestAReplacedNodeThatStartedUnheardGreetsNobody`, `TestAReplacedWorkerThatReachesOnlyABucketDoesNotEnrol`,
`TestAReplacedNodeThatReachesOnlyItsOwnEtcdDoesNotAnnounceItself` and `TestNodesThatAllStartedUnheardMeet`.

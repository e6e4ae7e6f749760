# A paused standby held up all of a tenant's writes for a second

Status: fixed
Area: replication
Severity: minor

**Found** by an independent tester (a model), in 6 of 6 trials.

**Cause** The writer recalls the loan after 100 ms. But the baton still says that it is lent, so the proxy sent the next request to the standby, and left that only after a second of silence. The transaction kept the write turn meanwhile.

**Fix** The standby is only a short cut. So a request leaves it for the writer once it has said nothing for 250 ms, and a health check is 125 ms late. That isn't held against the standby. The Go client shares the code.

The tester's script gave 1.05 to 1.06 s on 0.6.0, and now 0.46 to 0.47 s. That is more than the third of a second that the guarantees stated, which holds only while the standby still has the loan. They now say about half a second.

**What failed** At first the copy at the standby was cancelled. A standby that stood still for 0.7 s then passed that on, and so ended a long statement's transaction in 2 of 2 tries, where 0.6.0 finished it.
Inside a transaction the copy is now left to run, under the same key. A `BEGIN` is still cancelled, or it could take the write turn for nobody.

**Tests** `TestARequestLeavesAShortCutThatIsLateForOneCheck` and `TestAStatementLeavesALateStandbyAndIsNotCancelled`.

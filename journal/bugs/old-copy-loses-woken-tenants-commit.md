# An old copy of storage silently lost the commit of a tenant that had just woken

Status: fixed
Area: storage
Severity: loss

**Found by** an independent tester (a model), who checked [another fix](copy-passes-while-its-last-writer-is-off.md). Release 0.4.0 has it too.

**How it showed.** The stores were copied, a commit woke a tenant, and every node was killed within the second. The stores started on the copy, and the writer stayed off. A fourth worker served the tenant without that commit.

**Cause.** Only cold heads were lodged with a second worker. We had reckoned on the standbys' logs, but those stop only the standbys. Another worker opened the copy's cold head, and used the lease's number again.

**Fix.** Every head of a tenant is lodged. If one worker hasn't taken it after 20 ms, the next is asked too.

**Test.** `TestACopyThatLacksATenantsHeadIsRefusedWhileItsWriterIsOff`.

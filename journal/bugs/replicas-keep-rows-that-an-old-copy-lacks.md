# An embedded replica keeps lost rows after storage has gone back to a copy

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) suspected it, and a developer (a model) showed it with `@libsql/client`. No release has it.
The stores went back to a copy, and the workers started without their marks, or on new directories. After a new commit of as many frames as a lost one, the replica synced with no error. Turso's client noticed, since its revision has a checksum.

**Cause** Only `paddock accept-loss` began a new era, and cold tenants are served before it has run. The real consent is the absence of the marks.

**The fix** A worker that starts with no mark notes in its new one that it is a stranger. It serves frames only once storage has shown the mark of a worker that isn't, or an era has begun. If most workers are strangers and no other answers, it begins one.

| Option | Verdict |
|---|---|
| Each worker whose mark was deleted begins an era as it starts | It misses new directories, which are likely after a disaster. A large fleet would also contend for the cluster record |
| Each worker with no mark does | Every replaced host would make all replicas start afresh |
| **Strangers ask the others, and begin an era only when a replica calls** | Chosen. A cluster without replicas writes nothing, and one worker with a mark spares them all |

Replicas now also start afresh, needlessly, if all workers get new directories on storage that hasn't gone back. Nothing can tell those cases apart. A copy that [passes the workers' own check](../../docs/internals/promises.md#where-safety-ends) still passes here.

`TestReplicasStartAfreshOnAnOldCopyOfStorage` shows it.

# A fork that was made during `tenant key set` stayed under the earlier master key

Status: fixed
Area: operations
Severity: loss

An independent tester (a model) found it in release 0.6.0.

**Symptom.** Both calls succeeded and the status was clean. Once the earlier master key was destroyed, the fork couldn't be read, in any backup either.

**Cause.** The command listed the forks once, before it changed their source, and a fork read its source's master key once, before it stored its own key.

**The fix.** A fork reads its source again after it has stored its key, and follows a change, or fails after a shred. The command lists the forks again after the change. [The count](../earlier-master-keys.md) names whatever is left. A fork costs two more reads, and each fork that is moved one change of the cluster record.

**The test** is `TestAForkFollowsARotationOrAShredOfItsSourceThatOvertakesIt`.

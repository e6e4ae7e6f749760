# verify reports lost writes when somebody removes a worker from a cluster that it joined

Status: fixed
Area: tests
Severity: minor

**Found** by a developer (a model), in [a loss of power on real machines](../grown-fleet.md#a-loss-of-power). One machine stayed off, and its worker was removed.

**Cause.** `verify --url` listed the workers once, at its start. At the end it read each book through a random one, and a call to the silent machine used up all the time for that book.
A book that can't be read counts as lost, which is the right way to err. Moves to the removed worker counted as undocumented answers too.
Its own removals never showed this, because it notes them, and because a dead process on one machine refuses connections at once.

**Fix.** A joined run lists the workers again before it reads the books, and notes those that have gone. `TestAJoinedRunBearsAWorkerThatOthersRemove` is the first test of a joined run.

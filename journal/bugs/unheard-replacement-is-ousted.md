# A replaced host ended a replacement that it couldn't reach

Status: fixed
Area: cluster
Severity: outage

**Found by** a developer (a model), as a remainder of [another bug](replaced-host-ousts-its-replacement.md). No commit was lost.

**Cause.** An old host refused to start only if its replacement answered. One that was paused or cut off looked like the host's own former address.

**Fix.** Each process announces when it started, and its directory keeps that time. If the cluster knows of a later start at another address, and that address is silent, the node exits.
To go back to it, the operator deletes the file that the error names. If the address refuses connections, the replacement has stopped, and the node starts as before.
We chose times over a count of replacements, since an empty directory doesn't know the cluster's level, and so may not ask for that count. A wrong clock can cost only this guard, or that one deletion.

**Cost.** One more small file at each start. It needs level 3. It also needed some node that answers, until [a later fix](cut-off-host-ousts-its-replacement.md).

**Test.** `TestAReplacedNodeDoesNotStartBesideASilentReplacement`.

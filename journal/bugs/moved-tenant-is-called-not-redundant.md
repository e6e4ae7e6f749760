# The status says not redundant just after an ordinary move

Status: fixed
Area: operations
Severity: wrong

**Found by** the simulation, with seed 15273, which a developer (a model) ran.

**How it showed.** With no fault, half a second after a move of a tenant with large records, its writer counted it as being repaired.

**Cause.** Copies that no commit waits for share a window, and one that waited for its turn counted as a repair. After a failure it is one. After a move, all three members are intact.

**Fix.** It doesn't count under a lease that began with a move or a cold open. A copy that an overload holds back still does. It costs nothing.

**Test.** Seeds 15273 and 73009 in `TestSeedsThatOnceFailed`.

# A token that may not delete tags ends one by keeping it

Status: fixed
Area: access
Severity: leak

**Found by** a reviewer (a model), on the real program. No release has tags.

**How it shows.** A named token has only the scope `data`. It asks to keep a tag for one second, and that tag had no end. Two seconds later the tag is gone, for every tenant if it was a group's.

**Cause.** A tag with no end has the zero time as its end, so any end counted as a later one.

**Fix.** Giving a tag its first end needs the scope `delete` too.

**Test.** `TestOnlyATokenThatMayDeleteATagGivesItAnEnd`.

# A full disk makes a streamed result give cipher text as a value

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). A row's text ended in random bytes. No release had this.

**Cause.** The spool encrypts its buffer in place before it writes. After a failed write, a result that was read as it came still handed that buffer over.

**Fix.** [No result is read as it comes](../library-failures.md#results) any more, so nothing reads a spool whose write has failed. The first step gives `SQLITE_FULL`. The tester's script expects a first row, and so stops there. `TestPythonsOwnModule` sets the same limit, and accepts no row.

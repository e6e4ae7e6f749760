# The SQLite library writes an encrypted tenant's rows to a temporary file in the clear

Status: fixed
Area: clients
Severity: leak

**Found** by an independent tester (a model). Whatever a result had beyond 1 MiB could be read from a file with no name.

**Cause.** The spool wrote rows as they came.

**Fix.** Each spool's file is encrypted with AES-256 in counter mode, under a key of its own that stays in memory. The library now links `libcrypto`, which Debian's libcurl already loads. `TestPythonsOwnModule` shows it.

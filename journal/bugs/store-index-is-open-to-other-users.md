# Other users of a machine can read a store's index

Status: fixed
Area: access
Severity: leak

An independent tester (a model) suspected it by reading, and we confirmed it on a new cluster's files.

**Cause** Paddock makes its own folders private, but Pebble made the index's, with the mode 0755. So only the store's `--dir` guarded it, and an operator may have made that open to all. The index has every tenant's name and settings.

**The fix** A store sets the folder's mode at each start, which also mends those that earlier releases made.

**Test** `TestOtherUsersCanReadNothingInADirectoryThatExisted`.

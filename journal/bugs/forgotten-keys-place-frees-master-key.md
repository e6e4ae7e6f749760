# The cluster forgot a keys' place, and then freed a master key which that needed

Status: fixed
Area: access
Severity: loss

An independent tester (a model) found it.

**Symptom.** An hourly backup to a directory ran in a new container each time. After 16 runs the status no longer waited for the weekly backup's keys, and called their master key free.

**Cause.** A directory was known by its host's name and its path, so each run was a new place. The record kept the last 16, and so dropped the one most likely to be behind.

**The fix.** Only the operator can have a place forgotten. The record takes 64, and refuses a further one. A directory stores its first name, and keeps that while its path and the inode of its owner's mark stay the same.

We first meant to go by a random id in the place. But a copy has that id too, so a second backup that was seeded from the first would have spoken for both.

**What it costs.** On a file system that numbers its inodes afresh at each mount, each new host is still a new place, and runs fail at the limit. A copy of a whole block device, at the same path, passes for its original.

**The tests** are `TestTheClusterForgetsNoPlaceOfKeysByItself` and `TestADirectoryOfKeysKeepsItsNameOnAnotherHostButItsCopyDoesNot`.

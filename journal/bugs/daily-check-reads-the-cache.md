# A store's daily check could read the kernel's cache, and not its disk

Status: fixed
Area: storage
Severity: minor

**Found** by an independent tester (a model), by reading. Damage beneath cached pages went unseen for as long as they stayed cached, which for a small store is until its machine restarts.
All three copies of a file could so have rotted, while the check passed daily. No such loss was shown, but a count of the blocks that were read showed none for a cached file.

**Fix** `Disk.CheckFile` drops the file from the cache, and then reads it. That puts it back, so a busy file is cold only for a moment.
Direct I/O would need aligned buffers, and not every file system has it. The kernel keeps a large cached block that reaches beyond the file, so a small file may still be read from memory on file systems that use those.
The check after a start still uses the cache, since the store counts as catching up until that ends.

**Test** `TestACheckReadsTheDiskAndNotTheKernelsCache`.

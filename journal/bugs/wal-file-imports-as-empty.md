# A file in WAL mode was imported without the commits in its -wal file

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model). The command refused that, but the API made an empty tenant.

**Cause** Until its first checkpoint, at 1,000 pages or a clean close, such a file is one page with no tables.

**Fix** The worker refuses a file in WAL mode that has never had a schema. After a checkpoint, the file is a sound older state, and no byte tells whether a log has more. Refusing every file in WAL mode was rejected: cleanly closed ones and Turso's downloads are common and whole, and the manual promised that they work. So that remainder is a limit, which the manual states.

**Test** `TestRefusalsNameTheCause`.

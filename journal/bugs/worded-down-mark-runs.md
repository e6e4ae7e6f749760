# A down half ran if its mark had words after it

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), with `-- Down (rollback)` in a file that opened with `-- Up`. Every tenant lost a table.

**Cause** Only the bare word was a mark, and any other comment was prose.

**Fix** In a file that a bare `-- Up` opens, SQL after a comment that begins with down, undo, rollback or revert is refused, even if a bare `-- Down` follows: the worker reads the file again without that. So is SQL after `/* Down */` `-- goose Down` or `-- migrate : down`, in any file. Play's `-- --- !Downs` is now a mark. Other wordings still pass for prose.

**Test** `TestUpRefusesWhatIsUnclear`.

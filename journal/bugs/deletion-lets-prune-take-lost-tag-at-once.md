# A deletion that is undone still costs the last copy of a tag with no end

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). After an old copy of storage, only the backup had the tag. Its tenant was deleted by mistake, and a prune took the tag before the tenant was undeleted.

**Cause.** The cluster told the backup `deleted` both during the retention and after it.

**Fix.** It says `ended` once the record has ended or has only its tags, and only that gives up such a tag. The copy stays for up to one retention longer.

**Test.** `TestNoPlainDeletionGivesUpATagThatStorageHasLost`.

# A legal hold turns a tag back into the deleted one that had its name

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model). A group's tag was deleted and made again. Under a hold, the name then read, exported and proved the deleted one.

**Cause.** One test decided both whether a row must stay and whether it has its name, and of two rows the earlier won.

**Fix.** A row is in force, held or ended, and [a name](../tag-names.md) means the one in force. The held one stays readable by its unique name.

`TestAHoldKeepsAnEndedTagButNotItsName` and `TestAReplacedTagsNameMeansItsReplacementUnderAHoldAndInABackup` show it.

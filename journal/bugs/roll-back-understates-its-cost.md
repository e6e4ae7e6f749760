# `roll-back` could say that it would undo no commits, and then undo many

Status: fixed
Area: migrations
Severity: wrong

**Found** by an independent tester (a model), by reading, and shown with a mock of the workers. The command asks for consent to undoing "up to N commits".
It counted a tenant whose writer was slow to answer as of its last checkpoint, and one that it couldn't look at as 0. Both were then restored all the same.

**Fix** Such a tenant is listed as unknown, and the question then gives no number. Refusing to go on would let one slow tenant block a rollback in an emergency.
If a restore fails, its error now has the txid that was seen just before, since the restore may have applied and that is where to look for the way back.

**Of the same kind,** it said nothing of a tenant that was held as `imported`, whose file may have the migration. It now names those.

**Tests** `TestARollBackGivesNoCountThatItCouldNotMake` and `TestARollBackNamesAnImportThatMayHaveTheMigration`, in `e2e`.

# A held tenant's copy forgot its doubt, and took a migration twice

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model). A tenant that was held as `imported` was backed up, and restored in a new cluster. The migrations were then added there. It took them all, and 500 cents became 50,000.

**Cause** A doubt about the first migration wrote no `(perhaps more)`. That counted on a file with no list being held, which is so only in a cluster that has migrations already.

**Fix** Every doubt writes the row, [as every certainty writes its own](export-keeps-overruled-list.md). So does a tenant of a cluster with no migrations, if its SQL has changed the list that it came with, or its doubt would be lost on the second hop.

**Test** `TestTheListOfACopySaysWhatTheCountDoes` and `TestACopysWordOnTheFirstStepHoldsWhereverItGoes` in `internal/worker/tenant/migrate`.

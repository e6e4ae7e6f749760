# AUTOINCREMENT gave an id twice after a schema statement that committed nothing

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), who was trying to break [the earlier fix](concurrent-reuses-autoincrement-id.md). A misspelt statement with a read-only token was enough.

**Cause** That fix ordered events by txid. But reservations can be forgotten with no commit, and a receipt can raise the txid while a row is still uncommitted.

**Fix** A reservation notes how often they have been forgotten. A row with an id of its own counts as committed only once the write turn is next found with nothing drafted.

**Test** `TestAutoincrementNeverGivesAnIDTwice`.

# An ordinary comment switched between a migration's halves

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), with `-- up` and `-- down` above two kinds of vote in a goose file. A row was never inserted, or the down half's `DELETE` ran.

**Cause** A bare word counted as a mark anywhere, any number of times, beside a tool's own marks too.

**Fix** A file has one kind of mark. Bare words count only in a file that no mark, name or journal ties to a tool, and only as one `Up` and one `Down`. Elsewhere, SQL after a bare `down` in the up half refuses the file.

Taking that word for prose, as goose would, was rejected. The command sends only the up half, without the tool's down mark, and the worker reads it again, so it couldn't tell a comment from a mistyped mark. A plain file with exactly `-- up` first and `-- down` later still reads as two halves, as the manual says.

**Test** `TestUpRefusesWhatIsUnclear`, `TestUpKeepsTheHalfThatApplies` and `TestBareWordsMarkNoHalfInAToolsFile`, in `internal/base/migrationfile`.

# A comment's line end changed quoted text

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), in a script and in a migration. With one CRLF after a comment, a quoted CRLF was stored as LF.

**Cause** One line end decided for the whole file.

**Fix** Quoted line ends become LF only if every line outside quotes ends in that way. The shell reads a stream, so it goes by the lines so far, and stops with an error if a later line shows that it converted wrongly.

**Test** `TestUpLeavesDataAlone` and `TestQuotedLineEndsAreDataInAScriptWithMixedOnes`.

**Review** An independent tester (a model) finds `TestUpLeavesDataAlone` rightly changed: the one altered case expected the bug, a CR in quotes turned to LF in a file with mixed line ends. Three cases were added.

# A fix that is sent over HTTP loses the CR in its quoted text

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. A fix whose lines ended in CRLF deleted the note with a bare LF, and kept the one that it named.

**Cause.** The worker read the SQL by the rule for files, in which CRLF stands for LF.

**Fix.** The worker refuses SQL whose quoted text that rule would change, and `paddock query` applies the rule before it sends a file.

**A wrong first fix** had the worker keep all SQL byte for byte. But the command of 0.4.0 sends a file as it is, so [its fixes deleted other rows](old-commands-crlf-fix-deletes-other-rows.md).

**Test.** `TestACRLFThatMayBeALineEndIsRefusedInQuotes`, `TestQuotedTextStaysByteForByte`, `TestACleanedFileSplitsAsTheFileReads` and `TestOurClientsRunAllThatTheyAreGivenOrFail`.

# A fix that is sent over HTTP loses the CR in its quoted text

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. A fix whose lines ended in CRLF deleted the note with a bare LF, and kept the one that it named.

**Cause.** The worker read the SQL by the rule for files, in which CRLF stands for LF.

**Fix.** The worker keeps the statements of queries and fixes byte for byte, and `paddock query` applies the rule for files before it sends them. The digest is still taken by that rule, since tenants have stored it. So two fixes with one key that differ only in line ends count as the same fix.

**Test.** `TestQuotedTextStaysByteForByte`, `TestACleanedFileSplitsAsTheFileReads` and `TestOurClientsRunAllThatTheyAreGivenOrFail`.

# An older command's fix from a CRLF file deletes other rows

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it, before any release had it. The command of 0.4.0 sent a newer worker a CRLF file with quoted text of several lines. The fix stored CRs, and deleted a row that it should have kept.

**Cause.** The first fix of [another bug](fix-drops-cr-in-quoted-text.md) moved the rule for a file's line ends from the worker to the command. Nothing in a request says whether its sender has applied that rule.

**Fix.** Where a file and a program's SQL would have different quoted text, the worker refuses, and says what to send. All other SQL has the statements and the digest that it had in 0.4.0, so a fix that is resumed after an upgrade gives all tenants the same values. The cost is that an older command needs such a file saved with LF.

**Test.** `TestACRLFThatMayBeALineEndIsRefusedInQuotes`.

# An indented command in the shell drops the next statement

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. After an indented `.schema`, the debit of a transfer never ran, the credit committed, and the shell exited with 0. `.exit 1` also exited with 0.

**Cause.** The splitter knew a command only in the first column, and otherwise gathered text up to a semicolon. The shell then saw the dot, and took the SQL for arguments, which it ignored.

**Fix.** A command begins wherever a statement could, and ends with its line. Each command refuses arguments that it has no use for, so SQL on its own line is not dropped either. `.exit` with anything but 0 is an error, and the shell exits with 1.

**The first fix was wrong in two ways,** as another tester (a model) found. It took a comment for arguments, so `.quit -- done` failed. And the shell committed a dump of D1's before it looked at `.exit 1`, or gave a short one no transaction. Now comments are skipped, and that dump is rolled back.

**Test.** `TestACommandEndsWithItsLineWhereverItBegins` and `TestOurClientsRunAllThatTheyAreGivenOrFail`.

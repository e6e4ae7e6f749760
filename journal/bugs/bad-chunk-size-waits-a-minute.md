# An oversized chunk size may get its 400 only after a minute

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it by reading. If the first chunk's size has 17 to 31 digits, fasthttp drops 16 and fails. `abortUnread` then reads the broken stream again,
where the other digits pass for a size. Nothing is applied. `Body.Read` (internal/base/httpconn/body.go) should keep returning its first error.

**Fix.** It does now.

**Test.** `TestABrokenBodyIsNotReadAgain`, which also showed the wait for the first time.

# The Go driver refuses a URL with a prefix

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it. `sql.Open` refused the URL of the gateway in the manual.

**Cause.** `parseSource` wanted the path to begin with `/db/`.

**Fix.** What precedes that stays in the URL of the worker.

**Test.** `TestADataSourceMayHaveAGatewaysPrefix`.

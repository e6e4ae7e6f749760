# Four small faults of the commands

Status: fixed
Area: operations
Severity: minor

An independent tester (a model) found them. The first three tests were seen to fail without their fixes. The finder saw the fourth command hang.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `paddock shell` ran nothing of a script whose lines end in CR alone, and exited 0 | A comment ends only at LF, as in SQLite, so the first one took all the rest | It is refused, with that cause | `TestLinesThatEndInCRAloneAreNeverSkipped` |
| `.schema` printed a view that doesn't load | The view ended in a comment, which took the semicolon | After SQL with `--` in it, the semicolon has its own line | `TestCommandLine` |
| `paddock verify` failed with "invalid port" | `PADDOCK_URL` listed several workers, as the other commands allow | It joins by the first | `TestVerifyTakesAListOfWorkers` |
| `paddock dev -- --tls-cert` neither started nor failed | It waited for its workers over plain HTTP | It is refused, and names the proxy | `TestMistakesInWorkersFlagsAreRefusedAtOnce` |

`paddock verify` still has no `--ca`. Go reads a private authority from `SSL_CERT_FILE`.

The check for CR first looked only at a script's first line, and then only between statements. Two later testers (models) got past each, and the second had a `DELETE` lose its `WHERE`. Now only a comment inside a `CREATE` may hold one.

# One statement in the shell made five audit events

Status: fixed
Area: access
Severity: minor

A model that tried Paddock as a new user found it.

## How it showed

With the admin token, `paddock shell acme 'SELECT 1'` left five events in the audit log, and three of them had no statement.

## Cause

Every request on a stream was recorded, also those that only open it, ask whether it is in a transaction, or close it. And the shell first ran a `SELECT 1` of its own, in order to fail before anything is typed.

## The fix

Such requests are now recorded only if they are refused. The rule goes by a request's type and not by its having no text, since one that runs stored SQL has none either.
The shell leaves out its own statement when the SQL is an argument. At a prompt, or with a script on standard input, it still makes that one event. Usage still counts each request.

`TestOneStatementInTheShellIsOneAuditEvent` shows it.

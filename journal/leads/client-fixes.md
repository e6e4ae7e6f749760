# Leads from the clients' fixes

A developer (a model) saw these while fixing other bugs. None was run.

- The backup commands still resend their PUTs. A late `PUT /v1/backup/latest` would put back an older time and schedule, which the status reports.
- Inside a `Tx`, a statement that makes SQLite end the transaction, such as a literal `COMMIT`, leaves the later ones to commit by themselves.
- The `ROLLBACK` after a refused statement has a baton that is marked as aborted, so it waits for a place in the client like any other call.
- The shell's prompt keeps a session whose baton was refused, as after an undelete. Each statement then says to start a new one.

# Leads in the SQL engine

From an independent tester (a model), who was trying to break the fixes of lost transactions and shared connections.

By reading, and untried:

- Compiling is now on the leash, and reads statistics from pages. A pause of storage there may count against `sql_time_ms`.

Two were no bugs. A rollback in `forfeit` gets no `Tick`, since a `ROLLBACK` is not `stoppable`. And the manual gives a stream with temporary tables its 5 minutes, whatever became of its transaction.

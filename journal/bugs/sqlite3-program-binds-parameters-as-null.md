# The `sqlite3` program binds every `.parameter` as NULL on a tenant

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). An `UPDATE` set an amount to NULL, and the program exited with 0.

**Cause.** The program asks `sqlite3_table_column_metadata` for its table of parameters, and takes the library's refusal for "no such table".

**Fix.** That refusal also fails the next statement, as does that of `sqlite3_db_config` for foreign keys or triggers. `.parameter` still doesn't work. `TestTheShellFailsWhereItWouldIgnoreAnError` shows it.

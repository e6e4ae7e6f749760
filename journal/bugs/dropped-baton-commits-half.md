# Half a transaction commits if the client drops its baton and carries on

Status: open

Developers (models) saw it while trying stock clients. `@tursodatabase/serverless` drops its baton after its own timeout or a broken connection, and the `libsql` npm
package sends a statement that was prepared outside the transaction on another stream. The statements that follow commit one by one.

The server can't fix it: such a statement has the same bytes as another client's autocommit, which must commit. The fix belongs in those clients.

No test shows it: the server can't tell such a statement from another client's, so no answer would be right.

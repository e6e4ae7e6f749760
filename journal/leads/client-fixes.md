# Leads from the clients' fixes

A developer (a model) saw these while fixing other bugs. None was run.

- The `ROLLBACK` after a refused statement has a baton that is marked as aborted, so it waits for a place in the client like any other call.
- The shell's prompt keeps a session whose baton was refused, as after an undelete. Each statement then says to start a new one.

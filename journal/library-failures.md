# How the SQLite library fails

## The problem

An independent tester (a model) used [the library](sqlite-library.md) as the manual says, and got a wrong result in every language. The server lost nothing. The library failed at moments when a file never would, and the frameworks carried on.
Our own tests had passed, since their applications gave up at the first error. `TestEachFrameworkBearsAFaultAtEachRequest` now strikes each request of a transaction in seven ways, with nested transactions and errors that are caught.

## Transactions

The library used to read its state from the baton, and pass on whatever the server said. It now keeps the transaction as the program has been told of it, in `transaction.c`, and brings the server into line before the next request.

| Question | Option | Outcome |
|---|---|---|
| An inner `ROLLBACK TO` of a lost transaction | Fail | Eloquent and Django then send no `COMMIT`, and Active Record takes a new connection |
| | **Succeed, and stay lost** | Chosen |
| After a failed `COMMIT` | Leave the transaction, as SQLite does after an I/O error | JDBC would commit each later statement, and a second `commit()` in Python would succeed |
| | **Fail all but `ROLLBACK` and `BEGIN`** | Chosen. SQLAlchemy sends only the second |
| The `ROLLBACK` after a `COMMIT` in doubt | Fail with `OUTCOME_UNKNOWN` too | By its source, Django then opens a new connection, whose error would replace it |
| | **Succeed, and tell the server when it can be reached** | Chosen. So a failed request in a transaction no longer ends the connection |

Wrong guesses: that a lost transaction's baton always begins with `!`, which only one that answers in the writer's place sets; and that JDBC sends its `begin immediate;` through `sqlite3_exec`. The new test found the second.

Two versions of `engine_for` tried to cope with a `BEGIN IMMEDIATE` that fails, and each let part of a transaction commit. So the rule is now that what a framework sends to set up or clean up can't fail, and the next statement fails in its place.
That covers a plain `BEGIN`, even on a connection that has ended, a `ROLLBACK` on one that hasn't, and the PRAGMAs that restore foreign keys. A program that wants the write turn from such a `BEGIN` declares that, with `begin=immediate`.

## Columns

`sqlite3_column_count` can't fail, and Ruby's driver and Java's remember what it says. Only a failed prepare keeps such a statement out of their caches.

To describe every query as it is prepared would double the round trips of PHP, which caches no statement. To describe only once a driver has been seen to ask would leave its first statement exposed.
So the library describes at once until the process has stepped a statement with parameters without ever having asked. If it is asked after all, and the description fails, that statement never runs. So a wrong belief about the driver can cost an error, but no wrong row.
A process of Python or PHP pays one round trip for each query up to its first statement with parameters. The `sqlite3` program pays one for each query that it hasn't met before.

## Results

| Option | Outcome |
|---|---|
| Stream, and after a failure run the query again and compare the rows so far | Not built. It fails whenever the data has changed, and PHP would miss that too |
| Take the result whole only in PHP | Any loop of the form `while (sqlite3_step(s) == SQLITE_ROW)` has the same fault |
| Take it whole, unless an option says to stream | Built, and deleted. It kept all the code for late failures, where a full disk then gave a wrong row. `LIMIT` and `TMPDIR` serve the programs that would have used it |
| **Take it whole** | Chosen. It also survives a failover. By [the earlier figures](sqlite-library.md#large-results), the first row of a gigabyte comes after 8 s in place of 0.1, and it needs that much temporary disk |

## Waiting

The library can't tell whether another thread is able to run. Which thread last used a connection says nothing either, since pools pass them on.
So while a connection of the process has written and holds the turn, the others wait as SQLite would, by their `busy_timeout`. The server sees nobody waiting, and so leaves the holder alone.
Once that holder has ended, they all join the server's queue, so none starves. Concurrent transactions hold no turn, and so wait for nothing.

A lock for each tenant in Ruby's helper would have mended only Ruby, and would make its readers wait.

That rule alone had two faults:

- A `BEGIN IMMEDIATE` failed behind a long transaction, where 0.6.0 had queued, and the `engine_for` of 0.6.0 then went on with no transaction. So a `BEGIN` that would wait for 5 s, as Python's does, goes to the server at once. To let it succeed and fail its first statement would have told the program of a lock that it lacked.
- Two Ruby processes could each wait for a turn that the other held. To refuse every write while the process has any turn would fail writes to idle tenants. So such a write is sent with a patience of 250 ms. That bounds the wait for its commit too, so a send in doubt is repeated with the usual patience.

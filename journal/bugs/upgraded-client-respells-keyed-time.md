# A keyed call with a time gets `KEY_REUSED` when the upgraded Go client repeats it

Status: fixed
Area: clients
Severity: refusal

Found by an independent tester (a model), following the changelog from 0.2.0. Nothing was lost or doubled.

**Promise** [The Go client](../../docs/applications/go-client.md): a call under `WithKey` may be repeated for 24 hours, from any process, and gets its first answer. The changelog's notes on times name no exception.

**Steps**

1. With 0.2.0's client, run `db.Exec(client.WithKey(ctx, "k"), "INSERT INTO t VALUES (?)", time.Unix(1700000000, 0).UTC())`.
2. Upgrade the cluster, rebuild the program with this client, and run it again.

It gets `KEY_REUSED`, though the row is there. Two runs of two. A job that is retried across the deployment can take that for "not applied", as the manual's table says, and
send it under a new key, as the table of codes advises.

**Control** 0.2.0's client gets its first answer from the upgraded cluster. So does this client for `Exec`, `Query`, `Batch`, `Script` and `Transact` with no time.

**Cause** A key stands for a body, and `spellTime` (client/time.go) now writes the time in UTC with nine digits.

**Fix** After `KEY_REUSED` for a call with a time, the client asks once more, with its times as 0.2.0 spelled them (client/repeat.go). If that is the key's body, it gets the first answer, and otherwise `KEY_REUSED` again.

That send must never run, or a key that expired between the two would store a time that doesn't sort. So it has a stamp in the year 9999. Every writer since 0.2.0 finds a receipt whatever the stamp, and refuses to run one so far ahead.

| Option | Why not |
|---|---|
| The writer hashes times in one spelling | It sees only text, so different strings would pass for one body. And 0.2.0's receipts have only the hash of the bytes |
| The client says which hash its call has, that of 0.2.0's body | A lasting addition to the interface, and a second encoding of every such call. One instant in two zones would again be two calls, for good |

**Not covered** The other way round. If the rebuilt program sends a call first, and one that still has 0.2.0's client repeats it, that gets `KEY_REUSED`. No change to this client reaches that program, and only the second option would have served it.
The changelog has the step: don't hand a rebuilt program's retries to an earlier one.

**Cost** A second round trip for a call with a time whose key really is reused.

**Tests** `TestTheGoClientRepeatsAKeyedCallWithATimeThatAnEarlierClientSent` in `e2e` has 0.2.0's bodies for `Exec`, `Query`, `Batch` and `Cursor`. `TestAnEarlierSpellingOfATimeIsSentOnlyToFindItsAnswer` checks the stamp.
By hand, a program that was built with the real 0.2.0's client and then with this one got the same answers to all four, and left the same rows.

**Removed after 0.3.0** The second request served only programs that were rebuilt from 0.2.0's client within a key's 24 hours, so it went, with its tests. Such a repeat gets `KEY_REUSED`, and never applies twice.

# A keyed call with a time gets `KEY_REUSED` when the upgraded Go client repeats it

Status: open

Found by an independent tester (a model), following the changelog from 0.2.0. Nothing was lost or doubled.

**Promise** [The Go client](../../docs/go-client.md): a call under `WithKey` may be repeated for 24 hours, from any process, and gets its first answer. The changelog's notes on times name no exception.

**Steps**

1. With 0.2.0's client, run `db.Exec(client.WithKey(ctx, "k"), "INSERT INTO t VALUES (?)", time.Unix(1700000000, 0).UTC())`.
2. Upgrade the cluster, rebuild the program with this client, and run it again.

It gets `KEY_REUSED`, though the row is there. Two runs of two. A job that is retried across the deployment can take that for "not applied", as the manual's table says, and
send it under a new key, as the table of codes advises.

**Control** 0.2.0's client gets its first answer from the upgraded cluster. So does this client for `Exec`, `Query`, `Batch`, `Script` and `Transact` with no time.

**Cause** A key stands for a body, and `spellTime` (client/time.go) now writes the time in UTC with nine digits.

**A right result** The changelog says so: for a day after the rebuild, `KEY_REUSED` for a call with a `time.Time` may mean that the earlier program applied it.

The expected failure [`upgraded_client_respells_keyed_time.py`](../../openbugs/cases/upgraded_client_respells_keyed_time.py) shows it. It first sends the bytes that 0.2.0's client was seen to send for the same program.

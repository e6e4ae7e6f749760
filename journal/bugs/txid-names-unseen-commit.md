# In a transaction, `Paddock-Txid` names a commit that the read doesn't reflect

Status: open

Found by an independent tester (a model), from [an earlier lead](../leads/history.md). docs/api.md calls the header "the tenant's last commit that the
answer reflects", and docs/data.md offers it as the point for a fork, an export or a restore.

## Steps

1. On one stream, send `BEGIN TRANSACTION READONLY` and a query. The tenant is at txid 1, with `v = 1`.
2. On another, commit `UPDATE t SET v = 2`.
3. On the first, send `SELECT v FROM t`. It rightly gets 1, with `Paddock-Txid: 2`.
4. Fork at txid 2. The fork has `v = 2`.

So a report that keeps its last header, to reproduce its figures later, gets other figures. In the control, without step 2, the header is 1 and the fork agrees.
Reads outside a transaction agreed with their forks in [every recorded history](../leads/histories-at-size.md).

## Cause

`startExposure` (internal/worker/engine/basis.go) starts from the tenant's latest txid, and `attach` lowers that only when it takes a new snapshot.
That keeps the header from ever going down, and no header can keep both promises here.

## A right result

The manual says that in a transaction, and in a repeated answer, the header may be later than what the answer shows, and how to get the snapshot's own txid.

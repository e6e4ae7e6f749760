# After `restore-cluster`, revoking doesn't end some tokens that were issued after the snapshot

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A tenant's token ends on expiry, revocation, its key's retirement or deletion. A revocation holds everywhere once it returns.
- `restore-cluster` restores everything, at any size and on either storage, and can be rerun. Tokens work as at the snapshot, but old admin tokens end.

## How it showed

After a snapshot, the old cluster revokes acme's tokens and issues a new one. It also rotates its key, and issues a token for globex. A new cluster is restored. There `DELETE /v1/tenants/acme/tokens` returns 204, and acme's token still writes. Then the key is rotated and every earlier one retired, and globex's token still writes. Seen in 3 of 3 runs. In the control the old cluster neither revokes nor rotates, and both tokens end.

## Cause

Epochs and key numbers go back to the snapshot's, and are used again. internal/worker/tenant/authorize.go accepts any epoch at or above the tenant's, and a revocation adds only 1 (tenant/admin.go). internal/cluster/token/ring.go accepts any key at or above the signing one, and a rotation derives the same key again. admin/rebuild.go jumps only the admin token's number.

## A right result

A revocation, or the retirement of all earlier keys, ends every token issued before it, by the lost cluster too.

## The fix

A revocation draws the tenant's epoch at random, and a token must have exactly that one. A restored cluster signs with a key whose number jumps at random. A key above the signing one is no longer
taken on trust: the worker asks storage, as for a newer admin token.

The cost: a worker that has missed a rotation, and has no storage, answers the new key's tokens with 503.

`TestARestoredClusterTakesOnlyTheTokensThatItWasToldToKeep` and `TestTokensAndLimits` show it.

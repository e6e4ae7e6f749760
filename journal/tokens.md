# Tokens and their keys

## The problem

Every request is authenticated, by whichever of 1,000 workers gets it, for any of millions of tenants, with the
coordinators perhaps down. Tokens must be revocable, must not outlive their tenant, and must cost next to nothing.

## What a token is

| Option | Why not, or why |
|---|---|
| A random string, with its hash in the tenant's head | The receiving worker can check nothing, so anybody could make it wake any tenant. And the path would have to name the tenant, which one stock client drops |
| A JWT with an HMAC | Cheap enough to need no cache. But whatever can check a token can also make one, which rules out checking at a gateway later |
| **A JWT signed with Ed25519** | What libSQL's own server uses. Too slow to check on each request |

`go test -bench Check ./internal/cluster/token`, once, on one core of a busy EPYC machine:

| | Time |
|---|---|
| Deriving the key, parsing the token and checking its signature | 88 µs |
| Finding its SHA-256 among those already checked | 0.26 µs |

The first is nearly half of what a whole commit may cost, so each worker keeps up to 262,144 checked tokens, and forgets at random.
The cache holds only the fact that the signature was good. Expiry and the key's retirement are looked at on every request,
so nothing ever has to be removed from it. A token that fails isn't cached.

A failover brings thousands of tokens that a worker hasn't seen. Ed25519 gives a message only one signature, and every worker has the key, so it signs the token again and compares.
That takes 31 µs where verifying took 68. The tokens are the same, and a gateway could still verify them with the public key.

The check is split in two. The receiving worker knows that the token is genuine, and for which name. Only the writer knows
the tenant's id and revocation epoch, since they are in the head, so it compares those. Revoking is then one publish, with
nothing to broadcast, and holds on every worker as soon as it returns.

## Where the keys live

| Option | Against |
|---|---|
| A key file on each worker | Rotating means copying files to 1,000 machines |
| Private keys in the cluster record | Whoever can read the bucket can make tokens |
| **Derived from the cluster's secret and a number** | Rotation doesn't help once the secret has leaked |

We accept that last cost, because the secret already lets its holder join as a node. The record then holds only numbers:
the signing key's, those of older keys that still count, and the admin token's generation. Two things fall out of it.

- A worker that hasn't yet heard of key 5 can still check a token signed with it, so a rotation has no window of errors.
- If the answer to a rotation of the admin token is lost, nobody is locked out: `paddock admin-token --generation N` derives
  it again. With a random token and a stored hash, one dropped connection would have cost the cluster its administrator.

## Tokens that are slow to check

Only a genuine admin token of a later generation makes a worker read storage. That read had no time limit. On a shared connection
it held up every other call, and a token of a generation that never comes was a read for each request.

| Option | Against |
|---|---|
| Refuse it until the record's announcement arrives | The call that follows a rotation would fail on any worker that is a moment behind |
| Remember for a while that it was refused | A token printed just before its rotation would be refused after it |
| Check every token that isn't cached on a goroutine of its own | One connection's forged tokens could take every core. Now each costs its own connection 88 µs, less than a commit |
| **Only that token waits, for 500 ms at most, on a goroutine of its own. Reads are shared, and 100 ms apart** | With slow storage, such a request gets 503. The read goes on, so a retry succeeds |

## A wrong guess

Accepting a later number unseen is right for keys, and would be wrong for the admin token. An operator who once printed
generation 1000 would hold a token that survives every rotation. A worker that meets a later generation reads the record
again, and accepts only the exact one.

## A revocation that passed a waiting write

A revocation or a change of limits takes no write turn, so that an open transaction can't hold it up. A request was checked when it arrived. So a
write that waited for its turn could commit after the revocation had been answered, and after a read had shown that. The checker met it with limits,
about once in 1,500 episodes under load; earlier runs had seldom had a queue on an episode's tenant.

Checking again when the request gets its turn would only narrow the gap, since its SQL takes time too. Taking the turn would close it for writes, but not
for reads, and would let a stolen token delay its own revocation. So the check is repeated under the lock that orders the log, and before each part of an answer
that has no record. It compares two pointers unless the settings have changed.

## Named tokens

One admin token did sign-ups and deletions alike. Scopes inside a signed token would need no look-up, but couldn't be revoked one at a time. So a named token is only a random id with a MAC, and its
name and scopes are in the cluster record, which every worker has. One that a worker doesn't know takes the slow path above, so a new token works at once everywhere. A route has no scope unless
a table gives it one, so a new call is the admin token's alone until someone decides otherwise.

## The audit log

| Where | Against |
|---|---|
| Each worker's disk, gathered when read | A lost or emptied worker takes its part along, and a reader needs every worker up |
| A tenant of Paddock's own | One writer for the whole fleet, with receipts and replication for each refusal of a forged token |
| **Files in storage, one a second for each worker that has events** | Until then they must wait [on the worker's disk](bugs/crash-loses-audit-events.md) |

The files lie beneath a tombstone for each hour, so the janitor expires them with no code of its own. Statements are stored without their literals. Otherwise the log would keep, for 400 days, rows that a purge had erased.

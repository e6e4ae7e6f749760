# Names that are used again, and administration that applies once

The lease protocol keeps one tenant's history straight. It says nothing of a *name*, which outlives its tenants, or of
changes that live in the head and not in the log. Three wrong answers of that kind were known, and were first only written
down in the guarantees. Closing them, and a checker that learned to reuse names and revoke tokens, turned up more.

## SQL with the admin token reached a later tenant

A tenant's token holds its id. The admin token names none, so a late or resent attempt ran on whoever had the name.

| Option | Cost | Verdict |
|---|---|---|
| Read the head for its id, as restores and deletes do | A storage call a request, and no admin SQL while storage is down | No |
| Keep the id with the route, and have a writer refuse a request without one | A second hop whenever a worker has no route. With 300 workers and 40,000 tenants there are 12 million pairs to learn | No |
| Start a new tenant's receipts with a horizon at its time of creation | None | It trusts two clocks |
| The head keeps `born`, the lease that created the tenant. A request carries a lease that was known before any attempt could run | A byte or two in each. A second hop only for a name that was used before | Chosen |

None was built but the last. Lease numbers already rise across a name's tenants, and every route has one. A tenant born under lease 1
had no predecessor, so it takes any request. Another takes only those that have seen a lease *after* its birth: a move
announces the next number before it is claimed, and a later creation may claim that very number.

A refused request is sent again with the new lease, unless an attempt is in doubt. Then it gets 504. So a request that is still
waiting may run on the new tenant, as it could had it been slow on its way from the client.

## A fork was made twice

The source's receipt comes after the fork, so a writer that died in between left no trace but the fork, and a delete removed
that. Now the receiving worker reads the new name's promised number first, and no attempt creates anything over a tombstone
born later. That also replaced the check that stopped a deposed writer's fork.

Plain creation had the same hole, which nobody had noticed: a refused `Publish` that had won, a delete, and the retry brought
the tenant back under the same id.

## Answers from a head that was only read

`show`, `sleep`, a new token and a create's 409 now publish the head again before they answer (S3). If somebody has claimed
a cold head, they wait a second and then claim it themselves: claiming at once would let a polling `show` undo every open.
A claimed head with members can't be settled by an outsider, so its writer must answer, or the call gets 503.

Having each tenant's first writer settle the cold head before it opens would have spared that last case. It costs a storage
call in each first open and a change to the model, so it wasn't built.

This makes the calls linearizable, and no more. A create that got 504 may take effect after a 404, just as a write may.

## A revocation applied twice

Settings were published first, and the receipt was logged after. A move in between ran the request again, which killed
tokens made meanwhile. A comment said that the operation "must bear" a second run, and it couldn't.

A wrong guess came first. Reading the code had shown only that a token might take its epoch from a head that then lost, and
the fix for that put the lease number into the epoch. It left the second run alone, which `paddock verify` found within minutes.
Now the settings and the receipt are one log record. The log may then be ahead of the head, so an open tenant's writer
gives a new token its epoch, and the first fix is gone.

## Rival creations undid each other

A create with data takes about eight storage calls under one claim, and whoever lost a claim made the next at once. On a busy
machine, three forks to one name kept that up for 16 s, and starved a request for the name. The errors named a store that was
down, which had nothing to do with it: it was only the last to be tried. With 200 ms a call and eight rivals, nobody won in 19 runs of 20.

Now a creation waits while another seems to be at work, for up to 3 s, and claims only the number after the state that it saw.
A first version still failed every run. `storage.Update` settles the old tombstone before it publishes, and for that one call
the name looked free. Creation now makes its own claim and publish, and 300 runs of 300 have one winner.

## Also found

| What happened | Why | Found by |
|---|---|---|
| 404 just after a create's 201, and a delete that answered 204 and deleted nothing | The request joined a look at storage that had begun before the create. It now looks twice | `paddock verify` |
| A write that waited behind a restore ran on the old schema, and the migration then converted it again | Requests looked for migrations before they queued. They now look again in their turn | Reading |
| `tenant delete x/../acme` deleted `acme`, and `tenant revoke ''` a tenant named `tokens` | The HTTP library decodes and cleans a path before anyone sees it | Trying odd names |
| With `PADDOCK_URL` set, `--cluster DIR` acted on the other cluster | Variables filled in flags one by one | Reading |
| Adding three `store` hosts to a plan gave the first group's names to the empty hosts | Marking any host unmarks the first three | Following the manual |
| A move, an import or a migration hung for as long as a partition lasted | They "take as long as their data needs", which excused waits that had nothing to do with data | `paddock verify` |

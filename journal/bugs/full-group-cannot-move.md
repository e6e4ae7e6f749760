# Adding a group, the remedy for full stores, trips over files that only one store took

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A new group takes an even share while commits go on, even if a store fails. A group that shares a failure domain is refused.
- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.

## How it showed

s0 and s1 are full, and s2 has room. Tenants commit for 70 s while their checkpoints fail. Nothing is killed or cut. After `add-stores` the mover fails twice a second with "no such file in storage". In 5 runs of 5 it hadn't finished after 30 s: three had moved no slot when they ended, and two got through by luck in 38 and 45 s. In one the failures came under the seal, and a sleeping tenant was out of reach for 20 s. With no failed checkpoints the move takes 2 s. With only 60 to 120 such files it was a matter of luck.

## Cause

Each failed upload leaves its file on s2 alone. A listing that includes s2 names it. The fetch ends once two stores lack it (internal/store/hedge.go), and `copyFile` takes that as a failure of the batch (internal/store/mover.go).

## The fix

The mover has a call of its own for a file, which only a store that has caught up answers with "missing". Two such answers mean what a listing from
those two would: the file was never confirmed. The mover skips it. Otherwise it goes on to the store that has it.

Skipping on any two answers would have been wrong: an emptied store and one that lags can both lack a confirmed file. Always fetching from the store that listed it
would stop a move at a stray file that is damaged. The call is new, so that a store of 0.2.0 refuses it, and a move waits for the upgrade.

`TestAMoveGetsPastFilesThatOnlyOneStoreTook` shows it.

# The loss of two stores can't be accepted if no worker has its directory

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it. The roster of stores' directories brought it in: 0.2.0 recovers. It breaks this promise: each disaster loses only what its
row of the table says, which for two stores of a group is what the third hadn't received.

## How it showed

1. Commit to a tenant, and put it to sleep.
2. Stop every node. Empty the directories of two stores and of the workers.
3. Start them all, and run `paddock accept-loss --stores`, as the stores' logs ask.

No worker ever listens, so neither that command nor the status can be run. The third store has all the data, and nothing can reach it. The control keeps one worker's directory.

## Cause

The consent goes through a worker's API. A worker with no cached record waits for storage before it listens (`Records.firstRead`), and storage waits for the consent.
A worker whose `cluster/mark` is missing drops its cached record, so the same holds at the first start after an upgrade, and for an operator who deletes the marks first.

The table of disasters in docs/operating/operate.md also still says only "Start both empty. They copy from the third".

## The fix

A store takes the consent itself: `paddock store --accept-loss=CODE`. A store that waits logs the code, a hash of the new directories and of their seats' versions.
A plain switch would have stayed in a unit file, and accepted the next loss too. Having workers listen without a record was no way out: they could check no token.

The first fix had been tried with workers that restarted, but only on their own directories. The tester's script knew only the API, and its `recovered` now restarts a store with the logged code.

`TestAStoreTakesConsentToOneLossAtItsStart` shows it.

The tester agrees with that change to the script. It also found that a wrong code accepts nothing, and that a code left in place covers no second loss, of the same two stores or of others.

# `accept-loss --stores` says that no group was waiting, while one waits

Status: fixed
Area: operations
Severity: wrong

A developer (a model) found it when `TestConsentLetsAGroupGoOnAndCoversNoLaterLoss` failed once on starved cores. Nothing was lost: the group went on waiting, and the status said so.

**Cause** There were two ways, and the log of that run doesn't say which it took. The call asked the stores who waits with the status's patience of 0.5 s, so a slow store passed for one that doesn't.
And a store that has just missed a peer's report can't take the consent. It answered with an empty list, which the call took for success.

**Fix** The call gives each store the 2 s that its peers give it. If a store said that it waits and then accepts nothing, the call gets 504, which tells the operator to look at the status and try again.
`TestConsentIsNeverSaidToBeNeedlessWhileAGroupWaits` shows both, with scripted stores. It was not repeated on real processes.

**Cost** With a silent store the call takes up to 3 s longer. A group whose stores are all silent for 2 s still counts as down, and not as waiting.

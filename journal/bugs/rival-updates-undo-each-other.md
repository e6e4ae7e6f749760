# On slow storage, rival changes of one head undo each other for as long as they last

Status: fixed
Area: storage
Severity: outage

**Found by** a developer, who ran the trials on cores that were also compiling. `TestEveryFaultOnEveryRole` failed for a store and for a coordinator. Nothing was lost.

**How it showed** Right after a tenant's deletion, four undeletes all got 503 after 9 s, again and again, and so did SQL for the name, which should have got 404.
In the same run a migration's status got 503, since the cluster record couldn't be changed: "storage has promised a later lease".

**Cause** `storage.Update` claims a name and then publishes. When it was refused, it claimed again after a pause of at most a second, whatever others were doing, and that undid whoever was between the two steps.
Once those took a few hundred milliseconds, four rivals kept each other from ever finishing. Every undelete updates the name if no janitor has made the deletion's record yet, and it went on trying after another had made it.
A request for the name waits for each new claim to get its head, so it starved too. That is the part of [the rival undeletes](rival-undeletes-undo-each-other.md) that wasn't explained.

**The fix**

- An update that has lost once waits until the latest claim has its head, or has had its turn of about 1 to 3 s. Those who waited then try the same number, so the losers undo nothing.
- Callers that looked first whether a claim was needed now look before each try, through `UpdateUnless`.
- An update of a tombstone published twice, and looked finished in between. It now publishes once.

**Tests** `TestRivalUpdatesTakeTurnsOnSlowStorage` failed in 50 runs of 50, and `TestOneOfRivalUndeletesWinsRightAfterTheDeletion` in 42. `TestAnUpdateOutwaitsARivalThatHasDied` covers the wait's end.

**Cost** An update that loses to a rival who then dies waits out that turn. One with no rival makes the same calls as before, or one fewer.

**Wrong guess** That workers who only read the cluster record kept it contested, since they claim it after waiting 0.3 s for a head. Four busy readers delayed a lone update by under half a second.

**Left** A migration's status gives that update 9 s after its own count, so it was refused only after 10.6 s. A shared deadline could leave a large fleet no time for the update at all.

# After an old copy of storage, the next rotation brought back a retired key

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** Key 1 was made and retired after the copy. After the recovery its leaked token got 401, until the next `key rotate`, however much later.

**Cause.** A key is derived from its number, and a rotation counted upwards.

**Fix.** The next key's number is drawn at random, as an admin token's generation is. The tester's script retires "key 1", so it needed the id that the rotation prints.

**Test.** The end-to-end test of `key rotate` requires such an id.

**Our first fix let `key retire 1` succeed and end nothing,** as a second independent tester (a model) showed: any lower number counted as retired already. The ring now remembers its last 64 retired keys, and any other id gets 404. `TestOnlyAKeyThatThereWasCanBeRetired` shows that.

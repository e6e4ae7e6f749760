# An accepted loss silently takes commits from a group's tag that isn't sealed

Status: fixed
Area: tenants
Severity: wrong

**Found** by a reviewer of the manual (a model). The guarantees admitted it. The tag was then sealed and signed with earlier content, and a tag that the record had lost vanished with no word.

**Cause.** A pending tag is only a time, and nothing connected a loss with it.

**Fix.** Before `accept-loss` or `node remove --accept-loss` lets a tenant go on, the record notes that it lacks each unsealed tag that is later than its last checkpoint. Reading that is refused until the operator names a txid. The status names the tags that a record has lost by going back.
If storage itself goes back to a moment at which a tag was pending, an open tenant that doesn't wait can still seal it with earlier content. The guarantees say so, and a backup keeps the copy that had the first seal.

`TestATagSaysThatAnAcceptedLossMayHaveTakenCommitsFromIt` shows it.

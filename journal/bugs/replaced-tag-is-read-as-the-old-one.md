# A group's tag that was deleted and made again is read as the old one

Status: fixed
Area: backups
Severity: wrong

An independent reviewer (a model) found it by reading. No release had it.

**Cause.** A worker looked for a group's tag in the cluster record that it had, and read storage only if the name was missing there. One that missed the announcement of a change would serve a deleted tag, or its namesake's old content, until its next poll, for up to 10 s.

**Fix.** Each read of a tag first reads the record, as it already read the tenant's head. Requests that arrive together share that read.

**Test.** `TestAnOpenTagIsFoundAgainAfterAChangeThatWasNotAnnounced`. It wasn't shown on the real program.

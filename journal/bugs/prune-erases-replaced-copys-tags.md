# A prune erases the tags of a tenant whose head has vanished

Status: fixed
Area: backups
Severity: loss

**Found** by the developer (a model) who wrote [the rules of keeping](../who-may-destroy.md). A bucket lost a head, and `backup restore` replaced the tenant. No loss was ever accepted, so a prune took the copy that had its ten-year tag.

**Cause.** The prune looked for last copies only after a loss that the record knew of.

**Fix.** It asks the cluster about each copy that has tags which later ones lack. One of which storage has no trace stays.

`TestAPruneSparesTheTagsOfACopyThatWasReplacedAfterItsHeadVanished` shows it.

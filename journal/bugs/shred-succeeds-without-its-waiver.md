# With damaged waivers, a shred reports success and never reaches the keys' backup

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model). After an accepted loss, one bit of `heads/.waivers.acme` flipped. The shred succeeded, and the tenant's tag could still be exported after runs and a prune.

**Cause.** An earlier fix let a purge go on without its waiver, since a backup then only keeps more. A shred promises that the backup doesn't.

**Fix.** A shred is refused while that head is unreadable, and says to put it back or delete it. A purge still goes on.

**Test.** `TestAShredIsRefusedWhileItsWaiversAreDamaged`.

# A mover that was paused leaves a file on one store

Status: fixed
Area: storage
Severity: minor

An independent tester (a model) found it by reading. We showed the last step with real stores, and didn't stage the whole sequence.

**How it shows.** A mover is paused after it has copied a batch. A file is deleted, so its peers drop their copies, and the first group is then put back to having that file. The mover wakes, seals the batch,
and skips the file as already copied. It is then on one store of the new group.

**Fix.** What a mover knows of its peers' copies holds only until the source goes back, and for that the source's stores must restart. So it looks again under the seal if any of them has.
To look again in every batch would make each seal longer by a listing, and by 2 s if a peer's disk hangs.

`TestAMoverCountsOnNoCopyThatItSawBeforeTheSourceRestarted` shows it.

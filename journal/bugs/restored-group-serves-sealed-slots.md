# A later group that is put back to before a seal serves those slots for a moment

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) suspected it from reading. It showed in 6 runs of 6 with stores that were asked without pause.

**How it shows.** A later group is giving slots to a newer one, and is put back to a copy from before their seal. As it starts, it answers calls about those slots until its mover has brought the seal again.
A mover that had read their heads under the seal would go on to open them at the new group, without whatever the copy took in that moment.

**Cause.** A start [checks that its group is no old copy](old-group-passes-after-move.md), and serves once that has passed. A missing seal doesn't prove a copy, since a group may simply not have been told yet. So the check passed, and the seal came a step later.

**Fix.** A start gets no verdict while the first group has a seal that its own group lacks. The mover brings the seal, and the next check passes. No consent is needed.

`TestACopyOfAGroupFromBeforeASealNeverServesThoseSlots` shows it.

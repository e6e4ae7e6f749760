# One feed of one long text took a worker of 512 MB to 1.2 GB

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), who updated a text of 30 MB of control characters.

**Cause** The feed built each event in one growing buffer. JSON takes six bytes for such a character, and the event has the row twice.

**Fix** Long values are encoded in pieces, and an event leaves in parts of about 64 KiB. Its bytes are the same. The worker now peaks at 381 MB.
A failure in the midst of such an event cuts the connection, since no error's event can follow half a line.

**Test** `TestALongRowIsSentInParts`.

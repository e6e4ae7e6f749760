# nginx closes an idle WebSocket just as its next call is sent

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it. About half of the calls of a job that ran once a minute failed with code 1006.

**Cause.** Only sockets with open streams were pinged, and nginx cuts a connection after 60 s of silence.

**Fix.** Any other socket gets an unsolicited pong after 20 to 40 s of silence. A ping was the first idea, but its reply would hide from the listener that the client is idle, and so may give up its room. It costs a timer for each socket, and two bytes each time.

**Test.** `TestAnIdleSocketIsNeverSilentForLong`.

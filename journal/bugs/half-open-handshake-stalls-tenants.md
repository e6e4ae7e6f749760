# A few seconds of connection resets stalled tenants for 30 s after the fault

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it, in recorded histories. Nothing was lost.

**How it showed** For 3 s, a tenth of one worker's packets got a TCP reset that only their sender saw, as from a firewall that has lost its state. For up to 29 s after that, some tenants got 503, through healthy workers too.

**Cause** A dialler whose first TLS message has been acknowledged only reads. If the other end's socket dies unseen, nothing tells it: `TCP_USER_TIMEOUT` needs unacknowledged data, and keep-alives were off.
So the dial lasted the handshake's 30 s, and no second one began. That time is long [on purpose](../transport.md), since giving up on an overloaded peer adds to its load.

**Fix** The dialler's kernel sends keep-alives each second, until the handshake ends. A busy or paused peer's kernel answers them, so it still has its 30 s.
The finder's case had shown within three bursts in each of three runs. Now 16 bursts fail no request, and the cluster is redundant within 5.3 s.

**Cost** Two system calls or a few more for each dial, and a packet a second while a handshake waits.

**Test** `TestADialEndsWhenItsOtherEndVanishesInTheHandshake`, which fails without the fix.

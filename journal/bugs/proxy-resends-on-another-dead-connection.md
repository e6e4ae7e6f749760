# The proxy resends a cursor on a second dead connection

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found this gap in [an earlier fix](dead-connection-hangs-proxy-request.md). After long cursors, a firewall forgot the proxy's connections. Each cursor of the next 10 s got 504 after 11 to 13 s.

**Cause** That fix counted on idle connections dying within 5 s too. One that had last carried a streamed answer kept the kernel's longer limit, so the resend took it.

**The fix** A timeout closes the idle connections. Restoring each one's limit would have left the same race at the end of those 5 s.

**Test** `TestAResendAfterATimeoutTakesANewConnection`.

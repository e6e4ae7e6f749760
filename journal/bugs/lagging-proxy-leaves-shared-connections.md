# A proxy that lags leaves its shared connections, and so goes on lagging

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model). With 8,192 stock clients and the cores full, [goodput was 41 to 45% of the peak](../storms.md#ten-times-the-peak-with-the-cores-full).

**Cause** A shared connection gets no new calls once it has been silent for 250 ms. A proxy that was that far behind with reading took all of them for silent. It then sent each request over HTTP, at three times the cost, which kept it behind.

**Fix** Silence counts from when something was really written, and not while bytes wait unread.

**Test** `TestAnAnswerThatIsOnlyUnreadIsNoSilence` in `internal/base/duplex`.

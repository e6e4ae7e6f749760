# Slow SQL hangs when a proxy reaches the workers through nginx

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it. SQL of two seconds got `OUTCOME_UNKNOWN` after 62 s.

**Cause.** The proxy asks for progress in the header `Connection`, which gateways should drop. The manual's nginx passes it on for WebSockets, and then took the 102 for the answer.

**Fix.** A request with a gateway's header gets no interim responses. The example sets `X-Forwarded-Proto`, so users' copies of it work unchanged, which a new example alone would not have achieved. A gateway that passes on `Connection` and adds no such header can't be recognised, and the manual now asks for one.

**Test.** `TestNoProgressIsReportedThroughAGateway`.

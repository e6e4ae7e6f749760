# A caching gateway or a slow link got administrative calls refused for their deadlines

Status: fixed
Area: clients
Severity: refusal

**Found by** independent testers (models), who reviewed [the deadlines](gateway-delivers-abandoned-call.md). No release had it.

**How it showed.** Behind an nginx that caches every 200, each call that changes something failed with "arrived after its deadline" until the cache expired. And `paddock migrate add` failed over a link on which it took 12 s, though deadlines grow to 20 s.

**Cause.** `/v1/time` is public, so it lacked the `Cache-Control: no-store` of administrative answers, and the client made its deadlines from an old time. On the slow link, two late attempts used up the command's 15 s of retries before the longest deadline was tried.

**Fix.** The time has that header. The first two attempts that are refused as late don't count against the time for retries.

**Cost.** On such a link a call can last two attempts longer than `RetryFor`. A worker of 0.4.0 still lets a gateway keep its time, so during an upgrade that cache may need emptying.

**Test.** `TestAGatewayMayNotKeepTheTimeThatDeadlinesComeFrom` and `TestARefusalForLatenessLeavesTimeForALongerDeadline`.
A tester also noticed that the client's mock worker told no time, which left its tests of calls in doubt on the path without a deadline. It now tells the time.

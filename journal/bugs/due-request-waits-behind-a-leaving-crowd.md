# A request waits past 10 s while a crowd leaves a silent worker

Status: fixed
Area: clients
Severity: minor

An independent tester (a model) found it by reading [the new watches](../failover-tails.md), and showed it on a fake clock. No release had it.

Requests left a silent worker eight to a millisecond, in the order in which they had been sent to it. A request that comes from another failed worker is sent late, but is due first.
Nothing looked at it until the whole crowd had left, which takes a second for 8,000. So the proxy could answer it that much after its 10 s.

Requests now leave in the order in which they are due, and those that have no time left aren't paced. That alone didn't mend it: a request that was too young to leave at the start of a pass still waited for its end.
So a pass now starts afresh after 50 ms of rests. `TestRequestsThatAreDueDoNotWaitForACrowdToLeaveASilentWorker` covers it.

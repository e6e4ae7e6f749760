# A worker that loses most of its CPU is relieved too late

Status: open
Area: cluster
Severity: outage

- Symptom: Many requests to one worker's tenants get 429, or wait for nearly 10 s, for about 15 s
- Trigger: Other programs take over three quarters of a worker's cores, in a busy fleet
- Remedy: Give workers cores of their own

**Found** by an independent tester (a model), with six workers at 60% of their peak, of which one lost 85% of its core. It kept all its tenants, and refused most of their requests for as long as that lasted. Nothing was lost or wrong.

**Cause.** The balancer leaves a worker that gets under a fifth of its cores to its peers. In a busy fleet they evict only one that crawls, and this one didn't seem to, since the timer that measures its wait for a core goes ahead of its requests.

**Partly fixed.** Such a worker now reports how long its requests wait, and so goes out. `TestOnlyAStarvedNodesQueueCountsAsAWaitForACore` checks that rule. Of all requests 1.7 to 2.7% fail where 10% did, but the longest wait rose from about 7 s to over 9 s.
What remains is the time until the verdict, and the heirs' backlog after it. We haven't measured how those divide. [The redesign](../overload-redesign.md) has the runs.

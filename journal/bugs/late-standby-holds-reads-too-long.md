# On three disks, a late standby held reads too long, and cost tenants their mark after it was back

Status: fixed
Area: replication
Severity: minor

An independent tester (a model) found both by comparing [rule W4's code](../three-disks.md#copies-of-running-workers) with that for commits. No release has them, and neither gave a wrong answer.

| What happened | Cause | Test |
|---|---|---|
| When a standby fell silent, a writer freed the reads of only 32 tenants at a time | So many heads may change the mark at once. A waiting commit passed that limit, and a waiting read didn't | `TestAReadThatWaitsClearsItsMarkAheadOfIdleTenants` |
| After a standby was late once, every tenant of it that was used in the next 1.25 s went to two disks | Nothing ended its time as late when it answered again | `TestAStandbyThatAnswersAgainCostsNoOtherTenantItsMark` |

Reads now behave as commits do in both. [The figures](../three-disks.md#a-test-of-the-exact-rule) are in the decision's entry.

# One tenant's slow readers held up other tenants' answers

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model). Three clients each read 25 MB slowly through `/v1/execute`, and another tenant's 50 KB came only once they had hung up.

**Cause** An adapter's answer kept its part of one budget of the process until its client had read it. That budget had no shares, and served in order.

**Fix** The budget is held only while an answer is converted, and a tenant has one answer at a time in it or in its queue. The result goes back into its tenant's share of the memory or the spool, in workers and proxies.
A large answer may so be written to the disk twice. The adapters' bodies still share one budget, but that refuses at once, with 429.

**Test** `TestUnreadAnswersOfAnAdapterHoldUpNoOther`.

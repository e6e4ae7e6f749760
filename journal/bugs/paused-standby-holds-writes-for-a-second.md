# A paused standby holds up all of a tenant's writes for a second

Status: open
Area: replication
Severity: minor

- Symptom: A tenant's writes wait for a second, where the guarantees say a third of one
- Trigger: A standby is paused while a transaction that it had borrowed is open
- Remedy: Nothing is needed

**Found** by an independent tester (a model), in 6 of 6 trials.

**Cause** The writer recalls the loan after 100 ms. But the baton still says that it is lent, so the proxy sends the next request to the standby, and leaves that only after a second of silence. The transaction keeps the write turn meanwhile.

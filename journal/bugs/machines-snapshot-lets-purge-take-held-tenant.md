# After whole hosts go back to a snapshot, a purge can erase a tenant whose hold was lost

Status: open
Area: storage
Severity: loss

- Symptom: A purge or a shred succeeds before you have confirmed the cluster's settings, though the tenant got a legal hold after the snapshot
- Trigger: The old copy has every worker's directory too, and you purge that tenant yourself
- Remedy: Repeat your legal holds before you purge or shred anything. Nothing expires meanwhile

**Found** by an independent tester (a model).

**Cause** Each worker's memory of the orders went back too, and it still vouches for them.

**Why it is open** Such a memory is the same, byte for byte, as a current one when no order has changed since the copy. So the only sure rule is to refuse every purge until the confirmation. [That design lost](../who-may-destroy.md#options-that-lost), because the guides purge damaged tenants at just that time. It hasn't been tried again.

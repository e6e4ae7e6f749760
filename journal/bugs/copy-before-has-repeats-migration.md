# A copy from between a change by hand and its `--has` takes that migration again

Status: limit
Area: migrations
Severity: loss

- Symptom: An import or a fork takes a migration that its rows already have
- Trigger: You ran a migration's SQL by hand, and the copy was made before `release --has` or `skip`
- Remedy: Give its import `--has`. Make no copy between the two steps

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** A copy says what Paddock knew when it was made.

**What was tried.** No fix is possible. The `UPDATE` that an operator runs by hand is, byte for byte, one that an application may send, and the copy has left before anybody says otherwise. Copies of that same commit that are made after the `--has` [do have the doubt](export-by-past-name-repeats-migration.md). Doubting every copy of a tenant that has been written would hold every import.

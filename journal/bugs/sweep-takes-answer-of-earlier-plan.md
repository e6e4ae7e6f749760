# A sweep could end while a tenant was still behind

Status: fixed
Area: migrations
Severity: minor

An independent reviewer (a model) found it by reading. Release 0.5.0 has it too.

**Symptom.** A sweep woke a tenant on a worker that hadn't heard of the latest migration. That one answered that the tenant was up to date, and put it to sleep again. The sweep then ended. The status still counted the tenant as behind, and its next request migrated it.

**Cause.** A tenure may begin with a plan that is 9 s old, and a sweep's order didn't say which plan it followed.

**Fix.** The order has the plan's revision, as the others that depend on one do. A writer with an earlier one fails it, and the sweep tries again.

**Test.** `TestASweepTakesNoAnswerFromAWriterWithAnEarlierPlan`.

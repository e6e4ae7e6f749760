# After an undelete, a resent request applied again

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model), with a named token, which works on the new tenant too. The manual admitted it.

**Cause** An undelete is a fork, and a fork has no receipts.

**Fix** Under its old name, the tenant inherits the receipts up to the commit that it comes back at, and a resend gets its first answer.

We tried three ideas on paper first. Raising the horizon refuses no key without a stamp, since the worker stamps that as it arrives. Refusing all such keys for a day is an outage. Copying the book's sections keeps the answers, but those name txids that the new tenant hasn't reached, and it can't leave out the commits after an earlier point.
So the receipts travel as a stream without their txids, and are stored as an ordinary book, which 0.6.0 reads too. Our first build left out the answers, and gave `ANSWER_LOST`. But that is a 504, which tells a client nothing of its commit, and the answers took no more code.

**Cost** An undelete reads the receipts of the last day once. A tenant of which only tags are kept has none left to give, which was [the next bug](resend-at-deleted-tenants-tag-applies-twice.md).

**Tests** `TestAnHeirRunsNoRequestAgainThatItsContentHas` and `TestATenantThatIsBroughtBackRunsNoRequestAgain`.

# A slow listing showed an open tenant's old hold as current

Status: fixed
Area: tenants
Severity: wrong

An independent reviewer (a model) found it by reading. No release had it.

**Cause.** A listing asks each open tenant's writer for its hold and its refusal of writes. When its 2 s ran out, or one question failed, the entry kept what the head said and wasn't marked.

**Fix.** An open tenant's entry is stale until its own answer has come. Each writer is asked eight questions at once, so that a full page fits in the time.

**Test.** `TestAListingMarksEachTenantThatItCouldNotAskAbout`.

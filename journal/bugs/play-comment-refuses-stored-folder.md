# A folder of Play's was refused for `;;` in a comment

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model), by reading.

**How it showed.** A deploy that worked with 0.4.0 failed.

**Cause.** The first fix for Play's escapes searched the whole file.

**Fix.** Comments are left out, except for tern, whose templates act from within them.

**Tests.** `TestPlaysEscapesMeanNothingInAComment`.

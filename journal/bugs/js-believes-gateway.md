# `retryingFetch` took a gateway's `UNAVAILABLE` for "not applied"

Status: fixed
Area: clients
Severity: wrong

**Found by** a reviewer of the causes (a model).

**How it showed.** A gateway passed an INSERT on, and answered every send with its own `{"code": "UNAVAILABLE"}`. The caller got that code, though the row was
there.

**Cause.** The package went by the JSON's `code` alone, and by any status below 500.

**Fix.** It uses [the Go client's test](gateway-error-taken-as-refusal.md): the code's own status, and the field `error`. Any other failure is in doubt, a
gateway's 4xx too. Redirects are no longer followed. The tests' make-believe workers now send whole refusals.

**Test.** "takes no gateway's answer for 'not applied'" in `clients/js/test/fetch.test.ts`.

**Review.** An independent tester (a model) judged the make-believe refusals rightly changed. They now have the three fields that a worker sends, no assertion was
loosened, and the new test covers a refusal without `error` as a gateway's.

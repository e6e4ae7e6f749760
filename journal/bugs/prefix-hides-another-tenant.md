# A path could begin with one tenant's URL and reach another

Status: fixed
Area: access
Severity: leak

**Found** by an independent tester (a model), before any release had it. `/p/db/acme/db/other/v2/pipeline` went to `other`. Paddock still checked the token. But a gateway that admits a client by `/p/db/acme/`, and adds a wider token, would have let it through.

**Cause** The prefix ended at the last `/db/`.

**Fix** It ends at the first, so a prefix that a gateway keeps can have no part called `db`.

**Test** `TestPathsOfSQL`.

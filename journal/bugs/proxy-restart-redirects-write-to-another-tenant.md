# A stopping proxy redirected `POST /db/TENANT` to the tenant named `pipeline`

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model), who restarted a proxy under calls of `POST /db/acme`. With the admin token, some rows were committed in a tenant called `pipeline`, and answered with 200.

**Cause** An adapter sets a request's path to that of its pipeline. The redirect was the last part of that path, and the client resolved it against the URL that it had sent.

**Fix** The first idea was to take the last part of the original path. That is still wrong behind a gateway whose public path ends otherwise, such as one that maps `/books` to `/db/acme`. So the redirect is now only a fragment, `#again`. It resolves to the client's own URL, and the server needn't know that. Workers share the code.
A `POST` to a path that only names a version, such as `/db/v2`, got an empty 200. It now gets 405.

**Test** `TestAStoppingServerRedirectsToTheURLThatWasSent`, which replaces a test that required the text `pipeline`.

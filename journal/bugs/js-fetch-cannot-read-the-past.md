# Through `paddock-fetch`, a named or admin token couldn't read the past

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model).

**Cause** `@libsql/client` writes `@` as `%40`. The name passed for a tenant's, whose lease was then asked for, and the past has none.

**Fix** It knows both spellings.

**Test** "declares its key, refuses a URL's parameters, and asks the past for no lease", in `clients/js`.

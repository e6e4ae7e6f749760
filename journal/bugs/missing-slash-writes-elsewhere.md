# A URL with no last slash wrote to the token's tenant

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). Given `/db/b` with no last slash, `@libsql/client` posts to `/db/v2/pipeline`. With `a`'s token that wrote to `a`, where `/db/b/` gets 403.

**Cause** That path was accepted on purpose, as "the token's tenant", to forgive the missing slash. It also forgave a mix-up of tokens, which the tenant in the URL is there to catch.

**Fix** Workers and the proxy refuse it and its kin with 400, and name the slash. A tenant that is named `v2` has `/db/v2/v2/pipeline`, so nothing is ambiguous.
`/v2/pipeline` still means the token's tenant. `TestPathsOfSQL` and `clients/js/test/stay.test.ts` show it.

# A cached query could keep a string in double quotes for a request that hadn't asked

Status: fixed
Area: sql
Severity: minor

An independent tester (a model) found it by reading the cache of statements. No release had it.

**Symptom** A transaction changed the schema, ran `SELECT "a" FROM t`, dropped that column, and ran the query again with `quoted_strings`, which was then a field of the request.
Its next request, without that field, then got the text `a` from the query, and not "no such column". We saw it reach no other stream.

**Cause** A query with that field was never put into the cache, but it could be taken from there. SQLite prepared it again for the new schema, under the laxer rule, and it stayed in the cache.

**Fix** A cached query never runs under the laxer rule.

**Test** `TestTheSettingForStringsInDoubleQuotesLeavesNoneInACachedQuery` fails without the fix.

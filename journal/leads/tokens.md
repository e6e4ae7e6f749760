# Leads on revocations, and on the mended migrations

From an independent tester (a model).

Seen, and judged small:

- With two stores of a later group down, `token revoke` takes 10 s and gets 504, "any that storage failed to list". 0.2.0 succeeded.
- A migration that rebuilds a parent is blamed for old orphans if it first renames their table or column, or rolls back to a savepoint from before its first write. It fails, and harms nothing.

From the code, untried:

- A revocation goes to a name. A replaced process of that name that is cut off from storage isn't told or named.
- A template whose FTS5 index is over another table keeps a deleted row's words if a later row has its rowid.

Tried with no find: 83,000 writes against 350 revocations of three kinds, under kills, pauses and cuts; tokens and eight kinds of migration file through an upgrade from 0.2.0;
a restart with a clock a day slow; a transaction through a worker that hasn't enrolled; a cursor whose token is revoked; six FTS5 templates.

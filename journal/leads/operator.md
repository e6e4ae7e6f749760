# Leads in the operator's tools

An independent tester (a model) read these in the code, and had no time to show them.

- A new, empty worker that meets empty stores during the upgrade gives them an identity. The old workers may then refuse the right stores while it runs.
- A creation that dies between its tombstone and `deleted.Keep` may hide the name's deleted tenant from the listing for six hours.

Tried with no find: after a rebuild under new workers' names the status names the tenants that were open (`TestAfterARebuildUnderNewNamesTheStatusNamesTheTenantsThatWereOpen`).

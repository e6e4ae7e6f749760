# `--without` takes sound pages from a tenant that is in use

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** One block of a large file is damaged in the place. The tenant is served from the file's other blocks, and commits. The restore can end only with `--without`, which keeps the tenant but drops the whole file.
The tenant can then no longer be read, new commits included. Giving up a template did the same to all the tenants that were reading its pages.

**Cause** The copier took a file whole or not at all. And reading a template's pages didn't count as asking for it.

**Fix** For a name that was given up but stays, a damaged file is copied as it is. Each block has a checksum, so only statements that need the damaged block fail. A template counts as asked for once a page of it has been read.

`TestATenantThatIsInUseKeepsAllThatItsDamagedFileStillHas` and `TestATemplateThatATenantHasReadStaysWhenItIsGivenUp` show it.

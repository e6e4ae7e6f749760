# `migrate add` passes over files that lie two folders down, and succeeds

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model). It needs no fault.

**Promise** Flyway's layout works as it is (`migrate add --help`), and a folder that is unclear adds nothing (docs/tenants/migrations.md). Flyway scans subfolders to any depth. Flyway itself wasn't run.

**Steps** Add a folder with `V1__fees.sql`, `releases/2027/V2__cents.sql`, which multiplies the fees by 100, and `V3__late_fee.sql`, which inserts one of 700 cents.

`add` exits 0 and doesn't mention V2. Tenants take 1 and 3, so their fees are 5 and 700. Every run. If V2 is added later, it runs after V3.

**Control** With V2 beside the others, the fees are 500 and 700.

**Cause** `list` (internal/base/migrationfile/layout.go) notices a subfolder only if its name has a number, or it has `.sql` files of its own. Those it refuses.

**Fix** It looks to any depth (`mayHaveScripts`), and refuses such a folder as it did one with files of its own. It also refuses one that it can't read, or that has a link to a further folder. Hidden folders and those for undoing don't count.
The old search was a glob, so it also missed `.SQL`, and any folder with a bracket in its path.

**Cost** None, but that unrelated SQL deep below the folder now needs the files to be named.

**Test** `TestReadRefusesWhatIsUnclear`.

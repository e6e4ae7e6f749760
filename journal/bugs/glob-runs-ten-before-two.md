# One file without a number makes `migrate add` run 10 before 2

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model). It needs no fault.

**Promise** "Numbered ones go in the order of their numbers, so 2 comes before 10, and others in the order given" (docs/tenants/migrations.md, and the command's help).

**Steps**

1. A folder has `V1__fees.sql`, `V2__cents.sql`, which multiplies the fees by 100, `V10__late_fee.sql`, which inserts one of 700 cents, and `views.sql`.
2. `paddock migrate add migrations` refuses it, and says to name the files. So run `paddock migrate add migrations/*.sql`.

That exits 0 with no warning. Every tenant takes 10, 1, 2 and `views`, and the late fee is 70,000. Every run. It is the same with `1_a.sql`, `2_b.sql` and `10_c.sql`.
If 10 needs a table of 1, it fails on every tenant instead, and stays first in the cluster's list.

**Control** Without `views.sql` the same command gives 1, 2, 10, and the fee is 700.

**Cause** `order` (internal/base/migrationfile/layout.go) sorts nothing if any name lacks a number.

**Fix** Each run of numbered files is sorted (`sortNumbered`). None passes a file without a number, which was perhaps put there because it needs the one before. If the numbers would take that, `add` refuses and names the three files.

**More of the kind**, which the same tester found by reading:

- `1_10_c`, `1_1_a` and `1_2_b` have one number, so a glob kept the shell's order. That order is now refused. To sort them would be a guess, since `1_10_percent` may be a name.
- dbmate and Atlas compare names as text, so a stamp without seconds ran before all that have them. Their dates now compare as text, as Prisma's do. A file is dbmate's by its mark, and Atlas's by `atlas.sum`.
  goose and golang-migrate go by the number, as before. None of those tools was run.

**Cost** A deploy script that gives such an unclear order now fails until it names the files in order. What a cluster has taken stays as it is.

**Tests** `TestNumberedFilesAreSortedBesideOthers` and `TestAFolderAndItsGlobGiveWhatTheToolWouldRun`.

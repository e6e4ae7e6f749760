# One file without a number makes `migrate add` run 10 before 2

Status: open

Found by an independent tester (a model). It needs no fault.

**Promise** "Numbered ones go in the order of their numbers, so 2 comes before 10, and others in the order given" (docs/migrations.md, and the command's help).

**Steps**

1. A folder has `V1__fees.sql`, `V2__cents.sql`, which multiplies the fees by 100, `V10__late_fee.sql`, which inserts one of 700 cents, and `views.sql`.
2. `paddock migrate add migrations` refuses it, and says to name the files. So run `paddock migrate add migrations/*.sql`.

That exits 0 with no warning. Every tenant takes 10, 1, 2 and `views`, and the late fee is 70,000. Every run. It is the same with `1_a.sql`, `2_b.sql` and `10_c.sql`.
If 10 needs a table of 1, it fails on every tenant instead, and stays first in the cluster's list.

**Control** Without `views.sql` the same command gives 1, 2, 10, and the fee is 700.

**Cause** `order` (internal/base/migrationfile/layout.go) sorts nothing if any name lacks a number.

**A right result** The numbered files are sorted among their own places, or `add` refuses numbered files that are given out of order beside others.

# One name gives a deleted tenant's books to a read, and the live tenant's to a fork

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model). A deleted tenant had a tag of its own. Its name passed to another tenant, whose group then got a tag of the same name.

**Cause.** A read chose among all the tenants that had had the name. A fork, a restore and a new tag asked the writer, which knows only its own.

**Fix.** All of them first ask [one function](../tag-names.md), which refuses such a name and offers each tag's unique one. That costs those calls a read of the name's tags. A name that a tenant and its group both use is now refused too.

`TestATagsNameThatTwoTenantsHaveIsRefusedEverywhere` and `TestANameMeansOneTagOrIsRefusedAndEachTagHasANameOfItsOwn` show it.

# The upgrade from 0.3.0 alters the values of an added text column

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model).

After `ADD tariff TEXT DEFAULT 1.10`, older rows read `'1.10'` in 0.3.0 and `'1.1'` in 0.4.0. An index kept the old text, so a `DELETE` got `SQLITE_CORRUPT`.

**Cause** SQLite 3.55.0 prints the default's float, where earlier versions kept its spelling.

**Fix** Each tenant has a [dialect](../dialects.md), from level 3. A row that was updated before that keeps `'1.1'`.

**Test** `TestADefaultReadsAsItsWriterReadItOnceTheLevelAllows`.

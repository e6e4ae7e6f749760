# Content from before the count's history is counted by a list that SQL may have changed

Status: open

An independent tester (a model) found it, with random restores, skips and changes to `libsql_migrations`, checked against a model.

**How it shows** A tenant's SQL adds the name of its next migration to `libsql_migrations`. The tenant rightly takes that migration all the same. Its count then changes 128 times, by restores or migrations.
It is restored to a point that has the row and lacks the migration. It isn't held, counts the migration as taken, and never runs it: an amount of 5 stayed 5, and should have become 500.
`release --has` with the true name succeeds and changes nothing, since it lowers no count. If the list lacks a still later migration, the tenant is held, and misses the same one after its release.
With 10 restores in place of 130, it is held and then takes the migration.

**Cause** The count's history keeps 128 entries. `Plan.Rewound` gives earlier content the standing `unknown`, whose basis is `byTables` and which has no pin. So `Locate` believes every row of the list,
and `reach` ends the hold and the doubt once the rows cover the plan. By reading, forks and undeletes of that point do the same.

**Case** `openbugs/cases/forgotten_count_trusts_list.py`.

# How each framework's list was confirmed

`migrationfile.Frameworks` was mostly written from memory. A wrong row leaves a framework unguarded, or stops an ordinary application. So a second developer (a model) checked every row. None had to be deleted.

## By running the framework

Each framework migrated a local file, which was imported into a real cluster. Its second migration multiplies by 100, and the record was the row that the framework itself wrote for it. There were four checks:

1. Paddock refuses that migration without its record.
2. It accepts it with the record.
3. The framework then finds nothing to do in the tenant's export.
4. Paddock doesn't repeat the migration on a tenant where the framework ran it first.

| From | Frameworks |
|---|---|
| npm | Knex 3.3, Sequelize 6 with Umzug 3, TypeORM 1.1, Kysely 0.28, MikroORM 6, node-sqlite 5, db-migrate 0.11, Postgrator 8 |
| Go modules | Bun 1.3, Gormigrate 2.1 |
| Debian | Active Record 6.1, Sequel 5.63 with numbered and with dated files, Laravel's migrator |
| Others | Django and Alembic as CI installs them, and Yoyo from conda-forge |

All passed with their defaults, but [Umzug failed with `underscored` models](bugs/underscored-sequelize-repeats-migration.md), and [Alembic with a branch](bugs/alembic-branch-repeats-migration.md).

sql-migrate is a tool, whose table Paddock locks instead. Run on a tenant through the SQLite library, it failed at its record and changed nothing. An export is only a file, so there it does run the migration again.

## By reading its source

These weren't run. Only the table's name and columns were checked.

| Framework | Where |
|---|---|
| AdonisJS, Effect, Payload, Strapi | The migrators in the packages `@adonisjs/lucid`, `@effect/sql`, `@payloadcms/drizzle` and `@strapi/database` |
| Aerich, peewee-migrate, Piccolo | The model in `models.py` or `tables.py`. The tables of Aerich and Piccolo are named after their classes |
| CakePHP | `UnifiedMigrationsTableStorage.php` |
| CodeIgniter 3 and 4 | `Migration.php`; `MigrationRunner.php` and `Config/Migrations.php` |
| DbUp, Evolve, FluentMigrator | `SQLiteTableJournal.cs`; `SQLiteMetadataTable.cs` and its default settings; `DefaultVersionTableMetaData.cs` |
| Doctrine | `TableMetadataStorageConfiguration.php` for 3, `Configuration.php` and `TableDefinition.php` for 2, and the Symfony bundle's default name. That 1 has only `version` follows from 2's upgrade of the table. [The row for 2 was wrong](bugs/underscored-sequelize-repeats-migration.md) |
| Ecto | `schema_migration.ex` |
| Entity Framework, Liquibase | `HistoryRow.cs`; `CreateDatabaseChangeLogTableGenerator.java`. The tables' names are from schemas that they had made |
| Fluent, GRDB | `MigrationLog.swift`; `Migration.swift` |
| Flyway 4 | `createMetaDataTable.sql` for SQLite, and the default of its setting `table` |
| Migratus, Ragtime | `database.clj`; `jdbc.clj` |
| MyBatis | The first migration that it generates, and `DatabaseOperationOption.java` |
| Phinx, Yii | The code that creates the table, and the default of its name |
| Play | Its script for the table, and its updates of `state` |
| PocketBase, Pop | `migrations_runner.go`; `schema_migrations.go` and `connection_details.go` |
| Refinery, SeaORM | `traits/mod.rs`; `seaql_migrations.rs` |

## What else was tried

Ordinary tables with the lists' names, and lists that an application keeps itself, showed [four wrong refusals](bugs/list-of-versions-refuses-its-record.md).
An `UPDATE` of a list that changes no key, such as of Liquibase's `TAG`, is refused too. That stays, since it can't be told from a record that the framework has made already. Put the value in the `INSERT`.

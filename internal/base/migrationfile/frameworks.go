package migrationfile

import (
	"slices"
	"strings"
)

// A Framework keeps a table of the migrations that it has run. Unlike a [Tool]'s, its rows can't be matched with files.
type Framework struct {
	Name  string
	Table string // by default, in lower case
	Key   string // the columns that say which migration a row is of
	// Rest has the table's other columns. If it ends in "...", the framework's versions or settings may add more.
	Rest string
	// AnyName, if set, says that no ordinary table has just these columns, so that they tell the table under any name. It is
	// a part of the table's definition, in lower case, which spares a look at the columns of all others.
	AnyName string
	// Counts says that its one row has the number of the last migration.
	Counts bool
	// Heads says that it has only the last migration of each branch.
	Heads bool
}

// Frameworks has those that are known to run on SQLite.
var Frameworks = []Framework{
	{Name: "Active Record, Ecto or dbmate", Table: "schema_migrations", Key: "version", Rest: "..."},
	{Name: "AdonisJS", Table: "adonis_schema", Key: "name", Rest: "batch ..."},
	{Name: "Aerich", Table: "aerich", Key: "app version", Rest: "content ..."},
	{Name: "Alembic", Table: "alembic_version", Key: "version_num", AnyName: "primary key (version_num)", Heads: true},
	{Name: "Bun", Table: "bun_migrations", Key: "name", Rest: "group_id ..."},
	{Name: "CakePHP", Table: "cake_migrations", Key: "version plugin", Rest: "..."},
	{Name: "CodeIgniter 3", Table: "migrations", Key: "version", Counts: true},
	{Name: "CodeIgniter 4", Table: "migrations", Key: "version class", Rest: "namespace batch ..."},
	{Name: "db-migrate", Table: "migrations", Key: "name", Rest: "id run_on"},
	{Name: "DbUp", Table: "schemaversions", Key: "scriptname", Rest: "applied ..."},
	{Name: "Django", Table: "django_migrations", Key: "app name", Rest: "..."},
	{Name: "Doctrine", Table: "doctrine_migration_versions", Key: "version", Rest: "executed_at execution_time", AnyName: "execution_time"},
	{Name: "Doctrine 1 or 2", Table: "doctrine_migration_versions", Key: "version", Rest: "..."},
	{Name: "Doctrine 1 in Symfony", Table: "migration_versions", Key: "version"},
	{Name: "Doctrine 2 in Symfony", Table: "migration_versions", Key: "version", Rest: "executed_at"},
	{Name: "Effect", Table: "effect_sql_migrations", Key: "migration_id", Rest: "..."},
	{Name: "Entity Framework", Table: "__efmigrationshistory", Key: "migrationid", Rest: "productversion", AnyName: "productversion"},
	{Name: "Evolve", Table: "changelog", Key: "version name", Rest: "checksum installed_by installed_on success ..."},
	{Name: "Fluent", Table: "_fluent_migrations", Key: "name", Rest: "batch ..."},
	{Name: "FluentMigrator", Table: "versioninfo", Key: "version", Rest: "appliedon ..."},
	{Name: "Flyway 4", Table: "schema_version", Key: "script", Rest: "installed_rank ..."},
	{Name: "Gormigrate", Table: "migrations", Key: "id"},
	{Name: "GRDB", Table: "grdb_migrations", Key: "identifier"},
	{Name: "Knex", Table: "knex_migrations", Key: "name", Rest: "id batch migration_time", AnyName: "migration_time"},
	{Name: "Kysely", Table: "kysely_migration", Key: "name", Rest: "timestamp"},
	{Name: "Laravel", Table: "migrations", Key: "migration", Rest: "batch ..."},
	{Name: "Liquibase", Table: "databasechangelog", Key: "id author filename", Rest: "..."},
	{Name: "Migratus", Table: "schema_migrations", Key: "id", Rest: "applied description"},
	{Name: "MikroORM", Table: "mikro_orm_migrations", Key: "name", Rest: "executed_at ..."},
	{Name: "MyBatis", Table: "changelog", Key: "id", Rest: "applied_at description"},
	{Name: "node-sqlite", Table: "migrations", Key: "id", Rest: "name up down"},
	{Name: "Payload", Table: "payload_migrations", Key: "name", Rest: "batch ..."},
	{Name: "peewee-migrate", Table: "migratehistory", Key: "name", Rest: "migrated_at ..."},
	{Name: "Phinx", Table: "phinxlog", Key: "version", Rest: "migration_name start_time end_time breakpoint", AnyName: "breakpoint"},
	{Name: "Piccolo", Table: "migration", Key: "app_name name", Rest: "ran_on ..."},
	{Name: "Play", Table: "play_evolutions", Key: "id state", Rest: "..."},
	{Name: "PocketBase", Table: "_migrations", Key: "file", Rest: "applied"},
	{Name: "Pop", Table: "schema_migration", Key: "version"},
	{Name: "Postgrator", Table: "schemaversion", Key: "version", Rest: "md5 run_at ..."},
	{Name: "Ragtime", Table: "ragtime_migrations", Key: "id", Rest: "created_at"},
	{Name: "Refinery", Table: "refinery_schema_history", Key: "version", Rest: "..."},
	{Name: "SeaORM", Table: "seaql_migrations", Key: "version", Rest: "applied_at"},
	{Name: "Sequel", Table: "schema_info", Key: "version", Counts: true},
	{Name: "Sequel", Table: "schema_migrations", Key: "filename"},
	{Name: "Sequelize", Table: "sequelizemeta", Key: "name", Rest: "..."},
	{Name: "Sequelize", Table: "sequelize_meta", Key: "name", Rest: "..."}, // if its models are `underscored`
	{Name: "Strapi", Table: "strapi_migrations", Key: "name", Rest: "..."},
	{Name: "TypeORM", Table: "migrations", Key: "name", Rest: "id timestamp"},
	{Name: "Yii", Table: "migration", Key: "version", Rest: "apply_time"},
	{Name: "Yoyo", Table: "_yoyo_migration", Key: "migration_hash", Rest: "migration_id applied_at_utc", AnyName: "applied_at_utc"},
}

// Keeps says whether a table with those columns is the framework's list. All names are in lower case.
func (f Framework) Keeps(table string, columns map[string]bool) bool {
	rest, more := strings.CutSuffix(f.Rest, "...")
	own := strings.Fields(f.Key + " " + rest)
	return (table == f.Table || f.AnyName != "") && (more || len(own) == len(columns)) &&
		!slices.ContainsFunc(own, func(column string) bool { return !columns[column] })
}

// IsDbmates says whether the file is, or was, in dbmate's form.
func (f File) IsDbmates() bool { return markedNumber(dbmateMark)(f) != nil }

// Has one tool rebuild the table "p" so that its column "name" is required: node rebuild.js TOOL URL TOKEN
import { execFileSync } from "node:child_process";

const [tool, url, authToken] = process.argv.slice(2);

function run(program, ...args) {
  const offline = { CHECKPOINT_DISABLE: "1", PRISMA_ENGINES_MIRROR: url }; // Prisma needs no download, and must try none
  execFileSync(`node_modules/.bin/${program}`, args, { stdio: "inherit", env: { ...process.env, ...offline, DATABASE_URL: url, DATABASE_TOKEN: authToken } });
}

const tools = {
  prisma: () => run("prisma", "db", "push", "--skip-generate"),

  drizzle: () => run("drizzle-kit", "push", "--force"),

  async kysely() {
    const { Kysely, Migrator, sql } = await import("kysely");
    const { LibsqlDialect } = await import("@libsql/kysely-libsql");
    const up = async (db) => {
      await sql`PRAGMA foreign_keys=OFF`.execute(db);
      await db.schema.createTable("new").addColumn("id", "integer", (c) => c.primaryKey()).addColumn("name", "text", (c) => c.notNull()).execute();
      await sql`INSERT INTO new SELECT * FROM p`.execute(db);
      await db.schema.dropTable("p").execute();
      await db.schema.alterTable("new").renameTo("p").execute();
      await sql`PRAGMA foreign_keys=ON`.execute(db);
    };
    const db = new Kysely({ dialect: new LibsqlDialect({ url, authToken }) });
    const { error } = await new Migrator({ db, provider: { getMigrations: async () => ({ rebuild: { up } }) } }).migrateToLatest();
    await db.destroy();
    if (error) throw error;
  },

  async knex() {
    const { default: knex } = await import("knex");
    const { default: client } = await import("@libsql/knex-libsql");
    const db = knex({ client, connection: { filename: `${url.replace(/^http/, "ws")}?authToken=${authToken}` }, useNullAsDefault: true });
    const migration = { up: (db) => db.schema.alterTable("p", (t) => t.text("name").notNullable().alter()), down() {} };
    const migrationSource = { getMigrations: async () => ["rebuild"], getMigrationName: (name) => name, getMigration: async () => migration };
    await db.migrate.latest({ migrationSource }).finally(() => db.destroy());
  },
};

await tools[tool]();

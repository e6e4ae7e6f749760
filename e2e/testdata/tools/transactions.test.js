// Tests paddock-fetch's `transaction` with the real ORMs, on the cluster of e2e/tools_test.go.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { describe, test } from "node:test";
import { createClient } from "@libsql/client";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { PrismaLibSQL } from "@prisma/adapter-libsql";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { CompiledQuery, Kysely, sql } from "kysely";
import { retryingFetch, transaction } from "../../../clients/js/dist/src/index.js";
import { newTenant } from "../../../clients/js/dist/test/cluster.js";

const offline = { CHECKPOINT_DISABLE: "1", PRISMA_ENGINES_MIRROR: (await newTenant()).url }; // Prisma needs no download, and must try none
execFileSync("node_modules/.bin/prisma", ["generate"], { cwd: import.meta.dirname, env: { ...process.env, ...offline } });
const { Prisma, PrismaClient } = await import("@prisma/client");

const p = sqliteTable("p", { id: integer().primaryKey(), name: text().notNull() });

/** Each reads the one row's name, renames it, adds a row, and has some ways to send a COMMIT of the application's own. */
const orms = {
  drizzle: {
    open: (config) => drizzle(createClient(config)),
    read: async (tx) => (await tx.select().from(p).get()).name,
    rename: (tx, name) => tx.update(p).set({ name }),
    add: (tx, id, name) => tx.insert(p).values({ id, name }),
    raw: [(tx, text) => tx.run(text)],
  },
  kysely: {
    open: (config) => new Kysely({ dialect: new LibsqlDialect(config) }),
    read: async (tx) => (await tx.selectFrom("p").select("name").executeTakeFirst()).name,
    rename: (tx, name) => tx.updateTable("p").set({ name }).execute(),
    add: (tx, id, name) => tx.insertInto("p").values({ id, name }).execute(),
    raw: [(tx, text) => sql.raw(text).execute(tx), (tx, text) => tx.withoutPlugins().executeQuery(CompiledQuery.raw(text))],
  },
  prisma: {
    open: (config) => new PrismaClient({ adapter: new PrismaLibSQL(config), transactionOptions: { timeout: 120_000, maxWait: 120_000 } }),
    read: async (tx) => (await tx.p.findFirst()).name,
    rename: (tx, name) => tx.p.updateMany({ data: { name } }),
    add: (tx, id, name) => tx.p.create({ data: { id, name } }),
    raw: [
      (tx, text) => tx.$executeRawUnsafe(text),
      (tx, text) => tx.$queryRawUnsafe(text),
      (tx, text) => tx.$executeRaw`${Prisma.raw(text)}`,
      (tx, text) => tx.$queryRaw(Prisma.raw(text)),
    ],
  },
};

for (const [name, orm] of Object.entries(orms)) {
  async function start(options) {
    const tenant = await newTenant();
    const config = { url: tenant.url, authToken: tenant.authToken, fetch: retryingFetch(options) };
    const other = createClient({ ...config, fetch: retryingFetch() });
    await other.executeMultiple("CREATE TABLE p(id INTEGER PRIMARY KEY, name TEXT NOT NULL); INSERT INTO p VALUES (1, 'a')");
    const db = orm.open(config);
    const counted = { runs: 0 };
    /** Adds a "+" to the name by reading it first. In its first run, it calls `between` at one of two points. */
    const extend = (between, afterWriting) => {
      counted.runs = 0;
      return transaction(db, async (tx) => {
        const first = ++counted.runs === 1;
        const read = await orm.read(tx);
        if (first && !afterWriting) await between();
        await orm.rename(tx, `${read}+`);
        if (first && afterWriting) await between();
        return read;
      });
    };
    return { tenant, config, db, other, counted, extend, stored: async () => (await other.execute("SELECT name FROM p")).rows[0].name };
  }

  describe(name, () => {
    test("runs again after a conflict at its COMMIT", async () => {
      const { tenant, other, counted, extend, stored } = await start();
      await tenant.makeConcurrent();
      const read = await extend(() => other.execute("UPDATE p SET name = 'b'"), true);
      assert.deepEqual([read, counted.runs, await stored()], ["b", 2, "b+"]);
    });

    test("runs again after it was lost before a statement", async () => {
      const { tenant, counted, extend, stored } = await start();
      await extend(() => tenant.moveAndBack());
      assert.deepEqual([counted.runs, await stored()], [2, "a+"]);
    });

    test("throws if it was lost before its COMMIT, since that may have been sent twice", async () => {
      const { tenant, counted, extend, stored } = await start();
      await assert.rejects(extend(() => tenant.moveAndBack(), true), /STREAM_EXPIRED/);
      assert.deepEqual([counted.runs, await stored()], [1, "a"]);
    });

    test("throws any other error at once, whatever it quotes", async () => {
      const { db, other, stored } = await start();
      await other.execute("CREATE TRIGGER no BEFORE INSERT ON p WHEN new.id = 2 BEGIN SELECT raise(ABORT, 'SQLITE_BUSY: run it again'); END");
      for (const id of [1, 2]) {
        let runs = 0;
        const work = async (tx) => {
          runs++;
          await orm.rename(tx, "b");
          await orm.add(tx, id, "STREAM_EXPIRED: SQLITE_BUSY: run it again");
        };
        await assert.rejects(transaction(db, work, { giveUpAfterMs: 2000 }));
        assert.deepEqual([runs, await stored()], [1, "a"]);
      }
    });

    test("never runs again after a COMMIT of the work's own", async () => {
      const { db, stored } = await start();
      const lost = Object.assign(new Error("it was lost"), { code: "STREAM_EXPIRED" });
      for (const raw of orm.raw) {
        const before = await stored();
        const work = async (tx) => {
          await orm.rename(tx, `${await orm.read(tx)}+`);
          await raw(tx, "COMMIT");
          throw lost;
        };
        await assert.rejects(transaction(db, work, { giveUpAfterMs: 2000 }));
        assert.equal(await stored(), `${before}+`);
      }
    });

    test("loses no update among clients that are concurrent when contended", async () => {
      const { config, stored } = await start({ concurrentWhenContended: true });
      const clients = Array.from({ length: 6 }, async () => {
        const db = orm.open(config);
        for (let i = 0; i < 5; i++) await transaction(db, async (tx) => orm.rename(tx, `${await orm.read(tx)}+`));
      });
      await Promise.all(clients);
      assert.equal(await stored(), "a".padEnd(31, "+"));
    });

    test("is concurrent beside a concurrent transaction, once it has declared that", async () => {
      const { other, counted, extend, stored } = await start({ concurrentWhenContended: true });
      const open = await other.transaction("deferred");
      await open.executeMultiple("COMMIT; BEGIN CONCURRENT");
      await extend(() => other.execute("UPDATE p SET name = 'b'"), true); // which would otherwise wait for this very transaction
      await open.rollback();
      assert.deepEqual([counted.runs, await stored()], [2, "b+"]);
    });
  });
}

test("prisma runs again when its plain BEGIN has been overtaken", async () => {
  const tenant = await newTenant();
  const other = createClient(tenant);
  await other.executeMultiple("CREATE TABLE p(id INTEGER PRIMARY KEY, name TEXT NOT NULL); INSERT INTO p VALUES (1, 'a')");
  const db = orms.prisma.open({ url: tenant.url, authToken: tenant.authToken });
  for (const write of [(tx, name) => orms.prisma.rename(tx, name), (tx, name) => tx.$executeRaw`UPDATE p SET name = ${name}`]) {
    let runs = 0;
    const read = await transaction(db, async (tx) => {
      const name = await orms.prisma.read(tx);
      if (++runs === 1) await other.execute("UPDATE p SET name = 'b'");
      await write(tx, `${name}+`);
      return name;
    });
    assert.deepEqual([read, runs], ["b", 2]);
  }
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient, type Client, type Config } from "@libsql/client";
import { retryingFetch } from "../src/index.js";
import { newTenant, socketUrl, type Tenant } from "./cluster.js";

async function start(config: Partial<Config> = {}, urlOf = (tenant: Tenant) => tenant.url) {
  const created = await newTenant();
  const tenant = { ...created, url: urlOf(created) };
  const db = createClient({ url: tenant.url, authToken: tenant.authToken, ...config });
  await db.executeMultiple("CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE); CREATE TABLE child(t REFERENCES t ON DELETE CASCADE);");
  return { tenant, db };
}

/** Runs a test over HTTP, and over WebSocket. */
function testBoth(name: string, run: (begin: typeof start) => Promise<void>) {
  test(name, () => run(start));
  test(`${name}, over WebSocket`, (t) =>
    run(async (config) => {
      const started = await start(config, socketUrl);
      t.after(() => {
        started.db.close();
      });
      return started;
    }));
}

const column = async (db: Pick<Client, "execute">, sql = "SELECT a FROM t ORDER BY id") => (await db.execute(sql)).rows.map((row) => row[0]);
const insert = (a: string | number) => ({ sql: "INSERT INTO t(a) VALUES (?)", args: [a] });

testBoth("values and arguments", async (start) => {
  const { db } = await start({ intMode: "bigint" });
  const values = [2n ** 63n - 1n, 1.5, "", "é\0😀", new Uint8Array([1]).buffer, new ArrayBuffer(0), null];
  for (const value of values) assert.deepEqual((await db.execute("SELECT ?", [value])).rows[0]?.[0], value);
  assert.deepEqual(await column(db, "SELECT -1e999"), [-Infinity]);
  assert.equal((await db.execute("SELECT :a || @b || $c", { a: "1", "@b": "2", c: "3" })).rows[0]?.[0], "123");
  const inserted = await db.execute(insert("x"));
  assert.deepEqual([inserted.rowsAffected, inserted.lastInsertRowid], [1, 1n]);
  assert.deepEqual((await db.execute("SELECT id FROM t WHERE 0")).columnTypes, ["INTEGER"]);
});

testBoth("errors keep their codes, and a failed batch changes nothing", async (start) => {
  const { tenant, db } = await start();
  await assert.rejects(db.batch([insert(1), insert(1)], "write"), { code: "SQLITE_CONSTRAINT", message: /UNIQUE constraint failed: t.a/ });
  await assert.rejects(db.batch([insert(1)], "read"), { code: "SQLITE_READONLY" });
  await assert.rejects(db.execute("INSERT INTO child VALUES (9)"), { message: /FOREIGN KEY/ });
  await assert.rejects(createClient({ url: tenant.url, authToken: "wrong" }).execute("SELECT 1"), { code: "UNAUTHORIZED" });
  assert.deepEqual(await column(db), []);
});

testBoth("migrate() rebuilds a table without losing its children", async (start) => {
  const { db } = await start();
  await db.batch([insert(1), "INSERT INTO child VALUES (1)"]);
  await db.migrate(["CREATE TABLE u(id INTEGER PRIMARY KEY, a)", "INSERT INTO u SELECT * FROM t", "DROP TABLE t", "ALTER TABLE u RENAME TO t"]);
  assert.deepEqual(await column(db, "SELECT count(*) FROM child, pragma_foreign_keys WHERE foreign_keys"), [1]);
});

testBoth("deferred transactions that read and then write wait their turn", async (start) => {
  const { db } = await start();
  await Promise.all(
    Array.from({ length: 8 }, async () => {
      const tx = await db.transaction("deferred");
      await tx.execute(insert(Number((await column(tx, "SELECT count(*) FROM t"))[0])));
      await tx.commit();
    }),
  );
  assert.deepEqual(await column(db), [0, 1, 2, 3, 4, 5, 6, 7]);
});

testBoth("nothing commits after close() or after SQLite's own rollback", async (start) => {
  const { db } = await start();
  const closed = await db.transaction("write");
  await closed.execute(insert(1));
  closed.close();
  const tx = await db.transaction("write");
  await tx.execute(insert(2));
  await assert.rejects(tx.execute("INSERT OR ROLLBACK INTO t(a) VALUES (2)"), { code: "SQLITE_CONSTRAINT" });
  await assert.rejects(tx.execute(insert(3)), { code: "STREAM_EXPIRED" });
  await tx.rollback();
  assert.deepEqual(await column(db), []);
});

testBoth("a call that its own end would undo is refused", async (start) => {
  const { db } = await start();
  for (let i = 0; i < 50; i++) await assert.rejects(db.execute("BEGIN"), { code: "SQLITE_MISUSE" });
  await assert.rejects(db.executeMultiple("BEGIN; INSERT INTO t(a) VALUES (1);"), { code: "SQLITE_MISUSE" });
  for (const sql of ["CREATE TEMP TABLE t(a)", "PRAGMA recursive_triggers=ON"]) {
    await assert.rejects(db.execute(sql), { code: "SQLITE_MISUSE" });
    await assert.rejects(db.batch([insert(1), sql]), { code: "SQLITE_MISUSE" });
    // So often that the writer comes to know the request's shape.
    for (let i = 0; i < 100; i++) await assert.rejects(db.migrate([insert(i), sql]), { code: "SQLITE_MISUSE" });
  }
  await db.batch(["CREATE TEMP TABLE t(a)", insert(1), "PRAGMA user_version=1"]);
  assert.deepEqual(await column(db), []);
});

testBoth("long requests and answers arrive whole, among short ones", async (start) => {
  const { db } = await start();
  const padded = (a: number) => ({ sql: `INSERT INTO t(a) VALUES (?) /* ${"-".repeat(4000)} */`, args: [a] });
  const numbers = Array.from({ length: 10_000 }, (_, i) => i);
  await db.batch(numbers.map(padded), "write");
  assert.deepEqual(await column(db), numbers);
  const texts = [600_000, 1, 5000, 200_000, 2].map((n) => '"é}'.repeat(n));
  assert.deepEqual(await Promise.all(texts.map(async (text) => (await db.execute("SELECT ?", [text])).rows[0]?.[0])), texts);
});

test("nothing commits after a statement that is refused unread", async () => {
  const { db } = await start();
  const tx = await db.transaction("write");
  await tx.execute(insert("before"));
  await assert.rejects(tx.execute(insert("x".repeat(33 << 20))), { code: "STREAM_EXPIRED", message: /request_bytes/ });
  await assert.rejects(tx.execute(insert("after")));
  await assert.rejects(tx.commit());
  assert.deepEqual(await column(db), []);
});

test("the writer dies in a transaction", async () => {
  const { tenant, db } = await start();
  const retrying = createClient({ url: tenant.writerUrl, authToken: tenant.authToken, fetch: retryingFetch({ workers: [tenant.url] }) });
  await db.execute(insert("before"));
  const tx = await db.transaction("write");
  await tx.execute(insert("first half"));
  const queued = Promise.all([db.execute(insert("stock")), retrying.execute(insert("retried"))]);
  await tenant.killWriter();
  await assert.rejects(tx.execute(insert("second half")), { code: "STREAM_EXPIRED" });
  await assert.rejects(tx.commit(), { code: "STREAM_EXPIRED" });
  await queued;
  assert.deepEqual((await column(db)).sort(), ["before", "retried", "stock"]);
});

test("with retryingFetch, a request whose every first answer is lost applies once", async () => {
  let sends = 0;
  const lossy: typeof fetch = async (input, init) => {
    const response = await fetch(input, init);
    if (sends++ % 2 === 0) throw new TypeError("connection lost");
    return response;
  };
  const { db } = await start({ fetch: retryingFetch({ fetch: lossy }) });
  await db.batch([insert(1)], "write");
  const tx = await db.transaction("write");
  await tx.execute(insert(2));
  await tx.execute(insert(3));
  await tx.commit();
  assert.deepEqual(await column(db), [1, 2, 3]);
});

test("a nested transaction commits though the client's clock is days ahead", async (t) => {
  const { tenant, db } = await start();
  const now = Date.now;
  t.mock.method(Date, "now", () => now() + 2 * 86_400_000);
  const tx = await createClient({ url: tenant.url, authToken: tenant.authToken, fetch: retryingFetch() }).transaction("deferred");
  for (const statement of ["SAVEPOINT nested", insert(1), "RELEASE nested"]) await tx.execute(statement);
  await tx.commit();
  assert.deepEqual(await column(db), [1]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, type Connection } from "@tursodatabase/serverless";
import { newTenant } from "./cluster.js";

async function start() {
  const tenant = await newTenant();
  const db = connect(tenant);
  await db.exec("CREATE TABLE t(a); CREATE TRIGGER small BEFORE INSERT ON t WHEN new.a = 99 BEGIN SELECT RAISE(ROLLBACK, 'no'); END;");
  return { tenant, db };
}

const column = async (db: Connection) => ((await db.all("SELECT a FROM t")) as { a: unknown }[]).map((row) => row.a);

test("cursors, prepared statements and batches", async () => {
  const { db } = await start();
  assert.deepEqual(await db.run("INSERT INTO t VALUES (?)", 1), { changes: 1, lastInsertRowid: 1 });
  assert.deepEqual(await db.get("SELECT last_insert_rowid() AS id"), { id: 1 });
  await (await db.prepare("INSERT INTO t VALUES (:a)")).run({ a: "two" });
  await assert.rejects(db.batch(["INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (99)"], "immediate"), { message: /no/ });
  await assert.rejects(db.run("INSERT INTO absent VALUES (1)"), { message: /no such table/ });
  assert.deepEqual(await column(db), [1, "two"]);
  await db.close();
});

test("a result beyond the limit streams through a cursor", async () => {
  const { db } = await start();
  const rows = await db.all("SELECT hex(zeroblob(500)) FROM generate_series(1, 40000)");
  assert.equal(rows.length, 40000);
});

test("the writer dies in a transaction, and beside an idle connection", async () => {
  const { tenant, db } = await start();
  const idle = connect(tenant);
  await idle.exec("PRAGMA automatic_index = off; INSERT INTO t VALUES ('before')");
  await db.exec("BEGIN");
  await db.run("INSERT INTO t VALUES ('first half')");
  await tenant.killWriter();
  // An application that swallows errors must not get the second half committed.
  await assert.rejects(db.run("INSERT INTO t VALUES ('second half')"), { code: "STREAM_EXPIRED" });
  await assert.rejects(db.run("INSERT INTO t VALUES ('second half')"), { code: "STREAM_EXPIRED" });
  await assert.rejects(db.exec("COMMIT"), { code: "STREAM_EXPIRED" });
  assert.equal(db.inTransaction, true);
  await db.exec("ROLLBACK");
  assert.deepEqual(await column(db), ["before"]);
  assert.deepEqual(await idle.get("SELECT * FROM pragma_automatic_index"), { automatic_index: 0 });
});

test("whatever refuses a statement in a transaction, the later ones don't commit", async () => {
  const { db } = await start();
  const insert = "INSERT INTO t VALUES (?)";
  const huge = "x".repeat(33 << 20);
  const refusals: Record<string, () => Promise<unknown>> = {
    TOO_LARGE: () => db.run(insert, huge),
    "TOO_LARGE.*request_bytes": () => db.batch([{ sql: insert, args: [huge] }]),
    UNAUTHORIZED: () => db.run(insert, 1, { requestHeaders: { Authorization: "Bearer expired" } }),
    BAD_REQUEST: () => db.run(undefined as unknown as string),
    "BAD_REQUEST.*Paddock-Stamp": () => db.exec("DELETE FROM t", { requestHeaders: { "Idempotency-Key": "k", "Paddock-Stamp": "noon" } }),
  };
  for (const [reason, refused] of Object.entries(refusals)) {
    await db.exec("BEGIN");
    await db.run(insert, "before");
    await assert.rejects(refused(), { code: "STREAM_EXPIRED", message: new RegExp(reason) });
    assert.equal(db.inTransaction, true);
    await assert.rejects(db.run(insert, "after"), { code: "STREAM_EXPIRED" });
    await assert.rejects(db.exec("COMMIT"), { code: "STREAM_EXPIRED" });
    await db.exec("ROLLBACK");
    assert.deepEqual(await column(db), []);
  }
});

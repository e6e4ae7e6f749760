// Whatever base_url they are given, the stock clients' transactions work, and stay under the application's URL.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import Database from "libsql";
import { newTenant } from "./cluster.js";

const sum = "SELECT sum(a) AS sum FROM t";

test("@tursodatabase/serverless", async (t) => {
  const tenant = await newTenant();
  const sent = t.mock.method(globalThis, "fetch");
  const told = { ...tenant, requestHeaders: { "Paddock-Public-Url": tenant.url } };
  let db = connect(tenant);
  await db.exec("CREATE TABLE t(a)");
  if (process.env.PADDOCK_URL_IS === "unknown") {
    // It may begin no transaction that it could forget, until it says which URL it uses. All else works.
    const scripts = ["", "; COMMIT"].map((end) => () => db.exec(`BEGIN; INSERT INTO t VALUES (7)${end}`));
    for (const begin of [...scripts, () => db.run("BEGIN IMMEDIATE"), () => db.batch(["SAVEPOINT a"])]) {
      await assert.rejects(begin(), { code: "BAD_REQUEST", message: /--public-url/ });
      assert.equal(db.inTransaction, false);
    }
    await db.batch(["INSERT INTO t VALUES (-1)"], "immediate");
    await db.exec("INSERT INTO t VALUES (0); INSERT INTO t VALUES (1)");
    db = connect(told);
  } else if (process.env.PADDOCK_URL_IS === "wrong") {
    // A gateway has stripped a prefix and left no trace. Nothing commits, and no request leaves the origin.
    await db.exec("BEGIN");
    for (const sql of ["INSERT INTO t VALUES (7)", "INSERT INTO t VALUES (7)", "COMMIT"]) await assert.rejects(db.exec(sql), { message: /404/ });
    const origins = new Set(sent.mock.calls.map((call) => new URL(new Request(call.arguments[0]).url).origin));
    assert.deepEqual([...origins], [new URL(tenant.url).origin]);
    sent.mock.resetCalls();
    db = connect(told);
  }
  for (const end of ["COMMIT", "ROLLBACK", "COMMIT"]) {
    await db.exec("BEGIN");
    await db.run("INSERT INTO t VALUES (1)");
    await db.run(end);
    await db.run("INSERT INTO t VALUES (10)");
  }
  assert.deepEqual(await db.get(sum), { sum: 32 });
  const urls = sent.mock.calls.map((call) => new Request(call.arguments[0]).url);
  assert.deepEqual(
    urls.filter((url) => !url.startsWith(tenant.url)),
    [],
  );
  assert.equal(urls.at(-1), `${tenant.url}v3/cursor`);
});

test("@libsql/client", async () => {
  const { url, authToken } = await newTenant();
  const db = createClient({ url, authToken });
  await db.execute("CREATE TABLE t(a)");
  const tx = await db.transaction("write");
  await tx.execute("INSERT INTO t VALUES (1)");
  await tx.execute("INSERT INTO t VALUES (2)");
  await tx.commit();
  assert.equal((await db.execute(sum)).rows[0]?.sum, 3);
  const slashless = createClient({ url: url.slice(0, -1), authToken });
  await assert.rejects(slashless.execute("DELETE FROM t"), { message: /last slash/ });
});

test("libsql", async () => {
  const { url, authToken } = await newTenant();
  const db = new Database(url.slice(0, -1), { authToken } as Database.Options);
  db.exec("CREATE TABLE t(a)");
  for (const end of ["COMMIT", "ROLLBACK", "COMMIT"]) {
    db.exec("BEGIN");
    const insert = db.prepare("INSERT INTO t VALUES (?)");
    insert.run(1);
    db.prepare(sum).all();
    insert.run(2);
    db.exec(end);
    insert.run(10);
    db.exec("INSERT INTO t VALUES (100)");
  }
  assert.deepEqual(db.prepare(sum).all(), [{ sum: 336 }]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { openWs, type Stream } from "@libsql/hrana-client";
import { newTenant, socketUrl } from "./cluster.js";

test("version 3 over WebSocket has cursors of any length, descriptions and the transaction's state", async (t) => {
  const tenant = await newTenant();
  const client = openWs(socketUrl(tenant).replace(/\/$/, ""), tenant.authToken, 3);
  t.after(() => {
    client.close();
  });
  assert.equal(await client.getVersion(), 3);
  const stream = client.openStream();
  assert.equal(await stream.getAutocommit(), true);
  await stream.sequence(client.storeSql("CREATE TABLE t(a); CREATE TEMP TABLE mine AS SELECT 7; BEGIN; INSERT INTO t VALUES (1)"));
  assert.equal(await stream.getAutocommit(), false);
  assert.deepEqual((await stream.describe("SELECT a FROM t WHERE a = :b")).paramNames, [":b"]);

  const writes = stream.batch(true);
  const steps = [writes.step().run("INSERT INTO t VALUES (2)"), writes.step().run("COMMIT")];
  const failed = assert.rejects(writes.step().run("SELECT nothing"), { code: "SQLITE_ERROR" });
  await Promise.all([writes.execute(), ...steps, failed]);

  const scan = stream.batch(true);
  const rows = scan.step().query(client.storeSql("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 600) SELECT i, hex(zeroblob(i * 30)) FROM n"));
  await scan.execute();
  assert.deepEqual((await rows)?.rows.map((row) => (row[1] as string).length), Array.from({ length: 600 }, (_, i) => 60 * (i + 1)));
  assert.equal((await stream.queryValue("SELECT sum(a) + (SELECT * FROM mine) FROM t")).value, 10);
});

test("a stream's first request is refused if a close would undo it, though none has come", async (t) => {
  const tenant = await newTenant();
  const client = openWs(socketUrl(tenant), tenant.authToken);
  t.after(() => {
    client.close();
  });
  await client.getVersion();
  const kept = client.openStream();
  await kept.query("PRAGMA foreign_keys=ON");
  await kept.run("CREATE TABLE t(a)");
  for (const first of [
    (s: Stream) => s.query("BEGIN"),
    (s: Stream) => s.query("BEGIN CONCURRENT"),
    (s: Stream) => s.query("SAVEPOINT a"),
    (s: Stream) => s.query(client.storeSql("BEGIN IMMEDIATE")),
    (s: Stream) => s.sequence("BEGIN; INSERT INTO t VALUES (1)"),
    (s: Stream) => s.run("CREATE TEMP TABLE t(a)"),
    (s: Stream) => s.query("PRAGMA recursive_triggers=ON"),
  ]) {
    const stream = client.openStream();
    await Promise.all([
      assert.rejects(first(stream), { code: "SQLITE_MISUSE", message: /such as SELECT 1|gone by your next call/ }),
      assert.rejects(stream.run("INSERT INTO t VALUES (2)"), { code: "STREAM_EXPIRED" }),
    ]);
  }

  const own = client.openStream(); // a library's own BEGIN asks for no rows
  await Promise.all(["BEGIN", "INSERT INTO t VALUES (4)", "ROLLBACK"].map((sql) => own.run(sql)));
  for (const sql of ["BEGIN", "INSERT INTO t VALUES (8)", "COMMIT"]) await kept.query(sql);
  assert.equal((await kept.queryValue("SELECT group_concat(a + 0 = 8) FROM t")).value, "1");
});

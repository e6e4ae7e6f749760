import assert from "node:assert/strict";
import { test } from "node:test";
import { openWs } from "@libsql/hrana-client";
import { newTenant, socketUrl } from "./cluster.js";

test("version 3 over WebSocket has cursors of any length, descriptions and the transaction's state", async (t) => {
  const tenant = await newTenant();
  const client = openWs(socketUrl(tenant).replace(/\/$/, ""), tenant.authToken, 3);
  t.after(() => {
    client.close();
  });
  assert.equal(await client.getVersion(), 3);
  const stream = client.openStream();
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

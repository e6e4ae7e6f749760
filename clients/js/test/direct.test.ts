import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "@libsql/client/http";
import { retryingFetch, transaction } from "../src/index.js";
import { Connection } from "../src/mux.js";
import { newTenant } from "./cluster.js";

test("with a proxy's token, standbys confirm the reads, and each sees the last write through a kill, a pause and moves", async (t) => {
  const tenant = await newTenant();
  const verdicts = t.mock.method(Connection.prototype, "verdict");
  const send = retryingFetch({ proxyToken: tenant.proxyToken, patienceMs: 20_000, workers: [tenant.url] });
  const db = createClient({ url: tenant.writerUrl, authToken: tenant.authToken, fetch: send });
  t.after(() => {
    db.close();
  });
  await db.execute("CREATE TABLE t(n INTEGER PRIMARY KEY, scan)");
  let rows = 0;
  const work = async () => {
    const insert = { sql: "INSERT INTO t VALUES (?, ?)", args: [++rows, "€"] };
    await (rows % 2 ? db.execute(insert) : transaction(db, (tx) => tx.execute(insert)));
    const [count] = (await db.execute("SELECT count(*), min(scan), zeroblob(50000) FROM t")).rows;
    assert.deepEqual([count?.[0], count?.[1], (count?.[2] as ArrayBuffer).byteLength], [rows, "€", 50_000]);
    await db.execute("SELECT 1");
  };
  const workUntilVouchedFor = async () => {
    verdicts.mock.resetCalls();
    for (const end = Date.now() + 60_000; !(await Promise.all(verdicts.mock.calls.map(async (call) => call.result))).includes(true); ) {
      assert.ok(Date.now() < end, "no standby has vouched for an answer");
      await work();
    }
  };
  await workUntilVouchedFor();
  for (const fault of ["killWriter", "moveAndBack", "pauseWriter"] as const) {
    let over = false as boolean;
    const ending = tenant[fault]().finally(() => (over = true));
    while (!over) await work();
    await ending;
  }
  await workUntilVouchedFor();

  const [id, headers] = ["0123456789abcdef", { traceparent: `00-${"1".repeat(32)}-${"2".repeat(16)}-01`, authorization: `Bearer ${tenant.authToken}` }];
  const post = (more: object) => send(`${tenant.writerUrl}v2/pipeline`, { method: "POST", headers: { ...headers, ...more }, body: '{"requests":[]}' });
  const answer = await post({ "paddock-request-id": id });
  assert.ok(answer.ok && Number(answer.headers.get("Paddock-Txid")) > rows && answer.headers.get("Paddock-Request-Id") === id);
  assert.deepEqual([(await post({ "paddock-user": "ann" })).status, (await post({ "paddock-user": "ann".repeat(1000) })).status], [200, 400]);
  assert.equal((await post({ authorization: "Bearer wrong" })).status, 401);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client/http";
import { retryingFetch } from "../src/index.js";
import { newTenant } from "./cluster.js";

test("a transaction goes through a standby that is nearer than its writer, and nothing else does", async (t) => {
  const { url, writerUrl, authToken } = await newTenant();
  const writer = new URL(writerUrl).origin;
  let origins: string[] = [];
  let named = false;
  const farWriter: typeof fetch = async (input, init) => {
    const { origin } = new URL(input instanceof Request ? input.url : input);
    if (init?.method === "POST") origins.push(origin);
    if (origin === writer) await sleep(100);
    const response = await fetch(input, init);
    named ||= response.headers.has("Paddock-Standby-Urls");
    return response;
  };
  const db = createClient({ url, authToken, fetch: retryingFetch({ fetch: farWriter }) });
  t.after(() => {
    db.close();
  });
  await db.execute("CREATE TABLE t(n)");
  for (let tries = 0; origins.at(-1) !== writer; tries++) {
    if (tries === 100) {
      t.skip("the client stays with a proxy, which chooses the workers");
      return;
    }
    await db.execute("SELECT 1");
  }
  let rows = 0;
  do {
    origins = [];
    const tx = await db.transaction("write");
    for (let i = 0; i < 3; i++) await tx.execute({ sql: "INSERT INTO t VALUES (?)", args: [++rows] });
    await tx.commit();
    if (!(named as boolean)) {
      t.skip("the workers share this machine, and so lend nothing");
      return;
    }
    assert.ok(rows < 1500, `the last transaction went to ${origins.join(", ")}`);
  } while (origins.includes(writer));

  origins = [];
  assert.equal((await db.execute("SELECT count(*) FROM t")).rows[0]?.[0], rows);
  await db.batch(["DELETE FROM t"], "write");
  assert.deepEqual(origins, [writer, writer]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Client, createClient } from "@libsql/client";
import { retryingFetch } from "../src/index.js";
import { newTenant, restartProxy, socketUrl } from "../test/cluster.js";

const insert = (a: number) => ({ sql: "INSERT INTO t VALUES (?)", args: [a] });

async function transact(db: Client, a: number): Promise<void> {
  const tx = await db.transaction("write");
  try {
    await tx.execute("SELECT count(*) FROM t");
    await tx.execute(insert(a));
    await tx.commit();
  } finally {
    tx.close();
  }
}

const writes = [transact, transact, transact, (db: Client, a: number) => db.execute(insert(a)), (db: Client, a: number) => db.batch([insert(a)], "write")];

test("callers that queue for one tenant see no error when their only proxy restarts", async () => {
  const tenant = await newTenant();
  const { url, authToken } = tenant;
  const db = createClient({ url, authToken });
  const clients = [db, createClient({ url: socketUrl(tenant), authToken }), createClient({ url, authToken, fetch: retryingFetch() })];
  await db.execute("CREATE TABLE t(a UNIQUE)");
  const over = new AbortController();
  let sent = 0;
  async function keepWriting(client: Client, write: (db: Client, a: number) => Promise<unknown>): Promise<void> {
    while (!over.signal.aborted) await write(client, ++sent);
  }
  async function restartTwice(): Promise<void> {
    await restartProxy();
    await db.execute("SELECT 1");
    await restartProxy();
    over.abort();
  }
  try {
    await Promise.all([restartTwice(), ...clients.flatMap((client) => writes.map((write) => keepWriting(client, write)))]);
    assert.equal((await db.execute("SELECT count(*) FROM t")).rows[0]?.[0], sent);
  } finally {
    over.abort();
    for (const client of clients) client.close();
  }
});

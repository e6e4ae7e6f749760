import assert from "node:assert/strict";
import { test } from "node:test";
import { type Client, createClient } from "@libsql/client";
import { retryingFetch } from "../src/index.js";
import { newTenant, restartProxy, socketUrl } from "../test/cluster.js";

const insert = (a: number) => ({ sql: "INSERT INTO t VALUES (?)", args: [a] });

function cutShort(cause: unknown): never {
  throw new Error("an open transaction was cut short", { cause });
}

async function transact(db: Client, a: number): Promise<void> {
  const tx = await db.transaction("write");
  try {
    await tx.execute("SELECT count(*) FROM t");
    await tx.execute(insert(a)).catch(cutShort);
    await tx.commit().catch(cutShort);
  } finally {
    tx.close();
  }
}

const writes = [transact, transact, transact, (db: Client, a: number) => db.execute(insert(a)), (db: Client, a: number) => db.batch([insert(a)], "write")];

test("callers that queue for one tenant go on when their only proxy restarts", async () => {
  const tenant = await newTenant();
  const { url, authToken } = tenant;
  const db = createClient({ url, authToken });
  const socket = createClient({ url: socketUrl(tenant), authToken });
  const clients = [db, socket, createClient({ url, authToken, fetch: retryingFetch() })];
  await db.execute("CREATE TABLE t(a UNIQUE)");
  const over = new AbortController();
  let sent = 0;
  let crossed = 0;
  async function keepWriting(client: Client, write: (db: Client, a: number) => Promise<unknown>): Promise<void> {
    while (!over.signal.aborted) {
      const a = ++sent;
      await write(client, a).catch((error: unknown) => {
        // A call may cross the socket's close: journal/bugs/stop-fails-socket-call-on-its-way.md. Had it run, this would break UNIQUE.
        if (client !== socket || !/duplicated hello response|the server is stopping/.test(String(error))) throw error;
        crossed++;
        return write(client, a);
      });
    }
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
    assert.ok(crossed < writes.length, `${String(crossed)} calls failed, as if the socket had been closed with no drain`);
  } finally {
    over.abort();
    for (const client of clients) client.close();
  }
});
